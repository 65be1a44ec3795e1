// The forged proofs and lying members of vectors/lies.json.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import * as hw from "headwater-client";

import { ROOT, serve } from "./shared.js";

const lies = JSON.parse(readFileSync(join(ROOT, "vectors/lies.json"), "utf8"));
const parsed = (parse, json) => (json ? parse(JSON.stringify(json)) : undefined);
const trustOf = ({ manifest, settled }) => ({
  manifest: parsed(hw.parseManifest, lies.manifests[manifest]),
  settled: parsed(hw.parseHeader, settled),
});

for (const { name, receipt, account, error, ...known } of lies.proofs) {
  test(`a proof gets its verdict: ${name}`, () => {
    const { manifest, settled } = trustOf(known);
    const record = parsed(hw.parseAccountReceipt, account?.receipt);
    const verify = () =>
      record
        ? hw.verifyAccount(record, manifest, account.address, settled)
        : hw.verifyReceipt(parsed(hw.parseReceipt, receipt), manifest, receipt.id, settled);
    if (error === null) verify();
    else assert.throws(verify, { rule: error });
  });
}

async function isBelieved(client, { submit, payments }) {
  if (submit) {
    const transfer = hw.Transfer.fromBytes(Buffer.from(submit.bytes, "hex"));
    return (await client.submit(transfer.forHead(submit.head ?? undefined))).final;
  }
  return (await client.payments(payments.address, null)).payments.length > 0;
}

for (const { name, replies, is_believed, ...known } of lies.members) {
  test(`a member is believed only with proof: ${name}`, async (t) => {
    const url = await serve(t, (target) => {
      const reply = replies[target.split("?")[0]];
      return reply ? [200, reply.json ?? Buffer.from(reply.bytes, "hex")] : [404, ""];
    });
    const client = new hw.Client(url, "token", trustOf(known));
    const outcome = await isBelieved(client, known).catch((error) => {
      if (is_believed || !(error instanceof hw.HeadwaterError)) throw error;
      return false;
    });
    assert.equal(outcome, is_believed);
  });
}
