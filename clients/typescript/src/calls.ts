/** One request and its reply, to a member or to a wallet service. */

import { createHash } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import type { z } from "zod";

import { ApiError, type HeadwaterError, Invalid, Unreachable } from "./errors.js";
import { fromJson, parseQuickly } from "./json.js";
import type { Nodes, Reply, Sending } from "./nodes.js";
import { Answer, ErrorBody } from "./replies.js";

export interface Call<R = unknown> extends Sending {
  /** Whether a reply names what was asked. Any other counts as no reply. */
  isForIt?: (reply: R) => boolean;
  query?: Record<string, string | number | boolean | null | undefined>;
}

export async function call<S extends z.ZodType>(
  nodes: Nodes,
  reply: S,
  path: (string | number)[],
  options: Call<z.output<S>> = {},
): Promise<z.output<S>> {
  // No node is asked to wait past the deadline.
  const leftMs = Math.max(0, Math.floor((options.deadline ?? Infinity) - performance.now()));
  const waitMs = options.waitMs && Math.min(options.waitMs, leftMs);
  const query = new URLSearchParams();
  const given: Call["query"] = { ...options.query, wait_ms: waitMs };
  for (const [name, value] of Object.entries(given)) {
    if (value !== null && value !== undefined) query.set(name, String(value));
  }
  const target = `/v1/${path.map(encodeURIComponent).join("/")}?${query.toString()}`;
  try {
    return await send(
      nodes,
      target,
      { ...options, waitMs, continuesList: query.has("after") },
      (got) => read(reply, got, options.isForIt),
    );
  } catch (error) {
    if (error instanceof LacksHistory) return error.reply as z.output<S>;
    throw error;
  }
}

/** For bytes that are proven to exist. A node whose bytes fail `check` is passed over. */
export function callForProven<T>(
  nodes: Nodes,
  target: string,
  sending: Sending,
  check: (bytes: Buffer) => T,
): Promise<T> {
  return send(nodes, target, { ...sending, mustExist: true }, (got) => {
    if (!got.ok) read(ErrorBody, got);
    return check(got.bytes);
  });
}

/** A read waits out a rate limit, as it may be one of many that belong together. */
async function send<T>(
  nodes: Nodes,
  target: string,
  sending: Sending,
  read: (reply: Reply) => T,
): Promise<T> {
  const end = Math.min(sending.deadline ?? Infinity, performance.now() + nodes.timeoutMs);
  for (let failures = 0; ; failures++) {
    try {
      return await nodes.request(target, sending, read);
    } catch (error) {
      const [pause, isRead] = [pauseMs(failures), !sending.method && !sending.body];
      const mayWait = isRead && error instanceof ApiError && error.code === "rate_limited";
      // A liar could say this for ever.
      if (mayWait && nodes.areSeveral) nodes.moveOn();
      if (!mayWait || sending.signal?.aborted || performance.now() + pause >= end) throw error;
      await sleep(pause);
    }
  }
}

/** An answer that another node may better, so it is passed over as that error would be. */
class LacksHistory extends ApiError {
  constructor(
    code: "pruned" | "not_here_yet",
    readonly reply: unknown,
  ) {
    super(200, { code, message: "" });
  }
}

/** One node's refusal does not speak for another that gave no answer, and may have taken it. */
export function forAllTries(answer: Answer, misses: HeadwaterError[]): Answer {
  const isOpen = misses.some((miss) => !(miss instanceof LacksHistory));
  if (answer.outcome !== "refused" || !answer.can_retry || !isOpen) return answer;
  const message = `another node may have taken it; send the same bytes again (${answer.message})`;
  return { id: answer.id, outcome: "unknown", final: false, message };
}

function read<S extends z.ZodType>(
  shape: S,
  { ok, status, bytes }: Reply,
  isForIt?: (reply: z.output<S>) => boolean,
): z.output<S> {
  const text = bytes.toString();
  try {
    if (!ok) throw new ApiError(status, fromJson(ErrorBody, text).error);
    const reply = fromJson(shape, text, parseQuickly);
    if (isForIt?.(reply) === false) {
      throw new Unreachable("the reply is to another request: check what stands before the server");
    }
    const code = Object.is(shape, Answer) && (reply as { code?: string }).code;
    if (code === "history_gone") throw new LacksHistory("pruned", reply);
    if (code === "not_here_yet") throw new LacksHistory(code, reply);
    return reply;
  } catch (cause) {
    if (!(cause instanceof Invalid)) throw cause;
    throw new Unreachable(`the reply (HTTP ${status}) is not Headwater's: check the URL`, {
      cause,
    });
  }
}

/** Notes a list's next cursor in `seen`. A list that comes back to one would never end. */
export function unlessCircular<Cursor>(seen: Set<unknown>, cursor: Cursor): Cursor {
  // A cursor can be long, so only its hash is kept.
  const mark = createHash("sha256").update(String(cursor)).digest("base64");
  if (seen.has(mark)) {
    throw new Unreachable("its list never ends, as it leads back to an earlier page");
  }
  seen.add(mark);
  return cursor;
}

export function ensureTime(deadline: number, what: string): void {
  if (performance.now() > deadline) throw new Unreachable(`time is up, and ${what}`);
}

/** A node that is cut off gives empty pages without end. */
export function leaveIfStuck(
  nodes: Nodes,
  cursor: string | null,
  page: { next: string; caught_up: boolean },
): void {
  if (page.next === cursor && !page.caught_up) nodes.moveOn();
}

export function pauseMs(failures: number): number {
  return Math.min(50 * 2 ** failures, 2000) * (0.5 + Math.random() / 2);
}

/** With jitter, so that a member's clients do not return together. */
export function advisedMs(retryAfterMs = 0): number {
  return retryAfterMs * (1 + Math.random() / 2);
}
