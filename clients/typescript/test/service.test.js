import assert from "node:assert/strict";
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
const { members, ledger_url, stop } = await startDevnet("--block-ms", "200");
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
});

test("new money comes by cursor and by signed webhook", async () => {
  const { next } = await service.incoming("now");
  const client = new hw.Client(other.url, other.token);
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
    break;
  }
});
