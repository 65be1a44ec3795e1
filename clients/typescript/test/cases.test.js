// The cases that all three libraries pass, and values that JSON cannot carry.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Client, entriesMade, Unreachable, WalletService } from "headwater-client";

import { cases, serve } from "./shared.js";

const ORDER = { id: "mine", amount: 1n };
const CALLS = {
  pay: (it, timeMs) => it.pay(ORDER, timeMs),
  cancel: (it, timeMs) => it.cancel(ORDER, timeMs),
  report: (it) => it.report(ORDER),
  pay_all: (it, timeMs) => it.payAll([ORDER], timeMs, { whole: true }),
  sub_account: (it) => it.subAccount(7, { account: "desk" }),
  issue_token: (it) => it.issueToken(7, "pay", { account: "desk" }),
  statement: (it) => it.statement(),
};

const serverThatSays = (t, reply, status = 200) => serve(t, () => [status, reply]);

for (const { name, body, address, asset, entries } of cases("origins.json")) {
  test(`a body shows whose its entries are: ${name}`, () => {
    const made = entriesMade(Uint8Array.from(Buffer.from(body, "hex")), address, asset);
    assert.deepEqual(
      made.map(({ id, amount }) => ({ id, amount: String(amount) })),
      entries,
    );
  });
}

for (const { name, call, reply, is_taken } of cases("replies.json")) {
  test(`a reply is taken only if it names what was asked: ${name}`, async (t) => {
    const wallet = new WalletService(await serverThatSays(t, reply), "token");
    if (is_taken) assert.ok(await CALLS[call](wallet, 60_000));
    else await assert.rejects(CALLS[call](wallet, 0), Unreachable);
  });
}

test("an order with a number that JSON would drop is not sent", async (t) => {
  const saved = { id: "mine", status: "saved", final: true, message: "" };
  const wallet = new WalletService(await serverThatSays(t, saved), "token");
  for (const slip of [{ sub: NaN }, { valid_until: Infinity }, { created_at: new Date("x") }]) {
    await assert.rejects(wallet.pay({ ...ORDER, ...slip }), { rule: "NotANumber" });
    await assert.rejects(wallet.payAll([{ ...ORDER, ...slip }]), { rule: "NotANumber" });
  }
});

test("a feed is not followed from a later now than the caller's", async (t) => {
  const client = new Client(
    await serverThatSays(t, { error: { code: "stalled", message: "" } }, 503),
    "token",
    { ownMember: true },
  );
  const pages = client.follow(cases("origins.json")[0].address, "now", {
    signal: AbortSignal.timeout(60_000),
  });
  await assert.rejects(pages.next(), { code: "stalled" });
});

test("a silent partner leaves a settled head's failure in doubt, whatever came before", async (t) => {
  const report = { head: "ab".repeat(32), final: true, message: "" };
  const payments = [
    { ...report, id: "first", status: "cancelled" },
    { ...report, id: "mine", status: "failed", code: "head_settled" },
  ];
  const urls = [await serverThatSays(t, { payments }), await serverThatSays(t, "away", 502)];
  const paying = new WalletService(urls, "token").payAll([{ ...ORDER, id: "first" }, ORDER], 0);
  const [, mine] = await paying;
  assert.deepEqual([mine.status, mine.final], ["unknown", false]);
});
