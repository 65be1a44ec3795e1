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

/** `answer` gets a request's path and body, and gives a status and JSON, or nothing to hang up. */
export async function serve(t, answer) {
  const server = createServer(async (request, response) => {
    const reply = await answer(request.url, await buffer(request));
    if (reply) response.writeHead(reply[0]).end(JSON.stringify(reply[1]));
    else response.destroy();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}
