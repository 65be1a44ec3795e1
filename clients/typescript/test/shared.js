import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";

/** The repository, from which the tests may have been copied. */
export const ROOT = join(
  process.env.HEADWATER_VECTORS ?? join(import.meta.dirname, "../../../vectors"),
  "..",
);

export const cases = (name) => JSON.parse(readFileSync(join(ROOT, "clients/cases", name), "utf8"));

export async function feedOf(client, address, cursor = null, shown = {}) {
  const found = [];
  for await (const page of client.follow(address, cursor, shown)) {
    found.push(...page.payments);
    if (page.caught_up) return found;
  }
}

/** `answer` gets a request's path and body, and gives a status and JSON or bytes, or nothing to hang up. */
export async function serve(t, answer) {
  const server = createServer(async (request, response) => {
    const reply = await answer(request.url, await buffer(request));
    const [status, told] = reply || [];
    if (reply) response.writeHead(status).end(Buffer.isBuffer(told) ? told : JSON.stringify(told));
    else response.destroy();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}
