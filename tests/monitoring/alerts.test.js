// Runs deploy/alerts.yml in promtool, on what a real member's /metrics gave.

import assert from "node:assert/strict";
import { execFile, spawnSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { startDevnet, whilePaused } from "../../clients/typescript/test/devnet.js";

const RULES = fileURLToPath(new URL("../../deploy/alerts.yml", import.meta.url));
const STEPS = 12;
const TARGET = 'job="headwater",head="7"';
const EXPIRY = "headwater_certificate_expiry_timestamp_seconds";
const { members, stop } = await startDevnet("--groups");
after(stop);
const [me, payee, third] = members;

/** The first scrape that `pattern` matches, as a map from series to value. */
async function scrape(pattern) {
  for (let tries = 0; tries < 600; tries++, await sleep(100)) {
    const headers = { authorization: `Bearer ${me.token}` };
    const labelled = await (await fetch(`${me.url}/metrics`, { headers })).text();
    assert.doesNotMatch(labelled, /^headwater_\w+( |\{(?!head="))/m, "each series names its head");
    const text = labelled.replaceAll(/head="[^"]*",?/g, "").replaceAll("{}", "");
    const samples = text.match(/^headwater_.*/gm).map((line) => line.split(/ (?=\S+$)/));
    if (pattern.test(text)) return Object.fromEntries(samples);
  }
  assert.fail(`/metrics never matched ${pattern}`);
}

const healthy = await scrape(/condition="saving"} 1[^]*group_slack\S* 1/);
let stalled, paying;
await whilePaused(third, async () => {
  const payer = ["--url", me.url, "--token-file", me.token_file, "--key", me.key_file];
  paying = promisify(execFile)(process.env.HEADWATER_BIN, ["pay", payee.address, "1", ...payer]);
  stalled = await scrape(/condition="stalled"} 1[^]*waiting_for{member="2"} 1[^]*closes_in_blocks/);
});
await paying;

/** Holds each series still for some minutes. A value such as "0+60" rises by 60 a minute. */
function assertFiring(context, samples, alerts) {
  // The machine that runs the test may well have a full disk.
  const roomy = { up: 1, headwater_disk_free_bytes: 9, headwater_disk_size_bytes: 10 };
  roomy.headwater_disk_full_in_days = null;
  const all = Object.entries({ ...healthy, ...roomy, ...samples });
  const input_series = all
    .filter(([, value]) => value !== null)
    .map(([series, value]) => ({
      series: series.replace(/(\{(.*)\})?$/, (_, __, labels = "") => `{${TARGET},${labels}}`),
      values: `${value}${`${value}`.includes("+") ? "" : "+0"}x${STEPS}`,
    }));
  const exp_samples = alerts.map((name) => ({
    labels: `{alertname="Headwater${name}"}`,
    value: 1,
  }));
  const expr = 'group by (alertname) (ALERTS{alertstate="firing"})';
  const promql_expr_test = [{ expr, eval_time: `${STEPS}m`, exp_samples }];
  const tests = [{ interval: "1m", input_series, promql_expr_test }];
  const folder = mkdtempSync(`${tmpdir()}/headwater-alerts-`);
  context.after(() => rmSync(folder, { recursive: true }));
  const file = `${folder}/test.yml`;
  writeFileSync(file, JSON.stringify({ rule_files: [RULES], evaluation_interval: "5s", tests }));
  const { status, stderr } = spawnSync("promtool", ["test", "rules", file], { encoding: "utf8" });
  assert.equal(status, 0, stderr);
}

test("the rules use only metrics that a member gives", () => {
  const given = new Set(Object.keys(stalled).map((series) => series.split("{")[0]));
  const used = readFileSync(RULES, "utf8").match(/headwater_\w+/g);
  // A devnet has no TLS. tests/processes/upkeep.rs reads that one.
  given.add(EXPIRY);
  // It is absent until history has been seen to grow.
  given.add("headwater_disk_full_in_days");
  const missing = used.filter((name) => !given.has(name));
  assert.deepEqual(missing, []);
});

const condition = (name) => ({
  'headwater_condition{condition="saving"}': 0,
  [`headwater_condition{condition="${name}"}`]: 1,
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
  ["a halt", condition("halted"), ["Halted"]],
  ["a close", { ...condition("closing"), ...cut, ...spent }, ["Closing"]],
  ["a settled head", { ...condition("settled"), ...cut, ...spent }, []],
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
  ["slow saves", Object.fromEntries(slowBuckets), ["SlowSaves"]],
  ["refusals", { 'headwater_answers_total{outcome="refused"}': "0+60" }, ["Refusing"]],
]) {
  test(`${name} raises ${alerts.join(", ") || "nothing"}`, (context) => {
    assertFiring(context, { headwater_ledger_lag_seconds: 0, ...samples }, alerts);
  });
}
