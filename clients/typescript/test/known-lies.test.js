// The forged proofs and lying members of vectors/lies.json.

import assert from "node:assert/strict";
import { test } from "node:test";

import * as hw from "headwater-client";

import { lies, parsed, told, transferOf, trustOf } from "./known-lies.js";
import { serve } from "./shared.js";

delete process.env.HEADWATER_MANIFEST;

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
  if (submit) return (await client.submit(transferOf({ submit }))).final;
  return (await client.payments(payments.address, null)).payments.length > 0;
}

for (const it of lies.members) {
  test(`a member is believed only with proof: ${it.name}`, async (t) => {
    const client = new hw.Client(await serve(t, (path) => told(it, path)), "token", trustOf(it));
    const outcome = await isBelieved(client, it).catch((error) => {
      if (it.is_believed || !(error instanceof hw.HeadwaterError)) throw error;
      return false;
    });
    assert.equal(outcome, it.is_believed);
  });
}

for (const it of lies.members.filter(({ is_believed }) => is_believed)) {
  test(`a rate limit only slows a proof: ${it.name}`, async (t) => {
    let reads = 0;
    const limited = [429, { error: { code: "rate_limited", message: "" } }];
    const url = await serve(t, (path, body) =>
      !body.length && ++reads % 2 ? limited : told(it, path),
    );
    assert.ok(await isBelieved(new hw.Client(url, "token", trustOf(it)), it));
  });
}
