/** Merkle trees. Each level pairs its nodes from the left, and an odd last node moves up. */

import { hashOf, PAIR } from "./wire.js";

export const EMPTY = "00".repeat(32);

export const parent = (left: string, right: string): string => hashOf("node", PAIR, [left, right]);

export function rootOfLeaves(leaves: readonly string[]): string {
  if (leaves.length <= 1) return leaves[0] ?? EMPTY;
  const above = leaves.flatMap((left, i) => {
    const right = leaves[i + 1];
    return i % 2 === 1 ? [] : [right === undefined ? left : parent(left, right)];
  });
  return rootOfLeaves(above);
}

/** Undefined if the proof does not fit that place in a tree of `count` leaves. */
export function merkleRoot(
  leaf: string,
  index: number,
  count: number,
  proof: readonly string[],
): string | undefined {
  if (index >= count) return undefined;
  let node = leaf;
  const siblings = [...proof];
  for (; count > 1; index = Math.floor(index / 2), count = Math.ceil(count / 2)) {
    const isRight = index % 2 === 1;
    if (!isRight && index + 1 === count) continue;
    const sibling = siblings.shift();
    if (sibling === undefined) return undefined;
    node = isRight ? parent(sibling, node) : parent(node, sibling);
  }
  return siblings.length === 0 ? node : undefined;
}
