/** Keeps a call to a wallet service in one head, as its ids mean nothing in the next. */

import { z } from "zod";

import { call } from "./calls.js";
import { ApiError, HeadwaterError, Unreachable } from "./errors.js";
import type { Nodes } from "./nodes.js";

const PARTNER_WAIT_MS = 2000;
/** A wallet gives these before it looks at the head. */
const EARLY_CODES = ["unauthorized", "forbidden", "rate_limited", "busy"];

/** The caller's head, or else the first that a wallet names in this call. */
export class OneHead {
  readonly #nodes: Nodes;
  head: string | undefined;
  #isCertain: boolean;

  constructor(nodes: Nodes, head: string | undefined) {
    this.#nodes = nodes;
    this.head = head;
    this.#isCertain = head !== undefined || !nodes.areSeveral;
  }

  /** Throws if another of the wallets may have paid that id in another head. */
  async requireAllInIt(unpaidId: string, hasSettled: boolean, deadline?: number): Promise<void> {
    if (this.#isCertain || this.head === undefined) return;
    const advice = `one may have paid ${unpaidId}: give the client the order's \`head\``;
    let haveAllAnswered = true;
    for (const wallet of this.#nodes.each(PARTNER_WAIT_MS)) {
      try {
        await call(wallet, z.unknown(), ["payments", unpaidId], { head: this.head, deadline });
      } catch (cause) {
        if (!(cause instanceof HeadwaterError)) throw cause;
        if (cause instanceof ApiError && cause.head !== undefined) {
          const message = `the wallets are in different heads, and ${advice}`;
          throw new ApiError(cause.status, { code: cause.code, message });
        }
        const isSilent = !(cause instanceof ApiError) || EARLY_CODES.includes(cause.code);
        if (hasSettled && isSilent) {
          const message = `the head has settled, a wallet does not answer, and ${advice}`;
          throw new Unreachable(message, { cause });
        }
        haveAllAnswered &&= !isSilent;
      }
    }
    this.#isCertain = haveAllAnswered;
  }
}
