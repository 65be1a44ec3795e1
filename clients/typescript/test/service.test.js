import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { execFileSync, spawn } from "node:child_process";
import { on, once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { createInterface } from "node:readline";
import { buffer } from "node:stream/consumers";
import { after, test } from "node:test";

import * as hw from "headwater-client";

import { startDevnet } from "./devnet.js";

const SECRET = "QUJD".repeat(8);
const { members, ledger_url, stop } = await startDevnet("--block-ms", "200", "--asset", "EUR:2");
const [own, other] = members;
const receiver = createServer(async (request, response) => {
  receiver.emit("post", request.headers, await buffer(request));
  response.end();
});
const posts = on(receiver, "post");
await once(receiver.listen(0, "127.0.0.1"), "listening");

const cwd = mkdtempSync(`${tmpdir()}/wallet-`);
writeFileSync(`${cwd}/secret`, SECRET, { mode: 0o600 });
writeFileSync(
  `${cwd}/wallet.toml`,
  `journal = "journal"
  manifest = "${own.manifest_file}"
  ledger = "${ledger_url}"
  api = { listen = "127.0.0.1:0", tokens = [{ file = "${own.token_file}", scope = "pay" }] }
  members = [{ url = "${own.url}", token_file = "${own.token_file}" }]
  accounts.desk.key = "${own.key_file}"
  webhook = { url = "http://127.0.0.1:${receiver.address().port}", secret_file = "secret" }`,
);
execFileSync(process.env.HEADWATER_BIN, ["wallet", "init", "--first"], { cwd });
const stdio = ["ignore", "pipe", "ignore"];
const child = spawn(process.env.HEADWATER_BIN, ["--json", "wallet", "serve"], { cwd, stdio });
const exited = once(child, "exit");
after(async () => {
  child.kill();
  await Promise.all([exited, stop()]);
  receiver.close();
  rmSync(cwd, { recursive: true });
});
const [line] = await once(createInterface(child.stdout), "line");
const service = new hw.WalletService(JSON.parse(line).url, own.token);
const to = hw.addressOf(hw.SecretKey.generate().public);

test("each id is paid once, and listed", async () => {
  const order = { id: "rent", to, amount: 250n, reference: "März", created_at: new Date() };
  const paid = await service.pay(order);
  assert.deepEqual([paid.status, paid.final, paid.amount, paid.to], ["saved", true, 250n, to]);
  for (const again of [service.pay(order), service.cancel(order), service.report("rent")]) {
    assert.deepEqual(await again, paid);
  }
  const altered = { ...order, amount: 1n };
  await assert.rejects(service.pay(altered), { code: "conflict" });
  assert.equal((await service.cancel("wage-3")).status, "cancelled");

  const wages = Array.from({ length: 1200 }, (_, at) => ({ id: `wage-${at}`, to, amount: 2n }));
  const [refused, ...results] = await service.payAll([altered, ...wages]);
  assert.equal(refused.error.code, "conflict");
  assert.deepEqual(
    results.filter((it) => it.status !== "saved").map((it) => it.id),
    ["wage-3"],
  );
  const listed = new Map();
  for await (const report of service.payments()) listed.set(report.id, report);
  assert.deepEqual(listed, new Map([paid, ...results].map((it) => [it.id, it])));
  const withdrawn = await service.withdraw({ id: "out", amount: 70n });
  assert.deepEqual([withdrawn.final, withdrawn.payout.final], [true, true]);
  const many = Array.from({ length: 100 }, (_, at) => ({ id: `out-${at}`, amount: 1n }));
  assert.deepEqual(
    (await service.withdrawAll(many)).map((it) => [it.final, it.payout.place]),
    many.map((_, at) => [true, at]),
  );
});

test("new money comes by cursor and by signed webhook", async () => {
  const { next } = await service.incoming("now");
  const client = new hw.Client(other.url, other.token, { ownMember: true });
  const payer = new hw.Wallet(client, await hw.SecretKey.fromFile(other.key_file));
  await client.deliver(await payer.prepare({ amount: 9n, address: own.address }));
  const { payments } = await service.incoming(next, { waitMs: 60_000 });
  assert.deepEqual(
    payments.map((it) => [it.amount, it.from]),
    [[9n, [other.address]]],
  );

  for await (const [headers, body] of posts) {
    const payment = hw.verifyWebhook(SECRET, headers, body);
    if (payment.kind === "deposit") continue;
    // The two readers began at different snapshots, which a cursor goes on to say after its place.
    assert.deepEqual({ ...payment, cursor: payments[0].cursor }, payments[0]);
    assert.equal(payment.cursor.split("-")[0], payments[0].cursor.split("-")[0]);
    assert.deepEqual((await service.incoming(payment.cursor)).payments, []);
    const inflated = Buffer.from(String(body).replace('"9"', '"900"'));
    assert.throws(() => hw.verifyWebhook(SECRET, headers, inflated), hw.Invalid);
    assert.throws(() => hw.verifyWebhook("QUJE".repeat(8), headers, body), hw.Invalid);
    assert.throws(() => hw.verifyWebhook(SECRET, {}, body), hw.Invalid);

    assert.throws(() => hw.verifyWebhookBatch(SECRET, headers, inflated), hw.Invalid);
    assert.deepEqual(hw.verifyWebhookBatch(SECRET, headers, body), [payment]);
    const batch = Buffer.from(`{"type":"batch","events":[${body},${body}]}`);
    const signature = createHmac("sha256", Buffer.from(SECRET, "base64"))
      .update(`${headers["webhook-id"]}.${headers["webhook-timestamp"]}.${batch}`)
      .digest("base64");
    const signed = { ...headers, "webhook-signature": `v1,${signature}` };
    assert.deepEqual(hw.verifyWebhookBatch(SECRET, signed, batch), [payment, payment]);
    break;
  }
});

test("a customer has an address, a token, a feed and a statement", async () => {
  const { next } = await service.incoming("now", { sub: "all" });
  const subs = Array.from({ length: 1200 }, (_, at) => 7 + at);
  const [[ann], listed] = [await service.openSubAccounts(subs), []];
  for await (const { sub } of service.subAccounts()) listed.push(sub);
  assert.deepEqual([listed, hw.parseAddress(ann.address).number, ann.token_scope], [subs, 7, null]);
  assert.equal((await service.pay({ id: "top-up", to: ann.address, amount: 40n })).status, "saved");
  const { payments } = await service.incoming(next, { sub: "all", waitMs: 60_000 });
  assert.deepEqual(
    payments.map((it) => [it.sub, it.amount]),
    [[7, 40n]],
  );

  const { token, id_prefix } = await service.issueToken(7, "pay");
  const anns = new hw.WalletService(JSON.parse(line).url, token);
  const paid = await anns.pay({ id: `${id_prefix}rent`, to, amount: 15n });
  assert.deepEqual([paid.status, paid.sub], ["saved", 7]);
  assert.equal((await anns.incoming(null)).payments.length, 1);
  const lines = (await anns.statement()).lines.map((it) => `${it.kind} ${it.amount} ${it.balance}`);
  assert.deepEqual(lines, ["received 40 40", "paid 15 25"]);
  assert.equal((await service.subAccount(7)).available, 25n);
  assert.equal((await service.revokeToken(7)).token_scope, null);
  await assert.rejects(anns.report(paid.id), { code: "unauthorized" });
});

test("an order expires, and a whole batch takes all ids or none", async () => {
  const valid_until = (await service.ledgerHeight()) + 10_000;
  const late = await service.pay({ id: "late", to, amount: 1n, valid_until: 1 });
  assert.deepEqual([late.status, late.code], ["failed", "expired"]);
  assert.equal((await service.pay({ id: "timely", to, amount: 1n, valid_until })).status, "saved");

  // Only a batch that is sent in one piece is refused for its last order.
  const wages = Array.from({ length: 1200 }, (_, at) => ({ id: `whole-${at}`, to, amount: 1n }));
  const payWhole = (orders) => service.payAll(orders, 60_000, { whole: true });
  const bonus = { id: "bonus", to, amount: 2n ** 60n };
  await assert.rejects(payWhole([...wages, bonus]), { code: "insufficient_funds" });
  await assert.rejects(service.report("whole-0"), { code: "not_found" });
  const saved = (await payWhole(wages)).filter((it) => it.status === "saved");
  assert.equal(saved.length, 1200);
});

test("a customer captures euros, and buys coins with them", async () => {
  const [{ address, sub }] = await service.openSubAccounts([900]);
  await service.reserve({ id: "hold", to: address, amount: 1000n, asset: "EUR", until: 999_999 });
  const { value: held } = await service.offers({ sub }).next();
  const billed = await service.capture({ id: "bill", offer: held, amount: 950n });
  assert.equal(hw.showAmount(billed.amount, billed.unit), "9.50 EUR");
  const price = { amount: 900n, asset: "EUR" };
  const { offer } = await service.offer({ id: "sell", to: address, amount: 5n, price });
  assert.deepEqual(await service.accept({ id: "buy", offer }), await service.report("buy"));
  assert.equal((await service.retract({ id: "undo", offer })).code, "offer_gone");
  const { COIN, EUR } = await service.balances({ sub });
  assert.deepEqual((await service.subAccount(sub)).assets[0], EUR);
  assert.equal((await service.status()).accounts.desk.address, members[0].address);
  assert.deepEqual([COIN.amount, EUR.amount], [5n, 50n]);
  const { payments } = await service.incoming(null, { sub, allAssets: true, offers: true });
  assert.deepEqual(
    payments.flatMap((it) => it.outcome ?? []),
    ["captured", "accepted"],
  );
});
