// The alerts, on what a real member's, wallet's and watchtower's /metrics gave.

import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { createInterface } from "node:readline";
import { after, test } from "node:test";
import { promisify } from "node:util";

import { startDevnet, whilePaused } from "../../clients/typescript/test/devnet.js";
import { assertFiring, RULES, scrape } from "./promtool.js";

const TARGET = 'job="headwater",head="7"';
const EXPIRY = "headwater_certificate_expiry_timestamp_seconds";
const { members, ledger_url, stop } = await startDevnet("--groups");
const cwd = mkdtempSync(`${tmpdir()}/headwater-services-`);
after(() => stop().then(() => rmSync(cwd, { recursive: true })));
const [me, payee, third] = members;

const namesHead = (text) => assert.doesNotMatch(text, /^headwater_\w+( |\{(?!head="))/m);
const scrapeMe = (pattern) => scrape(me, pattern, namesHead);

/** Runs a service until one of its scrapes matches. */
async function scrapeService(command, token, pattern, use = async () => {}) {
  const stdio = ["ignore", "pipe", "ignore"];
  const child = spawn(process.env.HEADWATER_BIN, ["--json", ...command], { cwd, stdio });
  const exited = once(child, "exit");
  try {
    const { value: line } = await createInterface(child.stdout)[Symbol.asyncIterator]().next();
    const { url } = JSON.parse(line);
    await use(url);
    return await scrape({ url, token }, pattern);
  } finally {
    child.kill();
    await exited;
  }
}

const receiver = createServer((_, response) => response.end()).listen(0, "127.0.0.1");
await once(receiver.unref(), "listening");
writeFileSync(`${cwd}/secret`, "A".repeat(32), { mode: 0o600 });
writeFileSync(
  `${cwd}/wallet.toml`,
  `journal = "journal"
  manifest = "${me.manifest_file}"
  ledger = "${ledger_url}"
  api = { listen = "127.0.0.1:0", tokens = [{ file = "${me.token_file}", scope = "pay" }] }
  members = [{ url = "${me.url}", token_file = "${me.token_file}" }]
  webhook = { url = "http://127.0.0.1:${receiver.address().port}", secret_file = "secret" }
  accounts.desk.key = "${payee.key_file}"`,
);
execFileSync(process.env.HEADWATER_BIN, ["wallet", "init", "--first"], { cwd });
execFileSync(process.env.HEADWATER_BIN, ["keygen", "empty.key"], { cwd });
const readFeed = async (url) => {
  const headers = { authorization: `Bearer ${me.token}` };
  const read = async () => (await fetch(`${url}/v1/incoming?wait_ms=100`, { headers })).json();
  while (!(await read()).caught_up);
};
const caughtUp = /wallet_paying 1[^]*feed_lag_seconds\S* 0.0\n[^]*webhook_lag_seconds\S* 0.0\n/;
const wallet = await scrapeService(["wallet", "serve"], me.token, caughtUp, readFeed);
const watch = ["watch", "--manifest", me.manifest_file, "--data", "tower", "--ledger", ledger_url];
watch.push("--listen", "127.0.0.1:0", "--fuel-key", "empty.key");
const tower = await scrapeService(watch, null, /tower_ready 0/);

const healthy = await scrapeMe(/condition="saving"} 1[^]*group_slack\S* 1/);
let stalled, paying;
await whilePaused(third, async () => {
  const payer = [
    "--url",
    me.url,
    "--token-file",
    me.token_file,
    "--manifest",
    me.manifest_file,
    "--key",
    me.key_file,
  ];
  paying = promisify(execFile)(process.env.HEADWATER_BIN, ["pay", payee.address, "1", ...payer]);
  stalled = await scrapeMe(
    /condition="stalled"} 1[^]*waiting_for{member="2"} 1[^]*closes_in_blocks/,
  );
});
await paying;

// The machine that runs the test may well have a full disk.
const member = {
  ...healthy,
  up: 1,
  headwater_disk_free_bytes: 9,
  headwater_disk_size_bytes: 10,
  headwater_disk_full_in_days: null,
  headwater_ledger_lag_seconds: 0,
};

test("the rules use only metrics that are given", () => {
  const all = Object.keys({ ...stalled, ...wallet, ...tower });
  const given = new Set(all.map((series) => series.split("{")[0]));
  const used = readFileSync(RULES, "utf8").match(/headwater_\w+/g);
  // A devnet has no TLS. tests/processes/upkeep.rs reads that one.
  given.add(EXPIRY);
  // It is absent until history has been seen to grow.
  given.add("headwater_disk_full_in_days");
  // It is absent until a close. stays.test.js reads that one.
  given.add("headwater_window_blocks_left");
  const missing = used.filter((name) => !given.has(name));
  assert.deepEqual(missing, []);
});

const condition = (name) => ({
  'headwater_condition{condition="saving"}': 0,
  [`headwater_condition{condition="${name}"}`]: 1,
});
const staying = (missing, left) => ({
  ...condition("closing"),
  headwater_stay_orders_missing: missing,
  headwater_window_blocks_left: left,
});
const cut = { 'headwater_unreachable{member="2"}': 1 };
const spent = { headwater_dispute_reserve: 0, headwater_needs_fuel: 1 };
const slowBlocks = { headwater_ledger_block_seconds: 20 };
const daysLeft = (days) => ({ [`${EXPIRY}{certificate="api"}`]: days * 86400 });
const slowBuckets = Object.keys(healthy)
  .filter((series) => /_bucket{le="(\+Inf|[2-9]\.|\d\d)/.test(series))
  .map((series) => [series, "0+60"]);
const longStall = {
  ...Object.fromEntries(Object.entries(stalled).filter(([series]) => !/disk|lag/.test(series))),
  ...cut,
  headwater_stall_seconds: 100,
  headwater_closes_in_blocks: 80,
};
const STALLED = ["Stalled", "WaitingForMember", "PeerUnreachable"];

for (const [name, samples, alerts] of [
  ["a healthy head", {}, []],
  ["a dead member", { up: 0 }, ["Down"]],
  ["a long stall", longStall, [...STALLED, "AboutToClose"]],
  [
    "a group of two",
    { headwater_group_slack: 0, 'headwater_group_trouble{node="b"}': 1 },
    ["NoSlack", "NodeTrouble"],
  ],
  ["a group with a dead watchtower", { headwater_group_tower_out: 1 }, ["WatchtowerOut"]],
  ["offers that fail", { headwater_ledger_offers_fail: 1 }, ["OffersFail"]],
  ["a start with a peer absent", { headwater_close_needs_order: 1 }, ["CloseNeedsOrder"]],
  ["a halt", condition("halted"), ["Halted"]],
  ["a firm that has left", { ...condition("halted"), headwater_has_left: 1 }, []],
  ["a close", { ...condition("closing"), ...cut, headwater_dispute_reserve: 0 }, ["Closing"]],
  ["a close with too little fuel", { ...condition("closing"), ...spent }, ["Closing", "FuelLow"]],
  [
    "others' stay",
    { ...condition("closing"), headwater_stay_needs_order: 1 },
    ["Closing", "StayNeedsOrder"],
  ],
  ["a stay that has time", staying(1, 40), ["Closing"]],
  ["a stay that lacks an order", staying(1, 20), ["Closing", "StayAtRisk"]],
  ["a stay that all have ordered", staying(0, 20), ["Closing"]],
  ["a firm that was left out", { ...condition("paid_out"), ...cut, headwater_group_slack: 0 }, []],
  ["a shared fuel key", { headwater_shares_fuel_key: 1 }, ["FuelKeyShared"]],
  ["a settled head", { ...condition("settled"), ...cut, headwater_dispute_reserve: 0 }, []],
  ["a slow recovery", condition("recovering"), ["NotStarted"]],
  ["opening on slow blocks", { ...condition("opening"), headwater_ledger_block_seconds: 30 }, []],
  ["fuel that only waits for blocks", { headwater_dispute_reserve: 0, ...slowBlocks }, []],
  ["a close in half an hour", { ...longStall, ...slowBlocks }, STALLED],
  ["a certificate with a month left", daysLeft(30), []],
  ["one with a week left", daysLeft(7), ["CertificateExpiring"]],
  ["one with a day left", daysLeft(1), ["CertificateExpiring", "CertificateAboutToExpire"]],
  ["a lost ledger", { headwater_ledger_lag_seconds: 60 }, ["LedgerLost"]],
  ["a ledger that never answered", { headwater_ledger_lag_seconds: null }, ["LedgerLost"]],
  ["no fuel", spent, ["FuelLow"]],
  ["a full disk", { headwater_disk_free_bytes: 0 }, ["DiskLow"]],
  ["a filling disk", { headwater_disk_full_in_days: 3 }, ["DiskFilling"]],
  ["a hole in history", { headwater_history_missing_snapshots: 9 }, ["HistoryIncomplete"]],
  ["a failing store", { headwater_history_troubles: 1 }, ["HistoryFailing"]],
  [
    "a slow member",
    { headwater_slow: 1, 'headwater_slow_member{member="2"}': 1 },
    ["Slow", "SlowMember"],
  ],
  ["a member that replaces its key", { headwater_refusing: 1 }, ["TakesNoTransfers"]],
  ["a close after leaving", { ...condition("closing"), headwater_released: 1 }, []],
  ["slow saves", Object.fromEntries(slowBuckets), ["SlowSaves"]],
  ["refusals", { 'headwater_answers_total{outcome="refused"}': "0+60" }, ["Refusing"]],
]) {
  test(`${name} raises ${alerts.join(", ") || "nothing"}`, (context) => {
    assertFiring(context, { [TARGET]: { ...member, ...samples } }, alerts);
  });
}

const walletWith = (samples, instance = "a") => ({
  [`job="headwater-wallet",head="7",instance="${instance}"`]: {
    ...wallet,
    ...Object.fromEntries(
      Object.entries(samples).map(([it, is]) => [`headwater_wallet_${it}`, is]),
    ),
    up: 1,
  },
});
const waitsOver = (seconds) => {
  const bound = (series) => Number(series.match(/le="(.*)"/)[1].replace("Inf", "Infinity"));
  const buckets = Object.keys(wallet).filter((series) => series.includes("wait_seconds_bucket"));
  const rising = buckets.filter((series) => bound(series) > seconds);
  return Object.fromEntries(rising.map((it) => [it.replace("headwater_wallet_", ""), "0+60"]));
};
const lag = (of, seconds) => walletWith({ [`${of}_lag_seconds{account="desk"}`]: seconds });
const standby = walletWith({ paying: 0 }, "b");

for (const [name, targets, alerts] of [
  ["a wallet and its standby", { ...walletWith({}), ...standby }, []],
  ["a dead wallet", { 'job="headwater-wallet"': { up: 0 } }, ["WalletDown"]],
  ["two wallets that stand by", { ...walletWith({ paying: 0 }), ...standby }, ["WalletNotPaying"]],
  ["a busy wallet", walletWith({ pending: 900, saved_total: "0+60" }), []],
  ["a wallet that ends no id", walletWith({ pending: 1 }), ["WalletStuck"]],
  ["quick orders", walletWith(waitsOver(1)), []],
  ["slow orders", walletWith(waitsOver(10)), ["WalletSlowOrders"]],
  ["an order that waits a while", walletWith({ oldest_pending_seconds: 300 }), []],
  [
    "an order that is left behind",
    walletWith({ oldest_pending_seconds: 1000 }),
    ["WalletOldOrder"],
  ],
  ["a webhook that is a little behind", lag("webhook", 20), []],
  ["a webhook that is far behind", lag("webhook", 100), ["WebhookBehind"]],
  ["a reader that is a little behind", lag("feed", 20), []],
  ["a reader that is far behind", lag("feed", 100), ["FeedBehind"]],
  ["another spender", walletWith({ conflicts_total: "0+1" }), ["WalletOtherSpender"]],
  ["a damaged journal", walletWith({ journal_damaged: 1 }), ["WalletJournalDamaged"]],
  ["a dead webhook", walletWith({ webhook_failures_total: "0+1" }), ["WebhookFailing"]],
  ["a shaky one", walletWith({ webhook_failures_total: "0+1", webhook_posts_total: "0+9" }), []],
  ["a ready watchtower", { 'job="headwater-tower"': { headwater_tower_ready: 1, up: 1 } }, []],
  ["a dead one", { 'job="headwater-tower"': { up: 0 } }, ["WatchtowerDown"]],
  ["one with no fuel", { 'job="headwater-tower"': tower }, ["WatchtowerNotReady"]],
]) {
  test(`${name} raises ${alerts.join(", ") || "nothing"}`, (context) => {
    assertFiring(context, { [TARGET]: member, ...targets }, alerts);
  });
}
