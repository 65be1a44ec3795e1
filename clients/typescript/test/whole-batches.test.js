// A whole batch is called refused only if no wallet may have taken it.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";

import { Unreachable, WalletService } from "headwater-client";

const VECTORS = process.env.HEADWATER_VECTORS ?? join(import.meta.dirname, "../../../vectors");
const CASES = readFileSync(join(VECTORS, "../clients/cases/whole-batches.json"), "utf8");
const STATUSES = { insufficient_funds: 409, rate_limited: 429 };

function reply(word, response) {
  if (word === "lost") return response.destroy();
  if (word === "bad_gateway") return response.writeHead(502).end();
  if (["pending", "saved"].includes(word)) {
    const report = { id: "mine", status: word, final: word === "saved", message: "" };
    return response.end(JSON.stringify({ payments: [report] }));
  }
  const error = { code: word, message: "" };
  return response.writeHead(STATUSES[word] ?? 503).end(JSON.stringify({ error }));
}

async function walletThatSays(t, words) {
  const left = [...words];
  const server = createServer((request, response) =>
    request.resume().on("end", () => reply(left.shift() ?? words.at(-1), response)),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  // The server holds the port, and does not listen at the second address.
  return `http://127.0.0.${words.length > 0 ? 1 : 2}:${server.address().port}`;
}

for (const { name, wallets, outcome } of JSON.parse(CASES)) {
  test(`a whole batch is refused only if no wallet may have it: ${name}`, async (t) => {
    const urls = await Promise.all(wallets.map((words) => walletThatSays(t, words)));
    const timeoutMs = outcome === "unknown" ? 1000 : 60_000;
    const got = await new WalletService(urls, "token")
      .payAll([{ id: "mine", amount: 1n }], timeoutMs, { whole: true })
      .then(
        ([report]) => report.status,
        (error) => {
          if (error instanceof Unreachable) return "unknown";
          return error.code === "insufficient_funds" ? "refused" : error;
        },
      );
    assert.equal(got, outcome);
  });
}
