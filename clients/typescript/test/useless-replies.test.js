// A client leaves a node whose replies lead nowhere, and no reply makes it throw or hang.

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import * as runner from "node:test";

import { addressOf, Client, keep, SecretKey, Transfer, WalletService } from "headwater-client";

const test = (name, run) => runner.test(name, { timeout: 60_000 }, run);
const key = SecretKey.generate();
const address = addressOf(key.public);
const outputs = [{ amount: 1n, address, reference: new Uint8Array(), to_main_ledger: false }];
const body = { version: 1, inputs: ["01".repeat(32)], outputs, fee: 0n };
const transfer = Transfer.sign({ ...body, valid_from: 0n, valid_until: 9n }, key);

const reply = (status, json) => (response) => response.writeHead(status).end(JSON.stringify(json));
const error = (status, code) => reply(status, { error: { code, message: "" } });
const page = (next, caught_up) => reply(200, { payments: [], next, caught_up });
const answer = (outcome, fields) =>
  reply(200, { id: transfer.id, outcome, final: outcome === "saved", message: "", ...fields });
const [SAVED, GONE] = [
  answer("saved", { snapshot: 7 }),
  answer("unknown", { code: "history_gone" }),
];

/** Starts a node for each reply, which it gives to everything. */
async function nodes(context, ...replies) {
  const headsNamed = [];
  const start = async (give) => {
    const server = createServer(async (request, response) => {
      await buffer(request);
      headsNamed.push(request.headers["headwater-head"]);
      give(response);
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => server.close().closeAllConnections());
    return `http://127.0.0.1:${server.address().port}`;
  };
  const [urls, options] = [await Promise.all(replies.map(start)), { timeoutMs: 86_400_000 }];
  const client = new Client(urls, "token", { ...options, ownMember: true });
  return { client, wallet: new WalletService(urls, "token", options), headsNamed, urls };
}

test("a transfer goes on from a node that gives it no outcome", async (context) => {
  for (const stuck of [GONE, answer("unknown")]) {
    const { client } = await nodes(context, stuck, SAVED);
    assert.equal((await client.deliver(transfer, { timeoutMs: 30_000 })).outcome, "saved");
  }
});

test("history is gone only once each node has been tried", async (context) => {
  const { client, headsNamed } = await nodes(context, GONE);
  assert.equal((await client.deliver(transfer, { timeoutMs: 30_000 })).last.code, "history_gone");
  assert.equal(headsNamed.length, 1, "it is not sent again");
  assert.equal(
    (await (await nodes(context, GONE, SAVED)).client.lookup(transfer.id)).outcome,
    "saved",
  );
  const beside = async (other) =>
    (await nodes(context, error(410, "pruned"), other)).client.payments(address, "5");
  assert.equal((await beside(page("6", true))).next, "6");
  await assert.rejects(beside(error(500, "other")), { code: "pruned" });
  await assert.rejects(beside(error(503, "not_here_yet")), { code: "not_here_yet" });
});

test("a feed leaves a node that neither moves nor is caught up", async (context) => {
  const { client, wallet } = await nodes(context, page("5", false), page("6", true));
  const feed = client.follow(address, "5");
  for (const read of [async () => (await feed.next()).value, () => wallet.incoming("5")]) {
    assert.ok([(await read()).next, (await read()).next].includes("6"));
  }
});

test("a batch turns to the partner that can pay", async (context) => {
  const batch = (status) =>
    reply(200, { payments: [{ id: "a", status, final: status === "saved", message: "" }] });
  const { wallet } = await nodes(context, batch("pending"), batch("saved"));
  const [report] = await wallet.payAll([{ id: "a", amount: 1n, to: address }], 30_000);
  assert.equal(report.status, "saved");
});

test("a whole batch that one wallet has taken is not called refused", async (context) => {
  const batch = (status) =>
    reply(200, { payments: [{ id: "a", status, final: status === "saved", message: "" }] });
  const replies = [batch("pending"), error(409, "insufficient_funds")];
  const { wallet } = await nodes(context, (it) => (replies.shift() ?? batch("saved"))(it));
  const orders = [{ id: "a", amount: 1n, to: address }];
  const [report] = await wallet.payAll(orders, 30_000, { whole: true });
  assert.equal(report.status, "saved");
});

test("a call's own time-out ends its wait for frozen nodes", async (context) => {
  for (const count of [1, 3]) {
    const { client, wallet } = await nodes(context, ...Array(count).fill(() => undefined));
    assert.equal((await client.deliver(transfer, { timeoutMs: 100 })).outcome, "undecided");
    await assert.rejects(wallet.cancel("a", 100), { name: "Unreachable" });
  }
});

test("a damaged reply is undecided, and the next node is asked", async (context) => {
  const raw = (text) => (response) => response.socket.end(text);
  const endless = (response) => {
    const more = () => response.write(Buffer.alloc(1 << 20, " "));
    response.on("drain", more);
    more();
  };
  for (const damaged of [
    raw("HTTP/1.1 101 Switching Protocols\r\nUpgrade: x\r\nConnection: upgrade\r\n\r\n"),
    raw("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n-5\r\n"),
    reply(200, "not an answer"),
    endless,
  ]) {
    const alone = await nodes(context, damaged);
    assert.equal((await alone.client.deliver(transfer, { timeoutMs: 100 })).outcome, "undecided");
    const { client } = await nodes(context, damaged, SAVED);
    assert.equal((await client.lookup(transfer.id)).outcome, "saved");
  }
});

test("a kept transfer names its head at every rerun", async (context) => {
  const folder = await mkdtemp(join(tmpdir(), "kept-"));
  context.after(() => rm(folder, { recursive: true }));
  const [path, head] = [join(folder, "invoice.transfer"), "ab".repeat(32)];
  await keep(path, async () => transfer.forHead(head));
  const kept = await keep(path, () => assert.fail("prepared again"));
  assert.deepEqual(await readFile(path), Buffer.from(transfer.toBytes()));
  const { client, headsNamed } = await nodes(context, error(409, "conflict"));
  assert.deepEqual([(await client.deliver(kept)).outcome, headsNamed], ["undecided", [head]]);
});

test("a submission is not refused if another node may have taken it", async (context) => {
  const submit = async (...replies) => (await nodes(context, ...replies)).client.submit(transfer);
  const broken = (response) => response.destroy();
  for (const code of ["busy", "not_here_yet"]) {
    const refusing = answer("refused", { code, can_retry: true });
    assert.equal((await submit(refusing)).code, code);
    assert.equal((await submit(broken, refusing)).outcome, "unknown");
  }
  const forged = answer("refused", { code: "bad_witness", can_retry: false });
  assert.equal((await submit(broken, forged)).code, "bad_witness");
});

const elsewhere = (head) => reply(409, { error: { code: "conflict", message: "", head } });
const BROKEN = (response) => response.destroy();

/** Its reply does for one order and for a batch. */
function walletIn(head, status, final) {
  const code = status === "failed" ? "head_settled" : undefined;
  const report = { id: "a", head, status, final, code, message: "" };
  const own = reply(200, { ...report, payments: [report] });
  return (response) => {
    const named = response.req.headers["headwater-head"] ?? head;
    (named === head ? own : elsewhere(head))(response);
  };
}
const [HEAD, ORDER] = ["01".repeat(32), { id: "a", amount: 1n }];
const ENDED = walletIn("02".repeat(32), "failed", true);

test("an order stays in the head that first reported on it", async (context) => {
  const wallet = async () => (await nodes(context, walletIn(HEAD, "saved", false), ENDED)).wallet;
  assert.equal((await (await wallet()).withdraw(ORDER, 1000)).status, "saved");
  assert.equal((await (await wallet()).payAll([ORDER], 1000))[0].status, "saved");
});

test("an id is not called unpaid while the partner is in another head", async (context) => {
  const { urls } = await nodes(context, ENDED, walletIn(HEAD, "saved", true));
  const wallet = (options) => new WalletService(urls, "token", options);
  await assert.rejects(wallet().pay(ORDER), /different heads/);
  await assert.rejects(wallet().report(ORDER), /different heads/);
  const [{ status, final, message }] = await wallet().payAll([ORDER]);
  assert.deepEqual([status, final], ["unknown", false]);
  assert.match(message, /different heads/);
  assert.equal((await wallet({ head: HEAD }).pay(ORDER)).status, "saved");
  assert.equal((await (await nodes(context, ENDED, ENDED)).wallet.pay(ORDER)).status, "failed");
});

test("nor is it after a settlement while the partner is silent", async (context) => {
  const { wallet, urls } = await nodes(context, walletIn(HEAD, "failed", true), BROKEN);
  await assert.rejects(wallet.pay(ORDER, 500), /`head`/);
  assert.equal(
    (await new WalletService(urls, "token", { head: HEAD }).pay(ORDER)).status,
    "failed",
  );
  const open = await nodes(context, walletIn(HEAD, "cancelled", true), BROKEN);
  assert.equal((await open.wallet.pay(ORDER)).status, "cancelled");
});

test("a URL in another head is passed over", async (context) => {
  const other = elsewhere("02".repeat(32));
  const { client } = await nodes(context, other, SAVED);
  assert.equal((await client.deliver(transfer.forHead(HEAD))).outcome, "saved");
  const report = async (...replies) =>
    new WalletService((await nodes(context, ...replies)).urls, "token", { head: HEAD }).report("a");
  await assert.rejects(report(BROKEN, other), { name: "Unreachable" });
  await assert.rejects(report(other, other), { code: "conflict" });
});

test("lists are read in the head that was named", async (context) => {
  const { urls, headsNamed } = await nodes(context, page("6", true));
  const wallet = new WalletService(urls, "token", { head: HEAD });
  assert.equal((await wallet.payments().next()).done, true);
  assert.equal((await wallet.incoming(null)).next, "6");
  assert.deepEqual(headsNamed, [HEAD, HEAD]);
});

test("a node that judges a transfer keeps the wait at a failing one short", async (context) => {
  const waits = [];
  const failing = (response) => {
    waits.push(new URL(response.req.url, "http://node").searchParams.get("wait_ms"));
    reply(502, "from a proxy")(response);
  };
  const busy = answer("refused", { code: "busy", can_retry: true });
  const judge = (response) => (waits.length > 3 ? SAVED : busy)(response);
  const { client } = await nodes(context, failing, judge);
  assert.equal((await client.deliver(transfer)).outcome, "saved");
  assert.equal(new Set(waits).size, 1, String(waits));
});

test("a list that leads back to an earlier page ends", async (context) => {
  const { client } = await nodes(context, reply(200, { snapshot: 1, entries: [], next: "7" }));
  await assert.rejects(client.entries(address).next(), /never ends/);
});
