/** Keeps a call to a wallet service in one head, as its ids mean nothing in the next. */

import { z } from "zod";

import { type Call, call } from "./calls.js";
import { ApiError, HeadwaterError } from "./errors.js";
import type { Nodes } from "./nodes.js";

const PARTNER_WAIT_MS = 2000;

/** The caller's head, or else the first that a wallet names in this call. */
export class OneHead {
  readonly #nodes: Nodes;
  #head: string | undefined;
  #isCertain: boolean;

  constructor(nodes: Nodes, head: string | undefined) {
    this.#nodes = nodes;
    this.#head = head;
    this.#isCertain = head !== undefined;
  }

  async send<S extends z.ZodType>(reply: S, path: string[], options: Call): Promise<z.output<S>> {
    const request = () => call(this.#nodes, reply, path, { ...options, head: this.#head });
    try {
      return await request();
    } catch (error) {
      if (!(isConflict(error) && this.#head && this.#nodes.areSeveral)) throw error;
    }
    this.#nodes.moveOn();
    return request();
  }

  /** Takes in a report. Throws if its id is unpaid in one head, and may be paid in another. */
  async note(head: string | undefined, unpaidId: string | undefined, deadline?: number) {
    this.#head ??= head;
    if (this.#isCertain || !(unpaidId && this.#head && this.#nodes.areSeveral)) return;
    this.#nodes.moveOn();
    const options = { waitMs: PARTNER_WAIT_MS, head: this.#head, deadline };
    try {
      await call(this.#nodes, z.unknown(), ["payments", unpaidId], options);
    } catch (error) {
      if (!(error instanceof HeadwaterError)) throw error;
      if (isConflict(error)) {
        const message =
          `the wallets are in different heads, and one may have paid ${unpaidId}: ` +
          "give the client the order's `head`, or stop the wallet whose head has ended";
        throw new ApiError(error.status, { code: error.code, message });
      }
    }
    this.#isCertain = true;
  }
}

function isConflict(error: unknown): error is ApiError {
  return error instanceof ApiError && error.code === "conflict";
}
