/** What can go wrong. None of these ever means that a submitted transfer failed. */

export class HeadwaterError extends Error {
  override name = this.constructor.name;
  /** Whether the same request may work later. */
  readonly isTransient: boolean = false;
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

/** Too few of the listed entries are shown to be the address's. Nobody was paid. */
export class Unproven extends HeadwaterError {
  constructor(address: string) {
    super(
      `the member has not shown that the entries it lists are at ${address}: its history or ` +
        "its main ledger is away, it is older than release 0.9.0, or it lies. " +
        "Use another, or ownMember: true if it is your own",
    );
  }
}

/** No usable reply came. The request may still have been carried out. */
export class Unreachable extends HeadwaterError {
  override readonly isTransient = true;
}

/** No connection was made, so this try was not carried out. An earlier one may have been. */
export class NotConnected extends Unreachable {
  override name = "Unreachable";
}

/** The member's error reply. `code` is stable. */
export class ApiError extends HeadwaterError {
  override readonly isTransient: boolean;
  readonly code: string;
  readonly waitingFor: number[];
  readonly historyFrom: number | undefined;
  /** The server's own, if the request named another. */
  readonly head: string | undefined;
  /** For a feed that cannot go on from the cursor given: one that it can go on from. */
  readonly resumeFrom: string | undefined;

  constructor(
    readonly status: number,
    problem: {
      code: string;
      message: string;
      waiting_for?: number[];
      history_from?: number;
      head?: string;
      resume_from?: string;
    },
  ) {
    super(`${problem.code}: ${problem.message}`);
    this.isTransient = [408, 429, 502, 503].includes(status);
    this.code = problem.code;
    this.waitingFor = problem.waiting_for ?? [];
    this.historyFrom = problem.history_from;
    this.head = problem.head;
    this.resumeFrom = problem.resume_from;
  }
}

export function ensure(condition: boolean, rule: string, message: string): asserts condition {
  if (!condition) throw new Invalid(rule, message);
}
