// A report keeps what a caller must see before it pays again.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";

import { WalletService } from "headwater-client";

test("a report names other payments under its id", async (t) => {
  const other_payments = ["07".repeat(32)];
  const report = { id: "mine", status: "cancelled", final: true, message: "", other_payments };
  const server = createServer((request, response) =>
    request.resume().on("end", () => response.end(JSON.stringify({ payments: [report] }))),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const wallet = new WalletService([`http://127.0.0.1:${server.address().port}`], "token");
  const [got] = await wallet.payAll([{ id: "mine", amount: 1n }], 60_000);
  assert.deepEqual(got.other_payments, other_payments);
});
