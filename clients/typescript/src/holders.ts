/** Whether a wallet may hold a batch. A refusal speaks only for the try that gets it. */

import { ApiError, type HeadwaterError, NotConnected, Unreachable } from "./errors.js";

const IN_DOUBT =
  "the account does not cover the batch now, but a wallet may have taken an earlier try: " +
  "deposit and send it again, or cancel its ids";

export function isUncovered(error: unknown): boolean {
  return error instanceof ApiError && error.code === "insufficient_funds";
}

/** Of the tries of one call. */
export class Holders {
  isInDoubt = false;

  /** `request` gets the list for its misses. Its refusal stands only if no try is in doubt. */
  async noting<T>(request: (misses: HeadwaterError[]) => Promise<T>): Promise<T> {
    const misses: HeadwaterError[] = [];
    try {
      return await request(misses);
    } catch (cause) {
      // A try with no reply may still be on its way, so no later refusal ends the doubt.
      this.isInDoubt ||= misses.some(mayBeTaken);
      throw isUncovered(cause) && this.isInDoubt ? new Unreachable(IN_DOUBT, { cause }) : cause;
    }
  }
}

function mayBeTaken(miss: HeadwaterError): boolean {
  if (!(miss instanceof ApiError)) return !(miss instanceof NotConnected);
  return miss.status >= 500 && !["not_ready", "busy"].includes(miss.code);
}
