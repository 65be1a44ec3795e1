// The overview of many heads, as a command and in Chromium.

import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { after, test } from "node:test";

import { startDevnet } from "../../clients/typescript/test/devnet.js";
import { PHONE, listHeads, looksWhole, open, operator, sees, serveOverview } from "./browser.js";

const HEADS = 400;
const MARKUP = "<img src=x><b>Pool</b>";
const { members, ledger_url, stop } = await startDevnet("--heads", "2", "--members", "2");
after(stop);
const [sound, , stalled, dead] = members;
const headwater = operator(sound, ledger_url);

// Two real heads stand for all 400.
const pools = Array.from({ length: HEADS - 2 }, (_, number) => [`Pool ${number}`, sound]);
const heads = [...pools, [MARKUP, stalled], ["Gone", dead]];

test("the page lists 400 heads, and moves the troubled ones to the top", async (context) => {
  const link = await serveOverview(context, heads);
  for (const path of ["/v1/heads", "/v1/heads/0"]) {
    assert.equal((await fetch(new URL(path, link))).status, 401);
  }
  const page = await open(context, link);
  await sees(page, "#headline", "400 of 400 heads are saving");
  assert.equal(await page.locator("tbody tr").count(), HEADS);
  await page.getByRole("link", { name: "Pool 0", exact: true }).focus();

  process.kill(dead.pid, "SIGKILL");
  await sees(page, "#headline", "398 of 400 heads are saving");
  assert.equal(await page.locator(":focus").innerText(), "Pool 0");
  await sees(page, "tbody tr:nth-child(1)", new RegExp(`^${MARKUP}\\s*stalled\\s*member 1`));
  await sees(page, "tbody tr:nth-child(2)", /^Gone\s*no status/);
  await looksWhole(page, "all");
});

test("each row opens its details, also on a phone", async (context) => {
  const page = await open(context, await serveOverview(context, heads), PHONE);
  await sees(page, "#headline", "398 of 400");
  await looksWhole(page, "all-phone");
  await page.getByRole("cell", { name: "stalled" }).click();
  await sees(page, "#headline", "waiting for member 1");
  await sees(page, "#identity", `${MARKUP} · Member 0`);
  await sees(page, "#exit p", "1,000,000");
  await looksWhole(page, "details");
  await page.getByRole("link", { name: "All heads" }).click();
  await page.getByRole("link", { name: "Gone" }).click();
  await sees(page, "#headline", "No status");
  await sees(page, "#explanation", "Gone: no answer from");
});

test("Back does not undo forgetting the token", async (context) => {
  const page = await open(context, await serveOverview(context, pools.slice(0, 2)));
  await sees(page, "#headline", "2 of 2 heads are saving");
  await page.evaluate("globalThis.isKept = true");
  await page.getByRole("link", { name: "Pool 0" }).click();
  await sees(page, "#identity", "Pool 0");
  await page.locator("#sign-out").click();
  // Playwright loses track of a page that the browser kept, so this asks Chromium itself.
  const chromium = await page.context().newCDPSession(page);
  const ask = async (expression) =>
    (await chromium.send("Runtime.evaluate", { expression }).catch(() => null))?.result.value;
  await ask("history.back()");
  while ((await ask("location.search + location.pathname + document.readyState")) !== "/complete");
  assert.equal(await ask("document.querySelector('#sign-in').hidden"), false);
  assert.doesNotMatch(await ask("document.body.textContent"), /Pool/);
  context.diagnostic(`the browser kept the page: ${await ask("globalThis.isKept")}`);
});

test("long names leave the notes in view, and a silent node's URL is named", async (context) => {
  const silent = http.createServer(() => {});
  await once(silent.listen(0, "127.0.0.1"), "listening");
  context.after(() => silent.close().closeAllConnections());
  const url = `http://127.0.0.1:${silent.address().port}`;
  const status = JSON.parse(await operator(stalled, ledger_url)("status", "--json"));
  status.names = ["W".repeat(64), "M".repeat(64)];
  const named = http.createServer((_, response) => response.end(JSON.stringify(status)));
  await once(named.listen(0, "127.0.0.1"), "listening");
  context.after(() => named.close().closeAllConnections());
  const listed = [
    ["W".repeat(64), { ...sound, url: `http://127.0.0.1:${named.address().port}` }],
    ["Silent", { ...sound, url }],
  ];
  const page = await open(context, await serveOverview(context, listed));
  await sees(page, "tbody", "MMM");
  await looksWhole(page, "long-names");
  assert.ok((await page.locator("th").last().boundingBox()).width > 150);
  await sees(page, "tbody", `no answer in time from ${url}`);
});

test("the command prints the same, and names a mistake in the list", async (context) => {
  const lines = (await headwater("overview", listHeads(context, heads))).trimEnd().split("\n");
  assert.equal(lines.length, HEADS + 1);
  assert.match(
    lines[1],
    /Pool<\/b> +stalled +member 1 +([\d.]+ m?s +)?\d{1,3}(,\d{3})+ +(\d+ GiB|.*its figures are old)/,
  );
  assert.doesNotMatch(lines.join("\n"), /history is failing/);
  const mistaken = [pools[0], ["Lost", { ...sound, token_file: "none" }]];
  await assert.rejects(headwater("overview", listHeads(context, mistaken)), /`heads\[1\]`.*none/);
});
