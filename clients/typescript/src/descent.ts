/** Proof that a header is an ancestor of one that later members signed. */

import { z } from "zod";

import { ensure } from "./errors.js";
import { chainedHash, headerHash, landmarksHash, ShownHeader, withLandmarks } from "./header.js";
import { HeaderSignature, Hex32 } from "./json.js";
import { type Manifest, manifestsOf, verifySigned } from "./proofs.js";

/** Landmarks of one level are this many times as far apart as those of the level below. */
const SPACING = 16n;
const ASTRAY = "its later certificate does not descend from its own";

export const SignedHeader = z.object({ header: ShownHeader, signatures: z.array(HeaderSignature) });

export const Descent = z.object({
  certificate: SignedHeader,
  ancestors: z.array(z.object({ previous: Hex32, landmarks: z.array(Hex32), rest: Hex32 })),
});

/** Throws `Invalid` unless it leads to `header`. Returns the manifest of its signers. */
export function verifyDescent(
  { certificate, ancestors }: z.output<typeof Descent>,
  manifest: Manifest,
  header: ShownHeader,
): Manifest {
  const later = certificate.header;
  verifySigned(later, certificate.signatures, manifest);
  let [number, hash] = [later.number, headerHash(later)];
  for (const { previous, landmarks, rest } of ancestors) {
    const summary = withLandmarks(rest, landmarksHash(landmarks));
    const isNext = chainedHash(later.head, number, previous, summary) === hash;
    ensure(isNext && number > header.number, "Links", ASTRAY);
    const before = number - 1n;
    for (const [level, named] of [previous, ...landmarks].entries()) {
      const itsNumber = before - (before % SPACING ** BigInt(level));
      if (itsNumber >= header.number) [number, hash] = [itsNumber, named];
    }
  }
  ensure(number === header.number && hash === headerHash(header), "Links", ASTRAY);
  return manifestsOf(later, manifest)[0];
}
