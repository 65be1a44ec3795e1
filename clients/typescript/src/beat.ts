/** A beat is one signature for a member's seal, header and hold. Each part verifies by itself. */

import * as P from "micro-packed";

import { isSigned } from "./keys.js";
import { HASH, hashOf } from "./wire.js";

const [SIGNATURE_DIGITS, HASH_DIGITS] = [128, 64];

const split = (text: string, at: number): [string, string] => [text.slice(0, at), text.slice(at)];

export function signsHeader(
  signed: string,
  key: string,
  head: string,
  header: string,
  inBeat: boolean,
): boolean {
  const [signature, rest] = split(signed, SIGNATURE_DIGITS);
  if (rest === "") return !inBeat && isSigned("headwater/header", header, key, signature);
  const digest = hashOf("beat", P.array(3, HASH), [head, header, rest]);
  return inBeat && isSigned("headwater/beat", digest, key, signature);
}

export function signsHold(signed: string, key: string, head: string, hold: string): boolean {
  const [signature, beside] = split(signed, SIGNATURE_DIGITS);
  if (beside === "") return isSigned("headwater/hold", hold, key, signature);
  const [header, seal] = split(beside, HASH_DIGITS);
  const rest = hashOf("beat-rest", P.array(2, HASH), [seal, hold]);
  return signsHeader(signature + rest, key, head, header, true);
}
