/** Which wallets may hold a whole batch. A refusal speaks only for the wallet that gives it. */

import { ApiError, type HeadwaterError, NotConnected, Unreachable } from "./errors.js";

const IN_DOUBT =
  "the account does not cover the batch now, but a wallet may have taken an earlier try: " +
  "deposit and send it again, or cancel its ids";

export function isUncovered(error: unknown): boolean {
  return error instanceof ApiError && error.code === "insufficient_funds";
}

/** Of the tries of one call. */
export class Holders {
  readonly #urls = new Set<string | undefined>();
  readonly #areSeveral: boolean;

  constructor(areSeveral: boolean) {
    this.#areSeveral = areSeveral;
  }

  /** `request` gets the list for its misses. Its refusal stands only if no holder is left. */
  async noting<T>(request: (misses: HeadwaterError[]) => Promise<T>): Promise<T> {
    const misses: HeadwaterError[] = [];
    try {
      return await request(misses);
    } catch (cause) {
      for (const miss of misses) {
        if (mayBeTaken(miss)) this.#urls.add(miss.url);
        // A single URL may lead to either wallet of a pair.
        else if (isUncovered(miss) && this.#areSeveral) this.#urls.delete(miss.url);
      }
      throw isUncovered(cause) && this.#urls.size > 0
        ? new Unreachable(IN_DOUBT, { cause })
        : cause;
    }
  }
}

function mayBeTaken(miss: HeadwaterError): boolean {
  if (!(miss instanceof ApiError)) return !(miss instanceof NotConnected);
  return miss.status >= 500 && !["not_ready", "busy"].includes(miss.code);
}
