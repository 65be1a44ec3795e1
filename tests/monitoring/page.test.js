// The status page in Chromium, against real members.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import * as http from "node:http";
import { createServer } from "node:https";
import { tmpdir } from "node:os";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { startDevnet, whilePaused } from "../../clients/typescript/test/devnet.js";
import {
  DESK,
  PHONE,
  browser,
  looksWhole,
  open,
  operator,
  sees,
  serveOverview,
} from "./browser.js";

// Slow blocks keep a withdrawal in transit for long enough to be seen.
const { members, ledger_url, stop } = await startDevnet("--groups", "--block-ms", "3000");
after(stop);
const [me, payee, third] = members;

const headwater = operator(me, ledger_url);
const statusOf = async (it) => JSON.parse(await operator(it, ledger_url)("status", "--json"));

async function eventually(attempt) {
  for (const deadline = Date.now() + 180_000; ; await sleep(200)) {
    try {
      return await attempt();
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

/** Of the two groups that are not paused. */
const termsOnceSaving = () =>
  eventually(async () => {
    const statuses = await Promise.all([me, payee].map(statusOf));
    statuses.forEach((it) => assert.equal(it.condition, "saving"));
    return statuses.map((it) => it.group.term);
  });

test("devnet's link shows a saving head, as `headwater status` does", async (context) => {
  const page = await open(context, me.status_page);
  await sees(page, "#headline", "Saving");
  assert.equal(page.url(), `${me.url}/`);
  await headwater("pay", payee.address, "250");
  await sees(page, "#exit p", "999,750");
  await sees(page, "#wait p", /\d ms/);
  await sees(page, "#rate p", /^(?!0\/s)/);
  await sees(page, "#fuel", "Enough for a dispute");
  await sees(page, "#disk p", /\d GiB/);
  await sees(page, "#ledger", /Height \d+/);
  await looksWhole(page, "saving");
  const text = await headwater("status");
  const fingerprint = /head +(\S+)/.exec(text)[1];
  await sees(page, "#identity", `Member 0 · head ${fingerprint}`);
  assert.match(text, /condition +saving\n[^]*on exit +999750 /);
  await page.reload();
  await sees(page, "#headline", "Saving");
});

test("without a token it asks for one, and can forget it", async (context) => {
  const page = await open(context, me.url, PHONE);
  const enter = async (token) => {
    await page.getByLabel("Token").fill(token);
    await page.keyboard.press("Enter");
  };
  await enter("not-this-node's-token");
  await sees(page, "#sign-in-error", "does not know");
  await looksWhole(page, "sign-in");
  await enter("two wörds");
  await sees(page, "#sign-in-error", "one word");
  await enter(me.token);
  await sees(page, "#headline", "Saving");
  await page.locator("#wait-plot text").first().waitFor();
  const blank = await (await open(context, me.url)).locator("main").innerHTML();
  await page.getByText("Forget token").click();
  assert.equal(await page.locator("main").innerHTML(), blank);
  assert.equal(await page.locator("#identity").textContent(), "");
  await enter(me.token);
  await page.getByText("Forget token").click();
  await page.reload();
  await sees(page, "form h1", "Enter a token");
});

test("a paused member is named, with the countdown and the funds in transit", async (context) => {
  // Lone members, as a group may hold an election at any time. The next test has that case.
  const lone = await startDevnet("--block-ms", "3000");
  context.after(lone.stop);
  const [me, payee, third] = lone.members;
  const headwater = operator(me, lone.ledger_url);
  const page = await open(context, me.status_page, { ...PHONE, colorScheme: "dark" });
  await headwater("withdraw", "1000", "--no-wait");
  let paying;
  await whilePaused(third, async () => {
    await sees(page, "#transit", "Going out: 1,000");
    paying = headwater("pay", payee.address, "1");
    await sees(page, "#headline", "Stalled: waiting for member 2");
    await sees(page, "#members li", "Member 2 · awaited");
    await sees(page, "#countdown", /closes the head in \d+ blocks \(about /);
    await looksWhole(page, "stalled");
    assert.match(
      await headwater("status"),
      /STALLED[^]*waiting for +member 2\n +member 2 owes[^]*closes in/,
    );
  });
  await paying;
  await sees(page, "#headline", "Saving");
  await page.locator("#countdown").waitFor({ state: "hidden" });
});

test("a leader that is elected in a stall names the paused member, and counts down", async (context) => {
  const page = await open(context, me.status_page);
  let paying;
  await termsOnceSaving();
  await whilePaused(third, async () => {
    paying = headwater("pay", payee.address, "1", "--timeout", "600");
    await sees(page, "#countdown", /closes the head in \d+ blocks \(about /);
    await eventually(() => headwater("group", "hand-over"));
    await sees(page, "#headline", /^Recovering: waiting for .*member 2$/);
    await sees(page, "#members li", "Member 2 · awaited");
    await sees(page, "#countdown", /closes the head in \d+ blocks \(about /);
    await eventually(async () => assert.ok((await statusOf(me)).ledger.closes_in_blocks));
  });
  await paying;
  await sees(page, "#headline", "Saving");
  await page.locator("#countdown").waitFor({ state: "hidden" });
});

// A group reads without its peers, so it is the transfer that waits.
test("a payment that times out at a group names the paused member", async () => {
  const payment = ["pay", payee.address, "2"];
  // An election adds a leader that recovers, so the first trial with none is the one that counts.
  const refusal = await eventually(async () => {
    const terms = await termsOnceSaving();
    let said = "";
    await whilePaused(third, () =>
      headwater(...payment, "--timeout", "3").catch((error) => (said = error.message)),
    );
    const rerun = await headwater(...payment).catch((error) => error);
    if (rerun instanceof Error) return rerun;
    assert.deepEqual(await termsOnceSaving(), terms);
    return said;
  });
  if (refusal instanceof Error) throw refusal;
  assert.match(refusal, /Stalled: waiting for member 2$/m);
});

test("a group shows its nodes, and warns when it has no slack", async (context) => {
  const page = await open(context, me.status_page, PHONE);
  await sees(page, "#nodes li", "leader");
  await whilePaused(me.nodes[2], async () => {
    await sees(page, "#nodes li", "Node c · unreachable");
    await sees(page, "#explanation", "The group has no slack");
    await sees(page, "#headline", "Saving");
    await sees(page, "#nodes li", /Node b · .* in a pair/);
    await looksWhole(page, "no-slack");
    assert.match(await headwater("status"), /NO SLACK[^]*in a pair[^]*c: unreachable/);
  });
  await sees(page, "#nodes li", /Node c · (follower|leader)/);
});

test("a silent node is not shown as saving", async (context) => {
  const page = await open(context, me.status_page);
  await sees(page, "#headline", "Saving");
  await whilePaused(me, async () => {
    await sees(page, "#headline", "Node unreachable");
    await sees(page, "#explanation", /figures below are .* old/);
    assert.equal(await page.title(), "Node unreachable · Headwater");
    await looksWhole(page, "unreachable");
  });
  await sees(page, "#headline", "Saving");
});

test("a group with no leader says so, also in the overview", async (context) => {
  const page = await open(context, me.status_page, PHONE);
  const overview = await open(context, await serveOverview(context, [["Pool", me]]));
  await whilePaused({ nodes: me.nodes.slice(1) }, async () => {
    await sees(page, "#headline", /^Stopped: the group has no leader$/);
    await sees(overview, "tr[data-tone=bad]", /stopped[^]*the group has no leader/);
    await looksWhole(page, "no-leader");
    assert.match(await headwater("status"), /condition +STOPPED.*\nALARM +the group has no leader/);
  });
  await sees(page, "#headline", /^Saving$/);
});

test("the worst status fits a phone, with text as text and amounts exact", async (context) => {
  const status = JSON.parse(await headwater("status", "--json"));
  const [markup, largest] = ["<img src=x><b>disk</b>", "18446744073709551615"];
  Object.assign(status, { condition: "halted", halted: markup, exit_amount: largest, members: 16 });
  Object.assign(status, { unreachable: [3], waiting_for: [3, 7], withdrawals_in_transit: largest });
  Object.assign(status.ledger, { has_dispute_reserve: false, needs_fuel: true, is_lost: true });
  status.disk = { free_bytes: 2 ** 30, total_bytes: 2 ** 40 };
  status.group = null;
  // No real node is this ill, so the overview gets the status from a stand-in.
  const node = http.createServer((_, response) => response.end(JSON.stringify(status)));
  await once(node.listen(0, "127.0.0.1"), "listening");
  context.after(() => node.close().closeAllConnections());
  const url = `http://127.0.0.1:${node.address().port}`;
  const page = await open(context, await serveOverview(context, [["Ill", { ...me, url }]]), PHONE);
  await page.getByRole("link", { name: "Ill" }).click();
  const alarms = "the main ledger is lost; fuel is low";
  await sees(page, "#headline", `Halted: ${alarms}; waiting for member 3 and member 7`);
  await sees(page, "#explanation", markup);
  await sees(page, "#exit p", "18,446,744,073,709,551,615");
  await sees(page, "#fuel", "Too little");
  await sees(page, "#ledger", "Too old");
  await sees(page, "#disk", "Low");
  await looksWhole(page, "halted");
  await page.setViewportSize({ width: 320, height: 640 });
  assert.deepEqual(await splitAmounts(page), []);
  await looksWhole(page, "halted-narrow");
  status.names[3] = markup;
  await sees(page, "#headline", `waiting for ${markup} and member 7`);
  Object.assign(status.ledger, { closes_in_blocks: 179, block_ms: 1000 });
  await sees(page, "#countdown strong", "(about 2 min 59 s)");
  await sees(page, "#countdown code", /^headwater close --postpone$/);
  status.ledger.needs_fuel = false;
  await sees(page, "#fuel", "once it is final");
  Object.assign(status, { condition: "opening", ledger: null, disk: null, certified: null });
  await sees(page, "#ledger", "No answer");
  await sees(page, "#exit", "Not known");
  assert.doesNotMatch(await page.locator("#exit").innerText(), /\d/);
  assert.match(await headwater("status", "--url", url), /on exit +not known/);
});

/** The numbers in the cards that run over more than one line, or out of their card. */
const splitAmounts = (page) =>
  page.locator("#cards :is(p, small)").evaluateAll((all) =>
    all.flatMap((element) =>
      [...element.textContent.matchAll(/\d[\d,.]+( [A-Z]+)?/g)].flatMap(({ 0: amount, index }) => {
        const range = element.ownerDocument.createRange();
        range.setStart(element.firstChild, index);
        range.setEnd(element.firstChild, index + amount.length);
        const [first, second] = range.getClientRects();
        const edge = element.closest("section").getBoundingClientRect().right;
        return second || first?.right > edge ? [amount] : [];
      }),
    ),
  );

test("each asset has a line of its own, which never breaks", async (context) => {
  const head = await startDevnet("--members", "2", "--asset", "EUR:2", "--asset", "BOND:0");
  context.after(head.stop);
  const page = await open(context, head.members[0].status_page);
  await sees(page, "#exit p", "BOND");
  for (const width of [1100, 700, 320]) {
    await page.setViewportSize({ width, height: 700 });
    const text = await page.locator("#exit p").innerText();
    assert.match(text, /^[\d,]+ COIN\n[\d,]+\.\d\d EUR\n[\d,]+ BOND$/);
    assert.deepEqual(await splitAmounts(page), []);
    await looksWhole(page, `assets-${width}`);
  }
});

test("a link's token may be percent-encoded", async (context) => {
  const encoded = [...me.token].map((one) => `%${one.charCodeAt(0).toString(16)}`).join("");
  const page = await open(context, `${me.url}/#token=${encoded}`);
  await sees(page, "#identity", "head");
});

test("a close shows the contest window", async (context) => {
  const page = await open(context, me.status_page, { ...DESK, colorScheme: "dark" });
  const closed = await fetch(`${me.url}/v1/head/close`, {
    method: "POST",
    headers: { authorization: `Bearer ${me.token}` },
    body: JSON.stringify({ confirm: me.head }),
  });
  assert.equal(closed.status, 200);
  await sees(page, "#headline", "Closing");
  await sees(page, "#explanation", "Member 0 closed the head, because its operator asked for it.");
  await sees(page, "#countdown", /contest window ends in \d+ blocks/);
  await looksWhole(page, "closing");
});

test("the browser can shake hands with the documented certificate", async (context) => {
  const manual = readFileSync(new URL("../../docs/operate/access.md", import.meta.url), "utf8");
  const cwd = mkdtempSync(`${tmpdir()}/headwater-tls-`);
  context.after(() => rmSync(cwd, { recursive: true }));
  await promisify(execFile)("sh", ["-c", manual.match(/^openssl req[^`]*/m)[0]], { cwd });
  const [cert, key] = ["api.pem", "api.key"].map((name) => readFileSync(`${cwd}/${name}`));
  const server = createServer({ cert, key }, (_, response) => response.end("reached"));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  // This stands for the user who accepts it. No click gets past a kind of key that is unknown.
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  const response = await page.goto(`https://127.0.0.1:${server.address().port}/`);
  assert.equal(await response.text(), "reached");
});
