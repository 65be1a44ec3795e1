import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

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

/** Pauses one node, or every node of a member. */
export async function whilePaused(member, action) {
  const signal = (name) => (member.nodes ?? [member]).forEach(({ pid }) => process.kill(pid, name));
  signal("SIGSTOP");
  try {
    await action();
  } finally {
    signal("SIGCONT");
  }
}
