// The overview of many heads, as a command and in Chromium.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { createInterface } from "node:readline";
import { after, test } from "node:test";
import { promisify } from "node:util";

import { chromium } from "playwright-core";

import { startDevnet } from "../../clients/typescript/test/devnet.js";

const HEADS = 400;
const MARKUP = "<img src=x><b>Pool</b>";
const { members, stop } = await startDevnet("--heads", "2", "--members", "2");
after(stop);
const [sound, , stalled, dead] = members;

// Two real heads stand for all 400.
const folder = mkdtempSync(`${tmpdir()}/headwater-overview-`);
after(() => rmSync(folder, { recursive: true }));
const listed = (name, { url, token_file }) =>
  `[[heads]]\nname = "${name}"\nurl = "${url}"\ntoken_file = "${token_file}"\n`;
const pools = Array.from({ length: HEADS - 2 }, (_, number) => listed(`Pool ${number}`, sound));
const api = `[api]\nlisten = "127.0.0.1:0"\ntokens = [{ file = "${sound.token_file}", scope = "read" }]\n`;
const file = `${folder}/heads.toml`;
writeFileSync(file, [api, ...pools, listed(MARKUP, stalled), listed("Gone", dead)].join("\n"));

test("the page lists 400 heads, and moves the troubled ones to the top", async (context) => {
  const options = { stdio: ["ignore", "pipe", "inherit"] };
  const server = spawn(process.env.HEADWATER_BIN, ["overview", file, "--serve", "--json"], options);
  context.after(() => server.kill());
  const { value: line } = await createInterface(server.stdout)[Symbol.asyncIterator]().next();
  const { url } = JSON.parse(line);
  assert.equal((await fetch(`${url}/v1/heads`)).status, 401);

  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  context.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1100, height: 500 } });
  page.setDefaultTimeout(60_000);
  await page.goto(`${url}/#token=${sound.token}`);
  await page.getByText("400 of 400 heads are saving").waitFor();
  assert.equal(await page.locator("tbody tr").count(), HEADS);

  process.kill(dead.pid, "SIGKILL");
  await page.getByText("398 of 400 heads are saving").waitFor();
  const cells = (row) => page.locator(`tbody tr:nth-child(${row}) td`).allTextContents();
  assert.deepEqual((await cells(1)).slice(0, 3), [MARKUP, "stalled", "member 1"]);
  assert.deepEqual((await cells(2)).slice(0, 2), ["Gone", "no status"]);
  if (process.env.SCREENSHOTS)
    await page.screenshot({ path: `${process.env.SCREENSHOTS}/all.png` });
});

test("the command prints the same, and names a mistake in the list", async () => {
  const overview = () => promisify(execFile)(process.env.HEADWATER_BIN, ["overview", file]);
  const lines = (await overview()).stdout.trimEnd().split("\n");
  assert.equal(lines.length, HEADS + 1);
  assert.match(lines[1], /Pool<\/b> +stalled +member 1 +\d+ +\d+ GiB/);
  writeFileSync(file, listed("Pool", sound) + listed("Lost", { ...sound, token_file: "none" }));
  await assert.rejects(overview, /`heads\[1\]`.*none/);
});
