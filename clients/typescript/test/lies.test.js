// A real member behind a relay that may answer falsely.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import * as hw from "headwater-client";

import { startDevnet } from "./devnet.js";
import { cases, feedOf, ROOT, serve } from "./shared.js";

delete process.env.HEADWATER_MANIFEST;
const { members, ledger_url, stop } = await startDevnet("--block-ms", "100");
after(stop);
const { url, token, manifest_file } = members[1];
const manifest = hw.parseManifest(readFileSync(manifest_file, "utf8"));
const key = await hw.SecretKey.fromFile(members[0].key_file);
const payee = hw.addressOf(hw.SecretKey.generate().public);
const own = new hw.Client(url, token, { ownMember: true });
const wary = (at = url, options = {}) => new hw.Client(at, token, { manifest, ...options });

const prepare = (validBlocks = 100_000) =>
  new hw.Wallet(own, key, { validBlocks }).prepare({ amount: 1n, address: payee });

async function pay(validBlocks) {
  for (;;) {
    const made = await prepare(validBlocks);
    const { outcome, snapshot } = await own.deliver(made);
    if (outcome === "saved") return [made, snapshot];
  }
}

async function outlast({ body }) {
  while ((await own.status()).snapshot_height <= body.valid_until) await sleep(200, await pay());
}

async function ask(path, body) {
  const headers = { authorization: `Bearer ${token}`, "content-type": "application/octet-stream" };
  const reply = await fetch(url + path, { headers, ...(body?.length && { method: "POST", body }) });
  return [reply.status, await reply.json()];
}
const truth = async (path) => (await ask(path))[1];

/** `lie` gets a request's path. If it gives nothing, the request is passed on. */
const lying = (t, lie) =>
  serve(t, async (path, body) => {
    const told = await lie(path.replace(/\?$/, ""));
    return told ? [200, told] : ask(path, body);
  });

const LATE = 999_999;
const [[paid, snapshot], [stranger]] = [await pay(30), await pay()];
await outlast(paid);

for (const { name, is_paid, says, history, receipt } of cases("lies.json")) {
  test(`a false answer is never final: ${name}`, async (t) => {
    const transfer = is_paid ? paid : await prepare();
    const { id } = transfer;
    const spent_by = { nobody: "11".repeat(32), itself: id, stranger: stranger.id }[says.spent_by];
    const liar = await lying(t, async (path) => {
      if (path.endsWith("/receipt")) {
        return receipt && { ...(await truth(`/v1/transfers/${stranger.id}/receipt`)), id };
      }
      if (path.startsWith("/v1/transfers")) {
        return { id, final: true, message: "", ...says, spent_by };
      }
      if (path === "/v1/status" && history === "starts_late") {
        return { ...(await truth(path)), history_from: snapshot + 1 };
      }
      const isFaked = history?.startsWith("fakes");
      if (path === "/v1/status" && isFaked)
        return { ...(await truth(path)), snapshot_height: LATE };
      if (!path.startsWith("/v1/history") || path.endsWith("limit=1")) return undefined;
      const { rounds } = await truth(path);
      for (const it of history === "hides_id" ? rounds : []) {
        it.transfers = it.transfers.filter((one) => one !== id);
      }
      for (const it of isFaked ? rounds.slice(-1) : []) {
        it.header.ledger_height = LATE;
        if (history === "fakes_certificate") it.certificate.header = it.header;
      }
      const isHidden = (it) => history === "hides_snapshot" && it.transfers.includes(id);
      return { rounds: rounds.filter((it) => !isHidden(it)) };
    });
    const client = wary(liar);
    const { outcome, last } = await client.deliver(transfer, { timeoutMs: 1000 });
    assert.deepEqual([outcome, last?.name], ["undecided", "Unproven"]);
    for (const it of [await client.submit(transfer), await client.lookup(id)]) {
      assert.deepEqual([it.outcome, it.final, it.code], ["unknown", false, "unproven"]);
    }
    assert.equal((await wary([liar, url]).deliver(transfer)).outcome, "saved");
  });
}

test("true rejections are proven", async (t) => {
  // Later payments must leave its input alone.
  const made = hw.Transfer.sign({ ...(await prepare(20)).body, inputs: ["07".repeat(32)] }, key);
  await outlast(made);
  assert.equal((await wary().submit(made)).code, "unproven");
  const late = made.forHead(hw.headId(manifest));
  assert.equal((await wary().deliver(late)).code, "expired");
  assert.equal((await wary().submit(late)).code, "expired");
  // Its own head may have saved it. The relay drops the header that names that.
  const relay = await lying(t, () => undefined);
  assert.equal((await wary(relay).submit(late.forHead("07".repeat(32)))).code, "unproven");
  const beaten = await prepare();
  const cancellation = await new hw.Wallet(own, key).cancellation(beaten);
  assert.equal((await wary().deliver(cancellation)).outcome, "saved");
  assert.equal((await wary().deliver(beaten)).code, "input_spent");
});

test("only the caller says whom to believe", async (t) => {
  const [[made], head] = [await pay(), hw.headId(manifest)];
  const bare = new hw.Client(url, token);
  const named = new hw.Wallet(bare, key, { address: hw.addressOf(key.public, undefined, head) });
  assert.match((await bare.deliver(made)).last.message, /no manifest/);
  await assert.rejects(named.prepare({ amount: 1n, address: named.address }), /no manifest/);
  new hw.Wallet(bare, key, { ownMember: true });
  assert.equal((await bare.deliver(made)).outcome, "saved");
  const elsewhere = wary(url, { manifest: { ...manifest, nonce: "07".repeat(32) } });
  for (const transfer of [made, made.forHead(undefined)]) {
    assert.equal((await elsewhere.deliver(transfer)).outcome, "undecided");
  }
  process.env.HEADWATER_MANIFEST = manifest_file;
  t.after(() => delete process.env.HEADWATER_MANIFEST);
  assert.equal((await new hw.Client(url, token).deliver(made)).outcome, "saved");
});

test("what has no proof is read only at one's own member", async () => {
  await assert.rejects(wary().deposit("01".repeat(32)), hw.Unproven);
  await assert.rejects(wary().withdrawal(0), hw.Unproven);
});

test("a member's word moves no payee into this head", async (t) => {
  const record = { key: null, rekeys: 1, book: null, last: hw.NO_LINK };
  const liar = await lying(t, async (path) => {
    const shown = path.endsWith("/account") && (await truth(path));
    return shown && { ...shown, account: { ...shown.account, record } };
  });
  const address = hw.addressOf(hw.SecretKey.generate().public, undefined, "07".repeat(32));
  const preparing = new hw.Wallet(wary(liar), key).prepare({ amount: 1n, address });
  await assert.rejects(preparing, { rule: "BadAccountProof" });
});

test("a later manifest is followed if the known keys sign it", async (t) => {
  const cwd = mkdtempSync(join(tmpdir(), "amend-"));
  t.after(() => rmSync(cwd, { recursive: true }));
  const run = (it, ...words) => {
    const env = {
      HEADWATER_URL: it.url,
      HEADWATER_TOKEN_FILE: it.token_file,
      HEADWATER_LEDGER_URL: ledger_url,
      HEADWATER_MANIFEST: manifest_file,
    };
    return execFileSync(process.env.HEADWATER_BIN, ["--json", "amend", ...words], { cwd, env });
  };
  run(members[0], "propose", "next.json", "--term", "min-deposit=7");
  const { fingerprint } = JSON.parse(run(members[0], "show", "next.json"));
  for (const it of members) run(it, "approve", "next.json", "--fingerprint", fingerprint);
  for (let it; !(it = await own.status()).edition || it.amendment;) await sleep(300, await pay());
  assert.equal((await wary().deliver((await pay())[0])).outcome, "saved");
  assert.deepEqual(await feedOf(wary(), payee), await feedOf(own, payee));
});

test("a member cannot show a manifest that lacks a known key, or is another head's", async (t) => {
  const vectors = JSON.parse(readFileSync(join(ROOT, "vectors/amendments.json"), "utf8"));
  const [{ receipt }, newest] = [
    vectors.receipts.at(-1),
    hw.parseManifest(JSON.stringify(vectors.manifest)),
  ];
  const saved = { outcome: "saved", final: true, snapshot: 7, message: "" };
  const liar = await serve(t, (path) => [
    200,
    path.includes("newest") ? vectors.manifest : path.includes("receipt") ? receipt : saved,
  ]);
  assert.equal((await wary(liar, { manifest: newest }).lookup(receipt.id)).outcome, "saved");
  const doubted = await wary(liar, { manifest: newest.earlier[0] }).lookup(receipt.id);
  assert.match(doubted.message, /amend fetch/);
  // The same firms may run a second head with the same keys.
  const twin = { ...newest.earlier[0], members: newest.members };
  const foreign = await wary(liar, { manifest: twin }).lookup(receipt.id);
  assert.equal(foreign.outcome, "unknown");
  assert.match(foreign.message, /another head/);

  // That file also serves a wallet whose address names the head.
  const folder = mkdtempSync(join(tmpdir(), "fetched-"));
  process.env.HEADWATER_MANIFEST = join(folder, "manifest.json");
  t.after(() => delete process.env.HEADWATER_MANIFEST);
  t.after(() => rmSync(folder, { recursive: true }));
  writeFileSync(process.env.HEADWATER_MANIFEST, JSON.stringify(vectors.manifest));
  const client = new hw.Client(liar, token);
  new hw.Wallet(client, key, { address: hw.addressOf(key.public, null, hw.headId(newest)) });
  assert.equal((await client.lookup(receipt.id)).outcome, "saved");
});

test("the settled header proves that the head ended without it", async () => {
  const [last, left] = [String((await pay())[1]), await prepare()];
  for (const it of members) {
    const at = ["--url", it.url, "--token-file", it.token_file];
    execFileSync(process.env.HEADWATER_BIN, ["close", "--cooperative", "--yes", ...at]);
  }
  while ((await own.status()).condition !== "settled") await sleep(100);
  assert.match((await wary().deliver(left)).last.message, /`settled` header/);
  const shown = await (await fetch(`${ledger_url}/v1/heads/${hw.headId(manifest)}`)).json();
  const settled = hw.parseHeader(JSON.stringify(shown.certificate.header));
  assert.equal((await wary(url, { settled }).deliver(left)).code, "head_settled");
  assert.equal((await feedOf(wary(url, { settled }), payee, last)).length, 1);
});
