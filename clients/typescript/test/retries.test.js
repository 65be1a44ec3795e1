// What the client makes of replies that a healthy devnet does not give.

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtemp, readdir, rm } from "node:fs/promises";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";

import { addressOf, Client, keep, SecretKey, Transfer } from "headwater-client";

const key = SecretKey.generate();
const address = addressOf(key.public);
const outputs = [{ amount: 1n, address, reference: new Uint8Array(), to_main_ledger: false }];
const body = { version: 1, inputs: ["01".repeat(32)], outputs, fee: 0n };
const transfer = Transfer.sign({ ...body, valid_from: 0n, valid_until: 9n }, key);
const HANG_UP = (response) => response.destroy();
const SILENCE = () => undefined;

const reply = (status, json) => (response) => response.writeHead(status).end(JSON.stringify(json));
const error = (status, code, fields) => reply(status, { error: { code, message: "", ...fields } });

function answer(outcome, fields) {
  const final = ["saved", "rejected"].includes(outcome);
  return reply(200, { id: transfer.id, outcome, final, message: "", ...fields });
}

async function scripted(context, replies, options) {
  const requests = [];
  const server = createServer(async (request, response) => {
    const from = new URLSearchParams(request.url.split("?")[1]).get("from");
    requests.push({ from, body: await buffer(request) });
    (replies.shift() ?? SILENCE)(response);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${server.address().port}`;
  return { client: new Client(url, "token", { ...options, ownMember: true }), requests, url };
}

test("the same bytes are sent until the answer is final", async (context) => {
  const { client, requests } = await scripted(context, [
    HANG_UP,
    reply(504, "from a proxy"),
    error(429, "rate_limited"),
    answer("unknown"),
    answer("refused", { code: "busy", can_retry: true }),
    answer("pending"),
    answer("rejected", { code: "expired", id: "ff".repeat(32) }),
    answer("saved", { snapshot: 7 }),
  ]);
  assert.equal((await client.deliver(transfer)).snapshot, 7);
  const bodies = requests.map((request) => request.body);
  assert.deepEqual(bodies, Array(8).fill(Buffer.from(transfer.toBytes())));
});

test("a refused transfer is not sent again sooner than advised", async (context) => {
  const busy = answer("refused", { code: "busy", can_retry: true, retry_after_ms: 60_000 });
  const { client, requests } = await scripted(context, [busy]);
  const { last } = await client.deliver(transfer, { timeoutMs: 59_000 });
  assert.deepEqual([last.retry_after_ms, requests.length], [60_000, 1]);
});

test("giving up is undecided", async (context) => {
  const hopeless = answer("refused", { code: "bad_witness", can_retry: false });
  const { client, requests } = await scripted(context, [hopeless, error(401, "unauthorized")]);
  for (const code of ["bad_witness", "unauthorized"]) {
    const { outcome, last } = await client.deliver(transfer);
    assert.deepEqual([outcome, last.code], ["undecided", code]);
  }
  assert.equal(requests.length, 2);
});

test("a member that never answers is undecided", async (context) => {
  const { client } = await scripted(context, [], { timeoutMs: 50 });
  const { outcome, last } = await client.deliver(transfer, { timeoutMs: 0 });
  assert.deepEqual([outcome, last.name], ["undecided", "Unreachable"]);
});

test("the feed keeps its cursor across faults, and stops at a gap", async (context) => {
  const { client, requests } = await scripted(context, [
    reply(200, { payments: [], next: "5-0", caught_up: true }),
    HANG_UP,
    error(503, "stopping"),
    error(410, "pruned", { history_from: 9 }),
  ]);
  const feed = client.follow(address, "now");
  assert.equal((await feed.next()).value.next, "5-0");
  await assert.rejects(feed.next(), { code: "pruned", historyFrom: 9 });
  const cursors = requests.map((request) => request.from);
  assert.deepEqual(cursors, ["now", "5-0", "5-0", "5-0"]);
});

test("a signal ends the feed while it waits", async (context) => {
  const stop = new AbortController();
  const { client } = await scripted(context, [() => stop.abort()]);
  assert.ok((await client.follow(address, null, stop).next()).done);
});

test("of two transfers kept at once under one name, both callers get the same", async (context) => {
  const folder = await mkdtemp(join(tmpdir(), "kept-"));
  context.after(() => rm(folder, { recursive: true }));
  const path = join(folder, "invoice.transfer");
  const rival = Transfer.sign({ ...body, valid_from: 1n, valid_until: 9n }, key);
  const both = await Promise.all([transfer, rival].map((own) => keep(path, async () => own)));
  assert.equal(both[0].id, both[1].id);
  assert.equal((await keep(path, () => assert.fail("prepared again"))).id, both[0].id);
  assert.deepEqual(await readdir(folder), ["invoice.transfer"]);
});

test("a token never goes unencrypted to another host", () => {
  for (const host of ["node.example", "192.0.2.1", "127.0.0.1.example", "localhost@node.example"]) {
    assert.throws(() => new Client(`http://${host}:7400`, "token"), /unencrypted/);
  }
  for (const url of ["http://localhost", "http://127.0.0.2", "http://[::1]", "https://a.example"]) {
    assert.doesNotThrow(() => new Client(url, "token"));
  }
});

test("transfers and feeds are carried past frozen and failing nodes", async (context) => {
  const [first, second] = [[], []];
  // A busy machine may make a live node look slow, so each has replies to spare.
  const always = (replies, one) => replies.splice(0, Infinity, ...Array(20).fill(one));
  const page = (next) => reply(200, { payments: [], next, caught_up: true });
  const nodes = await Promise.all([[], first, second].map((list) => scripted(context, list)));
  const client = new Client(nodes.map((node) => node.url).join(), "token", { ownMember: true });

  always(first, page("5-0"));
  always(second, reply(502, "from a proxy"));
  const feed = client.follow(address, "now");
  assert.equal((await feed.next()).value.next, "5-0");

  always(first, error(503, "stopping"));
  always(second, page("6-0"));
  assert.equal((await feed.next()).value.next, "6-0");
  assert.equal(nodes[2].requests.at(-1).from, "5-0");

  always(first, answer("saved", { snapshot: 7 }));
  always(second, answer("refused", { code: "catching_up", can_retry: true }));
  assert.equal((await client.deliver(transfer)).snapshot, 7);
});

test("one URL is tried on a new connection", async (context) => {
  let cutOff;
  const balancer = (response) => {
    cutOff ??= response.socket;
    answer(response.socket === cutOff ? "unknown" : "saved", { snapshot: 7 })(response);
  };
  const { client } = await scripted(context, Array(100).fill(balancer));
  assert.equal((await client.deliver(transfer)).outcome, "saved");
});

test("two calls that leave one node do not go round to it again", async (context) => {
  const held = [];
  const stuck = (response) => {
    held.push(response);
    if (held.length > 1) held.splice(0).forEach(reply(200, page(false)));
  };
  const page = (caught_up) => ({ payments: [], next: "1.0", caught_up });
  const bad = await scripted(context, [stuck, stuck, reply(200, page(false))]);
  const good = await scripted(context, [reply(200, page(true))]);
  const client = new Client([bad.url, good.url], "token", { ownMember: true });
  const ask = () => client.payments(address, "1.0", { waitMs: 600_000 });
  await Promise.all([ask(), ask()]);
  assert.equal((await ask()).caught_up, true);
});

test("a cut-off node that is quick does not hide a sound one that is slow", async (context) => {
  const slowly = (response) => setTimeout(answer("saved", { snapshot: 7 }), 600, response);
  const sound = await scripted(context, Array(99).fill(slowly));
  const cutOff = await scripted(context, Array(99).fill(answer("unknown")));
  const client = new Client([sound.url, cutOff.url], "token", { ownMember: true });
  assert.equal((await client.deliver(transfer, { timeoutMs: 30_000 })).snapshot, 7);
});
