// What the pages say of lone members in trouble. Each test has a head of its own, with no traffic.

import assert from "node:assert/strict";
import { appendFileSync, mkdirSync, renameSync, writeFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";

import { whilePaused } from "../../clients/typescript/test/devnet.js";
import { PHONE, looksWhole, open, sees } from "./browser.js";
import { inFolder, startHead, test, textOf } from "./heads.js";

test("a payment that cannot read names the paused member, as every page does", async (context) => {
  const { members, me, headwater, as, overview, reconfigure } = await startHead(context, 4);
  const [, payee, other, paused] = members;
  await reconfigure((config) => `names = { 0 = "mBank", 3 = "eToro" }\n${config}`);
  const [page, all] = [await open(context, me.status_page), await overview()];
  const others = await Promise.all([payee, other].map((it) => open(context, it.status_page)));
  await sees(page, "#identity", /^mBank · head/);
  let paying;
  await whilePaused(paused, async () => {
    await assert.rejects(headwater("pay", payee.address, "1", "--timeout", "1"), ({ stderr }) =>
      /Stalled: waiting for eToro\n.*nothing was paid/.test(stderr),
    );
    paying = headwater("pay", payee.address, "2", "--timeout", "300");
    await sees(page, "#headline", /^Stalled: waiting for eToro$/);
    await sees(page, "#explanation", /\. eToro owes a seal\./);
    await sees(page, "#members li", /^eToro · awaited/);
    await sees(all, "tr[data-tone=bad]", /stalled\s*eToro\s*[\d.]+ s\s*closes in/);
    for (const one of others) await sees(one, "#headline", /^Stalled: waiting for member 3$/);
    await looksWhole(page, "waiting-read");

    await headwater("close", "--postpone", "5000");
    await sees(page, "#countdown span", /This member would close in [45]\d{3} blocks/);
    await sees(page, "#countdown strong", /^Member [12] closes the head in \d{1,3} blocks/);
    await sees(all, "td", /^closes in \d{1,3} blocks \(about [^)]+\)$/);
    assert.match(await headwater("status"), /closes in +\d{1,3} blocks .* unless member [12] /);
    await looksWhole(page, "postponed");
    for (const one of [payee, other]) await as(one)("close", "--postpone", "9000");
    await sees(page, "#countdown strong", /^This member closes the head in [45]\d{3} blocks/);
  });
  assert.match(await paying, /^paid 2 /);
  await sees(page, "#headline", /^Saving$/);
});

test("every way to pay names the paused member when it gives up", async (context) => {
  const { members, me, headwater } = await startHead(context, 3);
  const [, payee, paused] = members;
  writeFileSync(inFolder(me, "wages.csv"), `id,to,amount\nrow,${payee.address},3\n`);
  const commands = [
    ["pay", payee.address, "1", "--id", "payment"],
    ["withdraw", "1000", "--id", "withdrawal"],
    ["pay", "--csv", inFolder(me, "wages.csv")],
  ];
  await whilePaused(paused, async () => {
    for (const command of commands) {
      command.push("--manifest", me.manifest_file, "--timeout", "3");
      await assert.rejects(headwater(...command), /waiting for member 2$/m);
    }
  });
});

test("a stall of 16 members is said once, under its countdown", async (context) => {
  const { members, me, headwater } = await startHead(context, 16);
  const page = await open(context, me.status_page, PHONE);
  await whilePaused(members[15], async () => {
    await assert.rejects(headwater("balance"), /waiting for member 15$/m);
    await sees(page, "#countdown", "closes the head in");
    await sees(page, "#explanation", /^Work has waited for [\d.]+ s\. Member 15 owes a seal\.$/);
    const { y, height } = await page.locator("#countdown").boundingBox();
    assert.ok(y + height < PHONE.viewport.height, "the countdown is on the first screen");
    await looksWhole(page, "sixteen");
  });
});

test("a lost ledger is no firm's fault, and a close is followed to its end", async (context) => {
  const { members, ledger, me, headwater, as, overview } = await startHead(context, 3);
  const [page, all] = [await open(context, me.status_page, PHONE), await overview()];
  await whilePaused(ledger, async () => {
    await sees(page, "#headline", /^Held up: the main ledger is lost$/);
    await assert.rejects(
      headwater("pay", members[1].address, "1", "--timeout", "2", "--own-member"),
    );
    await sees(page, "#headline", /^Stalled: the main ledger is lost$/);
    assert.doesNotMatch(await textOf(page, "#verdict"), /\bowe|awaited/);
    await sees(all, "tr[data-tone=bad]", "the main ledger is lost");
    assert.equal(await textOf(all, "td:nth-child(3)"), "");
    await looksWhole(page, "no-ledger");
  });
  await sees(page, "#headline", /^Saving$/);

  await as(members[2])("close", "--yes");
  const why = "Member 2 closed the head, because its operator asked for it.";
  await sees(page, "#headline", /^Closing$/);
  await sees(page, "#explanation", why);
  await sees(all, "tbody tr", why);
  await sees(page, "#countdown", "The contest window ends in");
  await whilePaused(ledger, async () => {
    await sees(page, "#headline", /^Closing, but the main ledger is lost$/);
    await sees(page, "#countdown", /The contest window had \d+ blocks .* ago/);
    await sees(all, "tr[data-tone=bad]", /when last seen[^]*the main ledger is lost/);
    await looksWhole(page, "window-unseen");
  });

  // From here blocks come only when they are asked for.
  const admin = ["--admin-token-file", inFolder(me, "../../ledger/admin.token")];
  await headwater("ledger", "set", "--block-ms", "3600000", ...admin);
  while (!JSON.parse(await headwater("status", "--json")).ledger.paid_height) {
    await headwater("ledger", "mine", "1", ...admin);
  }
  await sees(page, "#headline", /^Paid out$/);
  await sees(page, "#exit", /Paid out\s*999,999/);
  await sees(all, "td", /^paid out$/);
  await looksWhole(page, "paid");
  await headwater("ledger", "mine", "20", ...admin);
  await sees(page, "#headline", /^Settled$/);
  await sees(page, "#explanation", why);
});

test("a node that restarts while the ledger is down blames no firm", async (context) => {
  const { ledger, me, headwater, overview, restart, until } = await startHead(context, 3);
  const page = await open(context, me.status_page);
  await whilePaused(ledger, async () => {
    await restart();
    // Until its links are up, it rightly names the peers that owe one.
    const owed = async () => JSON.parse(await headwater("status", "--json")).owed;
    await until(async () => (await owed()).every(({ what }) => what !== "greeting"));
    await page.reload();
    const all = await overview();
    await sees(page, "#ledger", "No answer");
    await sees(page, "#headline", /: the main ledger is lost$/);
    assert.doesNotMatch(await textOf(page, "#verdict"), /\bowe|awaited|not yet open/);
    await sees(all, "tr[data-tone=bad]", "the main ledger is lost");
    assert.equal(await textOf(all, "td:nth-child(3)"), "");
  });
  await sees(page, "#headline", /^Saving$/);
});

test("a failing history store and low fuel are in the headline and the row", async (context) => {
  const { me, members, control, headwater, overview, reconfigure } = await startHead(context, 2);
  const store = inFolder(me, "store");
  mkdirSync(store);
  await reconfigure((config) => `${config}\n[history]\nfolder = "${store}"\n`);
  const [page, all] = [await open(context, me.status_page), await overview()];
  await sees(page, "#headline", /^Saving$/);
  renameSync(store, `${store}.unmounted`);
  await reconfigure((config) => config);
  await headwater("pay", members[1].address, "1");
  await sees(page, "#headline", /^Saving, but history is failing$/);
  await sees(all, "tr[data-tone=bad]", "history is failing");
  await sees(all, "#headline", /^Pool: saving, but it needs attention$/);
  await looksWhole(page, "history");

  const { fuel } = JSON.parse(await headwater("status", "--json")).ledger;
  await control("set", "--min-fee", fuel);
  await sees(page, "#headline", /: fuel is low/);
  await sees(page, "#explanation", /on the main ledger, at hw1\w+\./);
  await sees(all, "tr[data-tone=bad]", "fuel is low");
  await looksWhole(page, "fuel");
});

test("a limited token sees a group with no leader as stopped, and no firm as well", async (context) => {
  const { me } = await startHead(context, 2, "--groups");
  writeFileSync(inFolder(me, "customer"), "the-token-of-the-customer", { mode: 0o600 });
  const table = `\n[[api.tokens]]\nfile = "customer"\nscope = "read"\naccounts = ["${me.address}"]\n`;
  appendFileSync(me.config_file, table);
  process.kill(me.nodes[0].pid, "SIGHUP");
  const headers = { authorization: "Bearer the-token-of-the-customer" };
  while (!(await fetch(`${me.url}/v1/manifest`, { headers })).ok) await setTimeout(50);
  const page = await open(context, `${me.url}/#token=the-token-of-the-customer`);
  await sees(page, "#headline", /^Saving$/);
  await whilePaused({ nodes: me.nodes.slice(1) }, async () => {
    await sees(page, "#headline", /^Stopped: the group has no leader$/);
    assert.equal(await page.locator("#members li[data-tone=good]").count(), 0);
  });
});

test("a token's limits are not shown as the head's troubles", async (context) => {
  const { me, headwater, reconfigure } = await startHead(context, 2);
  const limits = { customer: `accounts = ["${me.address}"]`, slow: "requests_per_s = 1" };
  const secret = (name) => `the-token-of-the-${name}`;
  const tables = Object.entries(limits).map(([name, limit]) => {
    writeFileSync(inFolder(me, name), secret(name), { mode: 0o600 });
    return `\n[[api.tokens]]\nfile = "${name}"\nscope = "read"\n${limit}\n`;
  });
  await reconfigure((config) => config + tables.join(""));

  const page = await open(context, `${me.url}/#token=${secret("customer")}`);
  await sees(page, "#headline", /^Saving$/);
  await sees(page, "#details", "limited to some accounts");
  assert.doesNotMatch(await textOf(page, "main"), /If I left|Fuel|Entries|\/s/);
  await looksWhole(page, "limited");
  const text = await headwater("status", "--token-file", inFolder(me, "customer"));
  assert.doesNotMatch(text, /on exit|fuel/);

  // Another program uses up the token's requests.
  const headers = { authorization: `Bearer ${secret("slow")}` };
  const rival = setInterval(() => fetch(`${me.url}/v1/manifest`, { headers }).catch(() => {}), 20);
  context.after(() => clearInterval(rival));
  const slow = await open(context, `${me.url}/#token=${secret("slow")}`);
  await sees(slow, "#headline", "Too many requests");
  await looksWhole(slow, "rate-limited");
  clearInterval(rival);
  await sees(slow, "#headline", /^Saving$/);
});
