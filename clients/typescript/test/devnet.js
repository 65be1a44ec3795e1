import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, readdirSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

/** Starts real members with the binary that HEADWATER_BIN names. */
export async function startDevnet(...options) {
  const stdio = ["ignore", "pipe", "inherit"];
  const child = spawn(process.env.HEADWATER_BIN, ["devnet", "--json", ...options], { stdio });
  const exited = once(child, "exit");
  const { value: line } = await createInterface(child.stdout)[Symbol.asyncIterator]().next();
  if (!line) throw new Error("the devnet did not start");
  const { members, ledger_url, ledger_pid } = JSON.parse(line);
  for (const member of members) member.token = readFileSync(member.token_file, "utf8").trim();
  const stop = async () => {
    child.kill();
    await exited;
  };
  return { members, ledger_url, ledger_pid, stop };
}

/** A process's threads go on until the one that takes the signal has had a turn. */
async function untilStopped({ pid }) {
  const isStopped = (thread) => /\) T /.test(readFileSync(`/proc/${pid}/task/${thread}/stat`));
  for (const deadline = Date.now() + 60_000; Date.now() < deadline; await sleep(5)) {
    try {
      if (readdirSync(`/proc/${pid}/task`).every(isStopped)) return;
    } catch {
      // A thread has just ended.
    }
  }
  throw new Error(`process ${pid} has not stopped`);
}

/** Pauses one node, or every node of a member. */
export async function whilePaused(member, action) {
  const signal = (name) => (member.nodes ?? [member]).forEach(({ pid }) => process.kill(pid, name));
  signal("SIGSTOP");
  try {
    await Promise.all((member.nodes ?? [member]).map(untilStopped));
    await action();
  } finally {
    signal("SIGCONT");
  }
}
