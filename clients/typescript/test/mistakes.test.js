// What a caller cannot have meant is refused before anything is signed for it.

import assert from "node:assert/strict";
import { test } from "node:test";

import * as hw from "headwater-client";

import { serve } from "./shared.js";

const [key, head, UNIX_TIME] = [hw.SecretKey.generate(), "02".repeat(32), 1_800_000_000n];
const [own, other] = [hw.addressOf(key.public), hw.addressOf(hw.SecretKey.generate().public)];

function reserve(until, heights) {
  const offer = { taker: other, price: null, until };
  const output = { amount: 1n, address: own, reference: Buffer.of(), to_main_ledger: false, offer };
  const body = hw.linkBody({ book: own, from: own }, head, hw.NO_LINK, ["01".repeat(32)], [output]);
  return hw.Transfer.sign({ ...body, ...heights }, key);
}

test("a time, a date or a count is no height", () => {
  for (const until of [UNIX_TIME, 20270131n]) assert.throws(() => reserve(until), /give a height/);
  for (const until of [20270131n, 30n]) {
    assert.throws(() => reserve(until, { valid_from: 500n }), /give a height/);
  }
  assert.ok(reserve(680n) && reserve(2_000_500n, { valid_from: 500n }));
  for (const valid_until of [UNIX_TIME, 20270131n]) {
    assert.throws(() => reserve(680n, { valid_until }), /`valid_until` is a time/);
  }
  assert.ok(reserve(20270131n, { valid_from: 20270000n, valid_until: 20270131n }));
});

test("any height will do to end an offer, or to move no money", () => {
  const offer = { taker: other, price: null, until: UNIX_TIME };
  const back = { amount: 1n, address: own, reference: Buffer.of(), to_main_ledger: false };
  const takes = { entry: "01".repeat(32), maker: own, amount: 1n, offer };
  const body = hw.linkBody(
    { book: own, from: own, takes },
    head,
    hw.NO_LINK,
    [takes.entry],
    [back],
  );
  assert.ok(hw.Transfer.sign({ ...body, valid_from: UNIX_TIME + 1n }, key));
  const empty = hw.linkBody({ book: own, from: own }, head, hw.NO_LINK);
  assert.ok(hw.Transfer.sign({ ...empty, valid_until: 2n ** 60n }, key));
});

test("a wallet asks nothing for a mistake", async (t) => {
  const client = new hw.Client(await serve(t, () => undefined), "token");
  for (const validBlocks of [0, 1.5, Number(UNIX_TIME)]) {
    assert.throws(() => new hw.Wallet(client, key, { validBlocks }), /count of blocks/);
  }
  const address = hw.addressOf(key.public, undefined, head);
  const preparing = new hw.Wallet(client, key).prepare({
    amount: 1n,
    address,
    to_main_ledger: true,
  });
  await assert.rejects(preparing, /plain address/);
});

test("half an emoji is named before any order is sent", async () => {
  const service = new hw.WalletService("http://127.0.0.1:1", "token");
  const to = hw.addressOf(hw.SecretKey.generate().public);
  const [whole, half] = ["Thanks 🎉", "Thanks 🎉".slice(0, 8)];
  for (const bad of [{ id: "b", reference: half }, { id: half }]) {
    const orders = [{ id: whole, reference: whole }, bad].map((it) => ({ to, amount: 1n, ...it }));
    await assert.rejects(service.payAll(orders, 100), { rule: "Text", message: /order 1 / });
  }
});
