// A copy of a change of token that is still on its way could undo a later change.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";

import { Unreachable, WalletService } from "headwater-client";

const GOOD = {
  account: "desk",
  sub: 7,
  address:
    "hw1qz9g3c7awsylr90a2tdj6096t4ev5ecfhuwegysm7d6gsqd5pah4cqvp89msa2raza04dg65vmp5clkvewxc4yd5acm6yh0kpadcljdnjs53mtu7",
  token: "t",
  scope: "pay",
  token_scope: null,
  id_prefix: "p",
  book_snapshot: 0,
};
const STANDING_BY = { error: { code: "not_ready", message: "" } };
const CHANGES = { issue: (it) => it.issueToken(7, "pay"), revoke: (it) => it.revokeToken(7) };

/** It answers a question at once, and a change slowly. `got` gets the status of each change. */
async function walletThatSays(t, status, reply, got) {
  const server = createServer(({ method, headers }, response) => {
    if (method === "GET") return response.end(JSON.stringify(GOOD));
    assert.equal(headers["headwater-as-of"], "0");
    got.push(status);
    setTimeout(() => response.writeHead(status).end(JSON.stringify(reply)), 600);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}

for (const [name, change] of Object.entries(CHANGES)) {
  test(`${name}: it passes a standby, and reaches a slow wallet once`, async (t) => {
    const got = [];
    const standby = await walletThatSays(t, 503, STANDING_BY, got);
    await change(new WalletService([standby, await walletThatSays(t, 200, GOOD, got)], "token"));
    assert.match(got.join(), /^(503,)?200$/);
  });

  test(`${name}: one that a proxy may still deliver is not sent again`, async (t) => {
    const got = [];
    const urls = await Promise.all([0, 1].map(() => walletThatSays(t, 504, "late", got)));
    await assert.rejects(change(new WalletService(urls, "token")), Unreachable);
    assert.deepEqual(got, [504]);
  });
}
