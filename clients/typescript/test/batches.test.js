// A call for many orders says what it did with each, whatever stops it.

import assert from "node:assert/strict";
import { test } from "node:test";

import { ApiError, WalletService } from "headwater-client";

import { cases, serve } from "./shared.js";

const STATUSES = { bad_request: 400, unauthorized: 401, rate_limited: 429 };
const error = (code, fields) => [STATUSES[code], { error: { code, message: "", ...fields } }];
const ordersUpTo = (length) => Array.from({ length }, (_, at) => ({ id: `${at}`, amount: 1n }));
const walletThat = async (t, answers) =>
  new WalletService(await serve(t, (_, body) => answers(JSON.parse(body))), "token");

for (const { name, orders, bad = [], replies, runs_out, results } of cases("batches.json")) {
  test(`each order has its own result: ${name}`, async (t) => {
    const words = [...replies];
    const wallet = await walletThat(t, ({ payments }) => {
      const index = payments.findIndex(({ id }) => bad.includes(Number(id)));
      const message = `at \`payments[${index}]\`: no`;
      if (index >= 0) return error("bad_request", { index, message });
      const word = words.shift() ?? replies.at(-1);
      if (word in STATUSES) return error(word);
      const report = { status: word, final: word === "saved", message: "" };
      const item = word === "each_busy" ? error("busy")[1] : report;
      return word !== "lost" && [200, { payments: payments.map(({ id }) => ({ id, ...item })) }];
    });
    const paying = wallet.payAll(ordersUpTo(orders), runs_out ? 3000 : 600_000);
    if (results === null) return assert.rejects(paying, ApiError);
    const got = await paying;
    assert.ok(got.every(({ id }, row) => id === `${row}`));
    assert.deepEqual(
      got.map((it) => it.error?.code ?? it.code ?? it.status),
      results.flatMap(([count, word]) => Array(count).fill(word)),
    );
    assert.deepEqual(
      got.filter((it) => it.error).map(({ error }) => [error.index, error.message]),
      bad.map((row) => [row, `at \`payments[${row}]\`: no`]),
    );
  });
}

test("a mistake that needs no wallet to see stops all orders", async (t) => {
  let requests = 0;
  const wallet = await walletThat(t, () => void requests++);
  for (const last of [{ id: "3" }, { id: "x", sub: NaN }]) {
    await assert.rejects(wallet.payAll([...ordersUpTo(1500), last], 0), /\b1500\b/);
  }
  const subs = Array.from({ length: 10_001 }, (_, at) => (at + 1) % 10_001);
  await assert.rejects(wallet.openSubAccounts(subs), /number 10000 /);
  assert.equal(requests, 0);
});

test("an error says how many sub-accounts are open", async (t) => {
  const one = { account: "desk", address: "", token_scope: null, id_prefix: "" };
  const wallet = await walletThat(t, ({ subs }) =>
    subs[0] === 1
      ? [200, { sub_accounts: subs.map((sub) => ({ ...one, sub })) }]
      : error("unauthorized"),
  );
  const opening = wallet.openSubAccounts(Array.from({ length: 10_001 }, (_, at) => at + 1));
  await assert.rejects(opening, { done: 10_000, code: "unauthorized", message: /first 10000/ });
});
