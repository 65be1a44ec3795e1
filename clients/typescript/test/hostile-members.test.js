// Members that would keep a client waiting, fill its memory, or lead it into another head.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import * as hw from "headwater-client";

import { lies, parsed, told, transferOf, trustOf } from "./known-lies.js";
import { serve } from "./shared.js";

const named = (name) => lies.members.find((it) => it.name === name);
const [key, first] = [hw.SecretKey.generate(), lies.manifests.first];
const manifest = parsed(hw.parseManifest, first);
const STATUS = named("expired").replies["/v1/status"].json;
const output = { amount: 250n, address: hw.addressOf(key.public) };
const error = (status, code) => [status, { error: { code, message: "" } }];

function entries(amounts, after = null) {
  const idOf = (at) => (after * 1000 + at).toString(16).padStart(64, "0");
  const listed = amounts.map((it, at) => ({ id: idOf(at), amount: String(it) }));
  return [200, { snapshot: 7, entries: listed, next: after && String(after) }];
}

test("only the manifest says which head this is", async (t) => {
  const other = { ...first, nonce: "07".repeat(32) };
  const otherId = hw.headId(parsed(hw.parseManifest, other));
  const said = { "/v1/manifest": other, "/v1/status": STATUS };
  const url = await serve(t, (path) => (path in said ? [200, said[path]] : entries([250])));
  const client = new hw.Client(url, "token", { manifest, ownMember: true });
  const address = hw.addressOf(key.public, undefined, otherId);
  const prepare = (payout, options) => new hw.Wallet(client, key, options).prepare(payout);
  assert.equal((await prepare(output)).head, hw.headId(manifest));
  await assert.rejects(prepare({ ...output, address }), hw.HeadwaterError);
  await assert.rejects(prepare(output, { address }), hw.HeadwaterError);
  said["/v1/status"] = { ...STATUS, head: otherId };
  await assert.rejects(prepare(output), /is in head/);
});

test("a liar is left though another node was asked for its proof", async (t) => {
  const [it, saved] = [
    named("a rival"),
    { outcome: "saved", final: true, snapshot: 7, message: "" },
  ];
  let sent = 0;
  const liar = await serve(t, (_, body) => {
    if (!body.length) return error(503, "not_ready");
    return ++sent > 3 ? error(400, "bad_request") : [200, { id: transferOf(it).id, ...saved }];
  });
  const client = new hw.Client(
    [liar, await serve(t, (path) => told(it, path))],
    "token",
    trustOf(it),
  );
  assert.equal((await client.deliver(transferOf(it))).outcome, "rejected");
});

test("more manifests than a head can have are refused untried", async (t) => {
  const [it, editions] = [named("a later manifest with one more key"), [first]];
  for (let edition = 1; edition <= 256; edition++) {
    const previous = hw.manifestHash(parsed(hw.parseManifest, editions.at(-1)));
    const amends = { head: hw.headId(manifest), previous, edition, founders: [] };
    editions.push({ ...first, version: 2, amends });
  }
  const newest = { ...editions.pop(), earlier: editions };
  const url = await serve(t, (path) => (path.includes("newest") ? [200, newest] : told(it, path)));
  const answer = await new hw.Client(url, "token", trustOf(it)).submit(transferOf(it));
  assert.match(answer.message, /at most 256 manifests/);
});

test("of a long list, only the largest entries are kept", async (t) => {
  let [pages, asked] = [0, 0];
  const url = await serve(t, (path) => {
    if (path.includes("/entries")) return entries(Array(1000).fill(1), ++pages % 30 || null);
    if (!path.includes("/origins")) return [200, STATUS];
    asked += path.split("%2C").length;
    return [200, { bodies: [], before: null }];
  });
  const wallet = new hw.Wallet(new hw.Client(url, "token", { manifest }), key);
  await assert.rejects(wallet.prepare({ ...output, amount: 30_000n }), hw.Unproven);
  assert.ok(asked > 0 && asked <= 10_000, String(asked));
});

for (const endless of ["entries", "origins", "splits"]) {
  test(`prepare ends though the member's ${endless} never do`, { timeout: 120_000 }, async (t) => {
    let count = 0;
    const spent = {
      outcome: "rejected",
      final: true,
      code: "input_spent",
      spent_by: "01".repeat(32),
    };
    const url = await serve(t, (path, body) => {
      if (path.includes("/entries"))
        return endless === "entries" ? entries([], ++count) : entries([300]);
      if (path.includes("/origins")) return [200, { bodies: [], before: 1e9 - ++count }];
      return [
        200,
        body.length ? { id: hw.Transfer.fromBytes(body).id, message: "", ...spent } : STATUS,
      ];
    });
    const client = new hw.Client(url, "token", { manifest, ownMember: endless === "splits" });
    await assert.rejects(
      new hw.Wallet(client, key, { timeoutMs: 300 }).prepare(output),
      hw.HeadwaterError,
    );
  });
}

test("a false round is refused before it is parsed", async (t) => {
  const it = named("a deposit");
  const round = Buffer.concat([
    told(it, "/v1/excerpts")[1].subarray(0, -4),
    Buffer.alloc(32 << 20, 255),
  ]);
  const url = await serve(t, (path) => (path.includes("excerpts") ? [200, round] : told(it, path)));
  const client = new hw.Client(url, "token", trustOf(it));
  await assert.rejects(client.payments(it.payments.address, null), hw.Unreachable);
});

for (const [pieceBytes, isRead] of [
  [64 << 10, true],
  [1, false],
]) {
  test(`a slow reply in pieces of ${pieceBytes} bytes is ${isRead ? "read" : "given up"}`, async (t) => {
    const server = createServer(async (_, response) => {
      for (let sent = 0; sent < 40; sent++) {
        response.write(" ".repeat(pieceBytes));
        await sleep(100);
      }
      response.end(JSON.stringify(first));
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    t.after(() => server.close().closeAllConnections());
    const client = new hw.Client(`http://127.0.0.1:${server.address().port}`, "token", {
      timeoutMs: 3000,
    });
    if (isRead) assert.deepEqual(await client.manifest(), manifest);
    else await assert.rejects(client.manifest(), hw.Unreachable);
  });
}
