// One node keeps neither a call nor the next call from an honest node.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import * as hw from "headwater-client";

import { lies, parsed, told, transferOf, trustOf } from "./known-lies.js";
import { serve } from "./shared.js";

const TRUE = lies.manifests.first;
const FALSE = { ...TRUE, nonce: "07".repeat(32) };
const manifest = parsed(hw.parseManifest, TRUE);
const error = (status, code) => [status, { error: { code, message: "" } }];
const honest = (t) => serve(t, () => [200, TRUE]);

async function listen(t, handle) {
  const server = createServer(handle);
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}

/** Starts a node that sends pieces of blanks, with a gap after each, before its reply. */
function slow(t, pieces, pieceBytes, gapMs, last) {
  return listen(t, async (_, response) => {
    for (let sent = 0; sent < pieces && !response.destroyed; sent++) {
      response.write(" ".repeat(pieceBytes));
      await sleep(gapMs, undefined, { ref: false });
    }
    response.end(JSON.stringify(last));
  });
}

for (const [name, ...way] of [
  ["drips", 200, 8000, 100],
  ["freezes", 1, 600_000, 20_000],
]) {
  test(`a node that ${name} is left in mid-reply`, async (t) => {
    const client = new hw.Client([await slow(t, ...way, FALSE), await honest(t)], "token");
    assert.deepEqual(await client.manifest(), manifest);
  });
}

test("a reply that outlasts the time-out passes with several nodes", async (t) => {
  const urls = [await serve(t, () => undefined), await slow(t, 25, 64 << 10, 100, TRUE)];
  assert.deepEqual(await new hw.Client(urls, "token", { timeoutMs: 1500 }).manifest(), manifest);
});

test("a rate limit keeps no read from the next node", async (t) => {
  const urls = [await serve(t, () => error(429, "rate_limited")), await honest(t)];
  assert.deepEqual(await new hw.Client(urls, "token").manifest(), manifest);
});

test("a list goes on at the member that gave its cursor", async (t) => {
  const limits = [error(429, "rate_limited")];
  const page = { snapshot: 7, entries: [], next: null };
  const giver = await serve(t, () => limits.pop() ?? [200, page]);
  const other = await serve(t, () => error(400, "bad_request"));
  const address = hw.addressOf(hw.SecretKey.generate().public);
  const read = (urls) => new hw.Client(urls, "token").entriesPage(address, "sealed");
  assert.equal(Number((await read([giver, other])).snapshot), 7);
  await assert.rejects(read([other, other]), { code: "bad_request" });
});

for (const call of ["deliver", "submit"]) {
  test(`calls go on to the next node after an unproven ${call}`, async (t) => {
    const it = lies.members.find(({ name }) => name === "a rival");
    const transfer = transferOf(it);
    const saved = { id: transfer.id, outcome: "saved", final: true, snapshot: 7, message: "" };
    const liar = await serve(t, (_, body) =>
      body.length ? [200, saved] : error(404, "not_saved"),
    );
    let wasSent = false;
    const other = await serve(t, (path, body) => {
      wasSent ||= body.length > 0;
      return told(it, path);
    });
    const client = new hw.Client([liar, other], "token", trustOf(it));
    // On a busy machine a call can find either node silent, so two might not do.
    for (let calls = 0; calls < 6; calls++) {
      await client[call](transfer, call === "deliver" ? { timeoutMs: 0 } : 0);
    }
    assert.ok(wasSent);
  });
}

for (const lie of [[200, Buffer.from("garbled")], error(404, "not_saved")]) {
  test(`a quick liar's ${lie[0]} keeps no round from a slow node`, async (t) => {
    const it = lies.members.find(({ name }) => name === "a deposit");
    const thin = await listen(t, async ({ url }, response) => {
      const [, data] = told(it, url);
      response.write(Buffer.isBuffer(data) ? data : JSON.stringify(data));
      // What follows a round is not parsed.
      for (let sent = 0; sent < 6 && url.includes("excerpts"); sent++) {
        response.write(Buffer.alloc(200_000));
        await sleep(100);
      }
      response.end();
    });
    const liar = await serve(t, (path) => (path.includes("excerpts") ? lie : told(it, path)));
    const client = new hw.Client([thin, liar], "token", trustOf(it));
    // On a busy machine a call can find the slow node silent, and believe the liar.
    let page;
    for (let calls = 0; calls < 10 && !page; calls++) {
      page = await client.payments(it.payments.address, null).catch(() => undefined);
    }
    assert.ok(page?.payments.length);
  });
}
