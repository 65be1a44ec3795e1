// What the pages say to a firm that leaves, and to one that joins.

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdirSync, readFileSync } from "node:fs";
import { createServer } from "node:net";

import { PHONE, looksWhole, open, sees } from "./browser.js";
import { inFolder, isUp, read, startHead, test, textOf } from "./heads.js";
import { scrape } from "./promtool.js";

/** Gives the command that approves it. */
async function propose({ me, headwater }, file, ...changes) {
  const command = ["amend", "propose", file, "--manifest", me.manifest_file, "--json"];
  const { fingerprint } = JSON.parse(await headwater(...command, ...changes));
  return ["amend", "approve", file, "--fingerprint", fingerprint];
}

const listensAt = (firm) => /^listen = "(.*)"/m.exec(readFileSync(firm.config_file, "utf8"))[1];

/** From the keys in the firm's folder. Gives its file. */
async function makeCard(headwater, firm, headKey, address) {
  const [card, key] = [inFolder(firm, "card.json"), (name) => inFolder(firm, `${name}.key`)];
  const { public_key } = JSON.parse(await headwater("keygen", "--show", key("funds"), "--json"));
  const keys = ["--head-key", key(headKey), "--fuel-key", key("fuel"), "--funds", public_key];
  await headwater("card", "new", card, "--address", address, ...keys);
  await headwater("card", "sign", card, "--funds-key", key("funds"));
  return card;
}

const isAmended = (member) => async () => {
  const { edition, amendment } = await read(member, "status");
  return edition === 1 && amendment === null;
};

/** On a loopback address that no other test uses, so that nothing takes them meanwhile. */
async function freeAddresses(count) {
  const servers = Array.from({ length: count }, () => createServer().listen(0, "127.0.0.77"));
  await Promise.all(servers.map((server) => once(server, "listening")));
  const addresses = servers.map((server) => `127.0.0.77:${server.address().port}`);
  await Promise.all(servers.map((server) => once(server.close(), "close")));
  return addresses;
}

test("a firm that has left blames nobody, and sees what it owned", async (context) => {
  const head = await startHead(context, 3, "--block-ms", "200");
  const { me, members, headwater, as, until } = head;
  const [page, all] = [await open(context, me.status_page), await head.overview()];
  await headwater("pay", members[1].address, "999950");
  const approve = await propose(head, inFolder(me, "next.json"), "--leave", "0");
  for (const stayer of members.slice(1)) await as(stayer)(...approve);
  await sees(all, "tbody tr", "an amendment waits for this member");
  await headwater(...approve, "--most-owned", "50");
  await until(isAmended(members[1]));
  for (const amount of ["1", "2", "3"]) await as(members[1])("pay", members[2].address, amount);

  const showsThatItHasLeft = async () => {
    await page.reload();
    await sees(page, "#headline", /^Left the head$/);
    await sees(page, "#verdict[data-tone=plain]", "its node can be stopped");
    await sees(page, "#exit", /Owned on leaving\s*50\s*This firm's/);
    await sees(all, "tr[data-tone=plain]", "left the head");
    const text = await headwater("status");
    assert.match(text, /condition +left the head[^]*owned +50 on leaving/);
    const untruths =
      /owes? |awaited|waiting for|no link|not heard|step \d|Keep this|fill(ed|ing) in/i;
    assert.doesNotMatch(text + (await textOf(page, "#verdict")), untruths);
    const { exit_snapshot: last } = await read(me, "status");
    const all_text = text + (await textOf(page, "body"));
    const numbers = [...all_text.matchAll(/snapshot +(\d+)|(\d+) signed/gi)].map(
      (it) => +(it[1] ?? it[2]),
    );
    assert.equal(Math.max(...numbers), last);
    assert.equal(+(await scrape(me, /released 1/)).headwater_signed_snapshot, last);
    assert.doesNotMatch(all_text, /member \d|one of|later one|window|in transit|entries/i);
    await looksWhole(page, "left");
  };
  await showsThatItHasLeft();
  await as(members[1])("close", "--yes");
  await until(async () => (await read(me, "status")).ledger.closed_on);
  await showsThatItHasLeft();
  await until(async () => {
    await head.control("mine", "10");
    return (await read(members[1], "status")).condition === "settled";
  });
  await until(async () => (await read(me, "status")).ledger.paid_height);
  await showsThatItHasLeft();
  await head.restart();
  await showsThatItHasLeft();
});

test("a member that refuses transfers is never shown as saving", async (context) => {
  const head = await startHead(context, 3, "--block-ms", "500");
  const { me, members, headwater, as } = head;
  const [page, all] = [await open(context, me.status_page, PHONE), await head.overview()];
  await headwater("pay", members[1].address, "1000000");
  const approve = await propose(head, inFolder(me, "next.json"), "--leave", "0");
  await headwater(...approve);
  await sees(page, "#headline", /^Refusing transfers/);
  await sees(page, "#verdict[data-tone=warn]", "Its clients must use another member");
  await sees(all, "tr[data-tone=warn]", /refusing transfers[^]*must use another member/);
  assert.match(await headwater("status"), /condition +REFUSING TRANSFERS/);
  await scrape(me, /^headwater_ready 0[^]*^headwater_refusing 1/m);
  assert.equal(await isUp(me, "readyz"), false);
  await looksWhole(page, "refusing");

  for (const stayer of members.slice(1)) await as(stayer)(...approve);
  await head.until(async () => {
    const { situation } = (await read(me, "status")).summary;
    assert.doesNotMatch(situation, /saving|slow/);
    assert.equal(await isUp(me, "readyz"), false);
    return situation === "left";
  });
});

test("nor is one that replaces its head key, until that is done", async (context) => {
  const head = await startHead(context, 2, "--block-ms", "500");
  const { me, members, headwater, as } = head;
  await headwater("keygen", inFolder(me, "next.key"));
  await head.reconfigure((config) => `next_head_key = "next.key"\n${config}`);
  const card = await makeCard(headwater, me, "next", listensAt(me));
  const approve = await propose(head, inFolder(me, "next.json"), "--card", card);
  const page = await open(context, me.status_page);
  for (const member of members) await as(member)(...approve);
  await sees(page, "#headline", /^Refusing transfers$/);
  await assert.rejects(
    headwater("pay", members[1].address, "1", "--timeout", "1"),
    /Refusing transfers/,
  );
  await head.until(async () => {
    const isReady = await isUp(me, "readyz");
    const { amendment, summary } = await read(me, "status");
    if (amendment?.refuses_transfers) assert.ok(!isReady && summary.tone !== "good");
    return amendment === null;
  });
  await sees(page, "#headline", /^Saving$/);
  await headwater("pay", members[1].address, "2");
});

test("a joiner is shown its own amendment, and not the one before", async (context) => {
  const head = await startHead(context, 2, "--block-ms", "200");
  const { me, members, headwater, as } = head;
  const approve = await propose(head, inFolder(me, "next.json"), "--term", "window-blocks=400");
  for (const member of members) await as(member)(...approve);
  await head.until(isAmended(me));

  const [address, api] = await freeAddresses(2);
  const joiner = { config_file: inFolder(me, "../joiner/node.toml"), url: `http://${api}` };
  mkdirSync(inFolder(joiner, ""));
  for (const key of ["head", "fuel", "funds"])
    await headwater("keygen", inFolder(joiner, `${key}.key`));
  const cards = [];
  for (const firm of [joiner, ...members]) {
    const card = await makeCard(
      headwater,
      firm,
      "head",
      firm === joiner ? address : listensAt(firm),
    );
    cards.push(card);
  }
  const next = await propose(head, inFolder(joiner, "manifest.json"), "--card", cards[0]);
  const configure = ["configure", ...cards, "--folder", inFolder(joiner, ""), "--api", api];
  const { fuel_address, fuel } = JSON.parse(await headwater(...configure, "--json"));
  await head.control("faucet", fuel_address, fuel);
  await head.start(joiner);
  joiner.token = readFileSync(inFolder(joiner, "read.token"), "utf8").trim();

  const page = await open(context, `${joiner.url}/#token=${joiner.token}`);
  await sees(page, "#headline", /^Joining$/);
  await sees(page, "#explanation", `The manifest ${next.at(-1)} is at step 1 of 5`);
  assert.doesNotMatch(await textOf(page, "#verdict"), /owes? |awaited|no link|step 5/);
  await sees(page, "#exit", "Not known");
});

test("two firms that approve different manifests are told so", async (context) => {
  const head = await startHead(context, 2);
  const { me, members, as } = head;
  for (const [place, member] of members.entries()) {
    const term = ["--term", `window-blocks=${400 + place}`];
    await as(member)(...(await propose(head, inFolder(member, "next.json"), ...term)));
  }
  await sees(await open(context, me.status_page), "#explanation", "approved another manifest");
});
