/** What can go wrong. None of these ever means that a submitted transfer failed. */

import type { Problem } from "./replies.js";

export class HeadwaterError extends Error {
  override name = this.constructor.name;
  /** Whether the same request may work later. */
  isTransient = false;
  /** For a call that opens sub-accounts: how many of them, from the first, are open. */
  done = 0;
}

/** A value breaks a rule of the format. `rule` is its name in the test vectors. */
export class Invalid extends HeadwaterError {
  constructor(
    readonly rule: string,
    message: string,
  ) {
    super(message);
  }
}

/** The address cannot cover a payment. Nothing was signed. */
export class TooLittle extends HeadwaterError {
  constructor(
    address: string,
    readonly has: bigint,
    readonly needs: bigint,
  ) {
    super(`${address} has ${has}, and needs ${needs}: deposit more, or pay less`);
  }
}

/** The member has not proven what it says. That may be true all the same. */
export class Unproven extends HeadwaterError {}

/** No usable reply came. The request may still have been carried out. */
export class Unreachable extends HeadwaterError {
  override isTransient = true;
}

/** No connection was made, so this try was not carried out. An earlier one may have been. */
export class NotConnected extends Unreachable {
  override name = "Unreachable";
}

/** The server's error reply. `code` is stable, and `problem` is the whole reply. */
export class ApiError extends HeadwaterError {
  readonly code: string;
  readonly waitingFor: number[];
  readonly historyFrom: number | undefined;
  readonly historyFromMs: number | undefined;
  readonly answer: Problem["answer"];
  readonly index: number | undefined;
  readonly short: NonNullable<Problem["short"]>;
  /** The server's own, if the request named another. */
  readonly head: string | undefined;
  /** For a feed that cannot go on from the cursor given: one that it can go on from. */
  readonly resumeFrom: string | undefined;

  constructor(
    readonly status: number,
    readonly problem: Problem,
  ) {
    super(`${problem.code}: ${problem.message}`);
    this.isTransient = [408, 429, 502, 503].includes(status);
    this.code = problem.code;
    this.waitingFor = problem.waiting_for ?? [];
    this.historyFrom = problem.history_from;
    this.historyFromMs = problem.history_from_ms;
    this.answer = problem.answer;
    this.index = problem.index;
    this.short = problem.short ?? [];
    this.head = problem.head;
    this.resumeFrom = problem.resume_from;
  }
}

export function ensure(condition: boolean, rule: string, message: string): asserts condition {
  if (!condition) throw new Invalid(rule, message);
}
