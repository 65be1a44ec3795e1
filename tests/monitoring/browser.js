// What the tests of the pages share. SCREENSHOTS names a folder for pictures.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname } from "node:path";
import { createInterface } from "node:readline";
import { after } from "node:test";
import { promisify } from "node:util";

import { chromium } from "playwright-core";

export const PHONE = { viewport: { width: 360, height: 740 } };
export const DESK = { viewport: { width: 1100, height: 600 } };

export const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM,
  // People's browsers keep pages for Back.
  ignoreDefaultArgs: ["--disable-back-forward-cache"],
});
after(() => browser.close());

/** Gives a function that runs a command as that member's operator. */
export const operator =
  (member, ledger_url) =>
  async (...command) => {
    const env = {
      HEADWATER_URL: member.url,
      HEADWATER_LEDGER_URL: ledger_url,
      HEADWATER_TOKEN_FILE: member.token_file,
      HEADWATER_KEY_FILE: member.key_file,
      HEADWATER_MANIFEST: `${dirname(member.key_file)}/manifest.json`,
      HOME: dirname(member.key_file),
    };
    // A command that outlives its failed test would otherwise keep the run from ending.
    const options = { env, timeout: 300_000 };
    return (await promisify(execFile)(process.env.HEADWATER_BIN, command, options)).stdout;
  };

/** Writes a list of heads, each a name and a node. The first node's token also reads the page. */
export function listHeads(context, heads) {
  const folder = mkdtempSync(`${tmpdir()}/headwater-overview-`);
  context.after(() => rmSync(folder, { recursive: true }));
  const token = `{ file = "${heads[0][1].token_file}", scope = "read" }`;
  const listed = ([name, { url, token_file }]) =>
    `[[heads]]\nname = "${name}"\nurl = "${url}"\ntoken_file = "${token_file}"\n`;
  const file = `${folder}/heads.toml`;
  writeFileSync(
    file,
    `[api]\nlisten = "127.0.0.1:0"\ntokens = [${token}]\n${heads.map(listed).join("")}`,
  );
  return file;
}

/** Serves the overview of those heads, and returns a link to it. */
export async function serveOverview(context, heads) {
  const command = ["overview", listHeads(context, heads), "--serve", "--json"];
  const server = spawn(process.env.HEADWATER_BIN, command, {
    stdio: ["ignore", "pipe", "inherit"],
  });
  context.after(() => server.kill());
  const { value: line } = await createInterface(server.stdout)[Symbol.asyncIterator]().next();
  return `${JSON.parse(line).url}/#token=${heads[0][1].token}`;
}

/** The test fails on any script error, breach of the page's policy, or request to elsewhere. */
export async function open(context, url, options = DESK) {
  const page = await browser.newPage(options);
  const [faults, home] = [[], `${new URL(url).origin}/`];
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (line) => /Policy|Trusted/.test(line.text()) && faults.push(line.text()));
  page.on("request", (request) => {
    const isOwnRead = request.method() === "GET" && request.url().startsWith(home);
    if (!isOwnRead) faults.push(request.url());
  });
  context.after(async () => {
    await page.close();
    assert.deepEqual(faults, []);
  });
  const response = await page.goto(url);
  assert.match(response.headers()["content-security-policy"], /^default-src 'none'/);
  return page;
}

export async function sees(page, selector, hasText) {
  try {
    await page.locator(selector, { hasText }).waitFor();
  } catch (cause) {
    const shown = (await page.locator("body").innerText()).slice(0, 1000);
    throw new Error(`${selector} lacks ${hasText}. The page says:\n${shown}`, { cause });
  }
}

/** Nothing needs scrolling sideways. */
export async function looksWhole(page, name) {
  const overflows = (all) => all.map((one) => one.scrollWidth - one.clientWidth).filter(Boolean);
  assert.deepEqual(await page.locator("html, #heads").evaluateAll(overflows), []);
  const folder = process.env.SCREENSHOTS;
  if (folder) await page.screenshot({ path: `${folder}/${name}.png`, fullPage: true });
}
