/** One call's many orders: which to send next, and what is known of each. */

import { ApiError, ensure, type HeadwaterError, Invalid } from "./errors.js";
import { type Order, type Refused, type Report, textOf } from "./orders.js";

// A request has as many orders as went before it, within these. Each costs the wait for a round.
const LEAST_ORDERS = 1000;
const MOST_ORDERS = 8000;
const PASSING_CODES = ["busy", "not_ready", "rate_limited"];

/** `place` is the order's in the caller's list. */
export interface Row {
  readonly place: number;
  readonly id: string;
  readonly text: string;
  result?: Report | Refused;
  isSent?: boolean;
  hasEnded?: boolean;
}

export function rowsOf(orders: readonly Order[]): Row[] {
  const firsts = new Map<string, number>();
  return orders.map((order, place) => {
    const first = firsts.get(order.id) ?? place;
    const complaint = `orders ${first} and ${place} have the same id, so none was sent`;
    ensure(first === place, "RepeatedId", complaint);
    firsts.set(order.id, place);
    try {
      return { place, id: order.id, text: textOf(order) };
    } catch (error) {
      if (!(error instanceof Invalid)) throw error;
      throw new Invalid(error.rule, `none was sent, as in order ${place} ${error.message}`);
    }
  });
}

export function openBatches(rows: Row[], whole: boolean): Row[][] {
  const left = rows.filter((row) => whole || !row.hasEnded);
  const batches = [];
  for (let at = 0; at < left.length;) {
    const size = whole ? left.length : Math.min(Math.max(at, LEAST_ORDERS), MOST_ORDERS);
    batches.push(left.slice(at, at + size));
    at += size;
  }
  return batches;
}

export function requestFor(batch: Row[], whole: boolean): Uint8Array<ArrayBuffer> {
  for (const row of batch) row.isSent = true;
  const orders = batch.map((row) => row.text).join();
  return new TextEncoder().encode(`{"payments":[${orders}],"whole":${whole}}`);
}

export function note(row: Row, result: Report | Refused): void {
  const isPassing = "error" in result && PASSING_CODES.includes(result.error.code);
  row.hasEnded ||= "error" in result ? !isPassing : result.final;
  // That the wallet has the order says more than that it is busy.
  if (!(isPassing && row.result && "status" in row.result)) row.result = result;
}

/**
 * Gives the error to the row that it blames, and returns the others as batches.
 * They are halved, so that many bad rows do not have the rest sent once for each.
 */
export function setAside(batch: Row[], error: unknown): Row[][] {
  if (!(error instanceof ApiError) || error.isTransient) throw error;
  const row = batch[error.problem.index ?? -1];
  if (row === undefined) throw error;
  // A place in one request means nothing to a caller whose orders took several.
  const message = error.problem.message.replace(/payments\[\d+\]/, `payments[${row.place}]`);
  note(row, { id: row.id, error: { ...error.problem, index: row.place, message } });
  const rest = batch.filter((it) => it !== row);
  return [rest.splice(0, rest.length >> 1), rest].filter((half) => half.length > 0);
}

/** `cause` is what stopped the call, unless its time did. */
export function resultOf({ id, result, isSent }: Row, cause?: HeadwaterError): Report | Refused {
  const [code, what] = isSent
    ? ["no_answer", "it may be paid"]
    : ["not_sent", "this call did not send it"];
  const message = `${what}, so send the same order again: ${cause?.message ?? "time is up"}`;
  return result ?? { id, status: "unknown", final: false, code, message };
}
