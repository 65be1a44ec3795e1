// Runs deploy/alerts.yml in promtool.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

export const RULES = fileURLToPath(new URL("../../deploy/alerts.yml", import.meta.url));
const STEPS = 12;

/** The first scrape that `pattern` matches, as a map from series to value, with no label `head`. */
export async function scrape({ url, token }, pattern, check = () => {}) {
  for (let tries = 0; tries < 600; tries++, await sleep(100)) {
    const headers = token ? { authorization: `Bearer ${token}` } : {};
    const labelled = await (await fetch(`${url}/metrics`, { headers })).text();
    check(labelled);
    const text = labelled.replaceAll(/head="[^"]*",?/g, "").replaceAll("{}", "");
    const samples = text.match(/^headwater_.*/gm).map((line) => line.split(/ (?=\S+$)/));
    if (pattern.test(text)) return Object.fromEntries(samples);
  }
  assert.fail(`/metrics never matched ${pattern}`);
}

/**
 * Holds each series still for some minutes. A value such as "0+60" rises by 60 a minute.
 * `targets` maps each one's labels to its samples.
 */
export function assertFiring(context, targets, alerts) {
  const input_series = Object.entries(targets).flatMap(([target, samples]) =>
    Object.entries(samples)
      .filter(([, value]) => value !== null)
      .map(([series, value]) => ({
        series: series.replace(/(\{(.*)\})?$/, (_, __, labels = "") => `{${target},${labels}}`),
        values: `${value}${`${value}`.includes("+") ? "" : "+0"}x${STEPS}`,
      })),
  );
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
