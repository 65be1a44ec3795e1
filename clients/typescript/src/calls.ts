/** One request and its reply, to a member or to a wallet service. */

import type { z } from "zod";

import { ApiError, Invalid, Unreachable } from "./errors.js";
import { fromJson } from "./json.js";
import type { Nodes, Sending } from "./nodes.js";
import { ErrorBody } from "./replies.js";

export interface Call extends Sending {
  query?: Record<string, string | number | null>;
}

export async function call<S extends z.ZodType>(
  nodes: Nodes,
  reply: S,
  path: (string | number)[],
  options: Call = {},
): Promise<z.output<S>> {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries({
    ...options.query,
    wait_ms: options.waitMs ?? null,
  })) {
    if (value !== null) query.set(name, String(value));
  }
  const target = `/v1/${path.map(encodeURIComponent).join("/")}?${query.toString()}`;
  const { ok, status, text } = await nodes.request(target, options);
  try {
    if (ok) return fromJson(reply, text);
    throw new ApiError(status, fromJson(ErrorBody, text).error);
  } catch (cause) {
    if (!(cause instanceof Invalid)) throw cause;
    throw new Unreachable(`the reply (HTTP ${status}) is not Headwater's: check the URL`, {
      cause,
    });
  }
}

export function pauseMs(failures: number): number {
  return Math.min(50 * 2 ** failures, 2000) * (0.5 + Math.random() / 2);
}

/** With jitter, so that a member's clients do not return together. */
export function advisedMs(retryAfterMs = 0): number {
  return retryAfterMs * (1 + Math.random() / 2);
}
