/** What a client knows of its head without asking the member, and so can check the member by. */

import { readFileSync } from "node:fs";

import { call } from "./calls.js";
import { ensure, Invalid, Unproven } from "./errors.js";
import type { Header, ShownHeader } from "./header.js";
import type { Nodes } from "./nodes.js";
import {
  beginningOf,
  checkManifest,
  headId,
  Manifest,
  manifestHash,
  parseManifest,
  speaksFor,
} from "./proofs.js";

const MAX_EDITIONS = 256;
/** In JSON, with 16 members and 8 assets. */
const EDITION_BYTES = 16 << 10;
export const OR_OWN = "ownMember: true if the member is your firm's own";

export interface TrustOptions {
  /** Your own copy, against which proofs are checked. By default, the file in HEADWATER_MANIFEST. */
  manifest?: Manifest;
  /** Once the head has ended, some proofs need the header that it settled on. */
  settled?: Header;
  /** The member's word is enough. */
  ownMember?: boolean;
}

/**
 * A member could show a head of its own making, so it never chooses the manifest. Nor will the
 * 8 bytes in an address do: a manifest's author can make a second with the same.
 */
export class Trust {
  readonly #nodes: Nodes;
  #manifest: Manifest | undefined;
  readonly settled: Header | undefined;
  isOwnMember: boolean;
  #headId: string | undefined;

  constructor(nodes: Nodes, { manifest, settled, ownMember = false }: TrustOptions) {
    if (!["object", "undefined"].includes(typeof manifest) || typeof ownMember !== "boolean") {
      throw new TypeError("`manifest` is from parseManifest, and `ownMember` is true or false");
    }
    this.#nodes = nodes;
    this.#manifest = manifest;
    this.settled = settled;
    this.isOwnMember = ownMember;
  }

  ensureOwnMember(what: string): void {
    if (this.isOwnMember) return;
    throw new Unproven(
      `no proof comes with ${what}: use a wallet service, or give the client ${OR_OWN}`,
    );
  }

  /** Throws `Unproven` if the caller has not said which head it means. */
  manifest(): Manifest {
    return (this.#manifest ??= asForCommands());
  }

  headId(): string {
    return (this.#headId ??= headId(this.manifest()));
  }

  /** Undefined if that is left to the firm's own member. */
  meantHead(): string | undefined {
    return this.isOwnMember && !this.#manifest ? undefined : this.headId();
  }

  /** `settled`, unless that is another head's, or the head has gone on after a stay. */
  finalHeader(): Header | undefined {
    const [last, stays] = [this.settled, editionsOf(this.manifest()).map(beginningOf)];
    const isEnd =
      last?.head === this.headId() && stays.every((it) => !it || it.after.number < last.number);
    return isEnd ? last : undefined;
  }

  /**
   * Verifies under the known manifest, or a later one of its life with all its head keys.
   * `signed` are the headers whose certificates `verify` checks.
   */
  async check<T>(
    verify: (manifest: Manifest) => T,
    signed: ShownHeader[],
    deadline?: number,
  ): Promise<T> {
    const known = this.manifest();
    const first = attempt(verify, known);
    if (!(first instanceof Invalid)) return first;
    if (!["OtherHead", "Holds"].includes(first.rule)) throw first;
    const sending = { deadline, mostBytes: MAX_EDITIONS * EDITION_BYTES };
    const shown = await call(this.#nodes, Manifest, ["manifest", "newest"], sending);
    for (const later of namedEditions(known, shown, signed)) {
      const isSound =
        headId(later) === this.headId() &&
        speaksFor(later, known) &&
        !(attempt(checkManifest, later) instanceof Invalid);
      const verdict = isSound ? attempt(verify, later) : first;
      if (!(verdict instanceof Invalid)) return verdict;
    }
    throw new Invalid(
      first.rule,
      `${first.message}. After a stay, or if a firm has left or replaced its keys, give the ` +
        "client the manifest that `headwater amend fetch` writes",
    );
  }
}

/** Those that the headers name, and the next, whose members may hold them. None is checked. */
function namedEditions(known: Manifest, shown: Manifest, signed: ShownHeader[]): Manifest[] {
  const [own, listed] = [editionsOf(known), editionsOf(shown)];
  ensure(listed.length <= MAX_EDITIONS, "Earlier", `a head has at most ${MAX_EDITIONS} manifests`);
  const editions = [...own, ...listed.slice(own.length)];
  // A stay that a rollback has erased bears all its signatures too.
  const stay = editions.findIndex((it, at) => at >= own.length && beginningOf(it));
  if (stay >= 0) editions.length = stay;
  const hashes = editions.map((it, at) => editions[at + 1]?.amends?.previous ?? manifestHash(it));
  const named = signed.map((it) => hashes.indexOf(it.manifest ?? it.head));
  const isNamed = (at: number) =>
    at >= own.length && (named.includes(at) || named.includes(at - 1));
  return editions.flatMap((it, at) =>
    isNamed(at) ? [{ ...it, earlier: editions.slice(0, at) }] : [],
  );
}

const editionsOf = ({ earlier = [], ...last }: Manifest): Manifest[] => [...earlier, last];

function attempt<T>(verify: (manifest: Manifest) => T, manifest: Manifest): T | Invalid {
  try {
    return verify(manifest);
  } catch (error) {
    if (error instanceof Invalid) return error;
    throw error;
  }
}

function asForCommands(): Manifest {
  const path = process.env.HEADWATER_MANIFEST;
  if (!path) {
    throw new Unproven(
      "there is no manifest to check the member by: give the client `manifest`, set " +
        `HEADWATER_MANIFEST, or give it ${OR_OWN}`,
    );
  }
  try {
    return parseManifest(new TextDecoder().decode(readFileSync(path)));
  } catch (cause) {
    throw new Unproven(`HEADWATER_MANIFEST names no manifest's file: ${String(cause)}`, { cause });
  }
}
