// Gives a test a head of its own, with no traffic.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";
import * as runner from "node:test";
import { setTimeout } from "node:timers/promises";

import { startDevnet } from "../../clients/typescript/test/devnet.js";
import { open, operator, serveOverview } from "./browser.js";

export const test = (name, run) => runner.test(name, { timeout: 300_000 }, run);

export async function startHead(context, size, ...options) {
  const net = await startDevnet("--members", String(size), ...options);
  const [me] = net.members;
  const restarted = [];
  const pause = () => setTimeout(50, null, { signal: context.signal });
  context.after(async () => {
    await Promise.all(restarted.map((stop) => stop()));
    await net.stop();
  });
  const kill = async (member) => {
    process.kill(member.pid, "SIGKILL");
    while (await isUp(member)) await pause();
  };
  const start = async (member, probe) => {
    const node = spawn(process.env.HEADWATER_BIN, ["node", member.config_file], {
      stdio: "ignore",
    });
    const exited = once(node, "exit");
    member.pid = node.pid;
    restarted.push(() => (node.kill("SIGKILL"), exited));
    while (!(await isUp(member, probe))) {
      assert.equal(node.exitCode, null);
      await pause();
    }
  };
  const restart = (probe) => kill(me).then(() => start(me, probe));
  return {
    kill,
    async until(isSo) {
      while (!(await isSo())) await pause();
    },
    /** Runs a command as the main ledger's administrator. */
    control: (...command) =>
      operator(me, net.ledger_url)(
        "ledger",
        ...command,
        "--admin-token-file",
        inFolder(me, "../../ledger/admin.token"),
      ),
    start,
    restart,
    members: net.members,
    ledger: { pid: net.ledger_pid, url: net.ledger_url },
    me,
    headwater: operator(me, net.ledger_url),
    as: (member) => operator(member, net.ledger_url),
    overview: async () => open(context, await serveOverview(context, [["Pool", me]])),
    /** Starts the first member again, with its configuration edited. */
    async reconfigure(edit) {
      writeFileSync(me.config_file, edit(readFileSync(me.config_file, "utf8")));
      await restart("readyz");
    },
  };
}

export const isUp = ({ url }, probe = "healthz") =>
  fetch(`${url}/${probe}`).then(
    ({ ok }) => ok,
    () => false,
  );

export const inFolder = (member, name) => `${dirname(member.config_file)}/${name}`;
export const textOf = (page, selector) => page.locator(selector).innerText();

export const read = async ({ url, token }, path) =>
  (await fetch(`${url}/v1/${path}`, { headers: { authorization: `Bearer ${token}` } })).json();
