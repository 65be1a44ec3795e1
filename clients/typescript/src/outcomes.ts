/** Proof of a final answer. A member can save a transfer and call it rejected, or the reverse. */

import { z } from "zod";

import { type Call, call } from "./calls.js";
import { ensure, Invalid, Unproven } from "./errors.js";
import { hasApplied, Header, headerHash } from "./header.js";
import { Hex32 } from "./json.js";
import { GRACE_MS, type Nodes } from "./nodes.js";
import { Certificate, verifyCertificate } from "./proofs.js";
import { Receipt, RECEIPT_BYTES, signedHeaders, verifyReceipt } from "./receipt.js";
import type { Answer } from "./replies.js";
import { Status } from "./status.js";
import { checkBody, type Transfer } from "./transfer.js";
import type { Trust } from "./trust.js";

const PAGE_ROUNDS = 100;
const CANCEL = "A cancellation that is saved would show that it is not paid";

const Round = z.object({
  header: Header,
  certificate: Certificate.nullable(),
  transfers: z.array(Hex32),
});
type Round = z.output<typeof Round>;
const History = z.object({ rounds: z.array(Round) });

/** Asks for it until its deadline. Each method throws unless it has shown what it is named for. */
export class Evidence {
  private readonly head: string;

  constructor(
    private readonly nodes: Nodes,
    private readonly trust: Trust,
    madeFor: string | undefined,
    private readonly deadline: number,
  ) {
    this.head = trust.headId();
    if (madeFor !== undefined && madeFor.toLowerCase() !== this.head) {
      throw new Unproven(`it was made for head ${madeFor}, and the manifest is of ${this.head}`);
    }
  }

  async prove(answer: Extract<Answer, { final: true }>, id: string, transfer?: Transfer) {
    if (answer.outcome === "saved") {
      const { snapshot } = await this.#saved(id);
      ensure(snapshot === answer.snapshot, "Proof", "its receipt is of another snapshot");
    } else if (transfer === undefined) {
      throw new Unproven("an id alone cannot show that: deliver the transfer");
    } else if (answer.spent_by !== undefined) {
      await this.#beaten(transfer, answer.spent_by);
    } else if (isWellFormed(transfer)) {
      await this.#neverSaved(transfer);
    }
  }

  async #saved(id: string) {
    const receipt = await this.#ask(Receipt, ["transfers", id, "receipt"], {
      mostBytes: RECEIPT_BYTES,
    });
    const snapshot = await this.trust.check(
      (manifest) => verifyReceipt(receipt, manifest, id, this.trust.settled),
      signedHeaders(receipt),
      this.deadline,
    );
    return { snapshot, body: receipt.transfer };
  }

  async #beaten({ id, body }: Transfer, rivalId: string): Promise<void> {
    const rival = (await this.#saved(rivalId)).body;
    const sharesInput = rival?.inputs.some((input) => body.inputs.includes(input)) ?? false;
    ensure(sharesInput && rivalId !== id, "Proof", `transfer ${rivalId} does not stand in its way`);
  }

  /** Reads the ids of every snapshot that could have saved it. */
  async #neverSaved({ id, body, head }: Transfer): Promise<void> {
    // Every head but its own can show that it has never saved it.
    if (head === undefined)
      throw new Unproven("another head may have saved it: name its own with `forHead`");
    const [status, settled] = [await this.#ask(Status, ["status"]), this.trust.finalHeader()];
    const [first, last] = [body.valid_from ?? 0n, body.valid_until ?? Infinity];
    if (settled === undefined && status.snapshot_height <= last) {
      const hasEnded = status.condition === "settled" || status.condition === "paid_out";
      const advice = hasEnded ? "Give the client the `settled` header" : CANCEL;
      throw new Unproven(`the transfer has not expired. ${advice}`);
    }
    const end = settled && headerHash(settled);
    let before: string | undefined;
    for (let after = (await this.#lastBelow(first, status)) - 1; ;) {
      for (const { header, certificate, transfers } of await this.#page(after, PAGE_ROUNDS)) {
        const follows =
          before === undefined
            ? header.number === 1n || header.ledger_height < first
            : header.previous === before;
        ensure(follows, "Links", `its history does not show all snapshots. ${CANCEL}`);
        const complaint = `those are not the transfers of snapshot ${header.number}`;
        ensure(hasApplied(header, transfers), "Proof", complaint);
        ensure(!transfers.includes(id), "Proof", `it is in snapshot ${header.number}`);
        [before, after] = [headerHash(header), Number(header.number)];
        if (before === end) return;
        const hasExpired = header.ledger_height > last;
        if (hasExpired && certificate && (await this.#certifies(certificate, before))) return;
      }
    }
  }

  /** The member's word for the last snapshot under that height, or else its oldest. */
  async #lastBelow(height: bigint, status: Status): Promise<number> {
    let [low, high] = [Math.max(status.history_from, 1), status.saved];
    while (low < high) {
      const middle = low + Math.ceil((high - low) / 2);
      const [{ header }] = await this.#page(middle - 1, 1);
      if (header.ledger_height < height) low = middle;
      else high = middle - 1;
    }
    return low;
  }

  async #page(after: number, limit: number): Promise<[Round, ...Round[]]> {
    if (performance.now() > this.deadline + GRACE_MS) {
      throw new Unproven(`there was no time to read its history. ${CANCEL}`);
    }
    const [first, ...rest] = (await this.#ask(History, ["history"], { query: { after, limit } }))
      .rounds;
    if (!first) throw new Unproven(`its history ends too early to show that. ${CANCEL}`);
    return [first, ...rest];
  }

  async #certifies(certificate: Certificate, hash: string): Promise<boolean> {
    const isIts = headerHash(certificate.header) === hash;
    ensure(isIts, "Links", "a certificate is of another snapshot");
    try {
      await this.trust.check(
        (manifest) => {
          verifyCertificate(certificate, manifest);
        },
        [certificate.header],
        this.deadline,
      );
      return true;
    } catch (error) {
      // The present members have signed a later one.
      if (error instanceof Invalid && error.rule === "FormerMembers") return false;
      throw error;
    }
  }

  #ask<S extends z.ZodType>(reply: S, path: string[], options?: Pick<Call, "query" | "mostBytes">) {
    return call(this.nodes, reply, path, { ...options, head: this.head, deadline: this.deadline });
  }
}

function isWellFormed({ body }: Transfer): boolean {
  try {
    checkBody(body);
    return true;
  } catch (error) {
    if (error instanceof Invalid) return false;
    throw error;
  }
}
