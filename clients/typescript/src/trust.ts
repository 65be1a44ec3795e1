/** What a client knows of its head without asking the member, and so can check the member by. */

import { readFileSync } from "node:fs";

import { parseAddress } from "./address.js";
import { call } from "./calls.js";
import { Invalid, Unproven } from "./errors.js";
import type { Header } from "./header.js";
import type { Nodes } from "./nodes.js";
import {
  beginningOf,
  headId,
  includes,
  Manifest,
  manifestHash,
  parseManifest,
  speaksFor,
} from "./proofs.js";

export const OR_OWN = "ownMember: true if the member is your firm's own";

export interface TrustOptions {
  /** Your own copy, against which proofs are checked. By default, the file in HEADWATER_MANIFEST. */
  manifest?: Manifest;
  /** Once the head has ended, some proofs need the header that it settled on. */
  settled?: Header;
  /** The member's word is enough. */
  ownMember?: boolean;
}

/** A member could show a head of its own making, so it never chooses the manifest. */
export class Trust {
  readonly #nodes: Nodes;
  #manifest: Manifest | undefined;
  readonly settled: Header | undefined;
  isOwnMember: boolean;
  /** The start of the head's id, from the caller's own address. */
  namedHead: string | undefined;
  readonly #ofFeeds = new Map<string, Trust>();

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
  async manifest(deadline?: number): Promise<Manifest> {
    const named = this.namedHead;
    this.#manifest ??= named ? await this.#ofNamedHead(named, deadline) : asForCommands();
    return this.#manifest;
  }

  /** The address may be another's, so a head that it names counts only for its feed. */
  forFeedOf(address: string): Trust {
    const named = parseAddress(address).head;
    if (this.#manifest || this.namedHead || !named) return this;
    const trust = this.#ofFeeds.get(named) ?? new Trust(this.#nodes, { settled: this.settled });
    trust.namedHead = named;
    this.#ofFeeds.set(named, trust);
    return trust;
  }

  async #ofNamedHead(named: string, deadline?: number): Promise<Manifest> {
    // The file may know of an amendment, and the member's word for one is no good.
    try {
      const filed = asForCommands();
      if (headId(filed).startsWith(named)) return filed;
    } catch (error) {
      if (!(error instanceof Unproven)) throw error;
    }
    const shown = await call(this.#nodes, Manifest, ["manifest"], { deadline });
    if (shown.amends === undefined && manifestHash(shown).startsWith(named)) return shown;
    throw new Unproven("the member is not in the head that the address names");
  }

  /** Verifies under the known manifest, or a later one of its life with all its head keys. */
  async check<T>(verify: (manifest: Manifest) => T, deadline?: number): Promise<T> {
    const known = await this.manifest(deadline);
    const first = attempt(verify, known);
    if (!(first instanceof Invalid)) return first;
    if (!["OtherHead", "Holds"].includes(first.rule)) throw first;
    const shown = await call(this.#nodes, Manifest, ["manifest", "newest"], { deadline });
    const editions = [...(shown.earlier ?? []), shown];
    for (const [at, edition] of editions.entries()) {
      const later = { ...edition, earlier: editions.slice(0, at) };
      const isLater = at > (known.earlier?.length ?? 0) && includes(later, known);
      // A stay that a rollback has erased bears all its signatures too.
      if (at > (known.earlier?.length ?? 0) && beginningOf(later)) break;
      const verdict = isLater && speaksFor(later, known) ? attempt(verify, later) : first;
      if (!(verdict instanceof Invalid)) return verdict;
    }
    throw new Invalid(
      first.rule,
      `${first.message}. After a stay, or if a firm has left or replaced its keys, give the ` +
        "client the manifest that `headwater amend fetch` writes",
    );
  }
}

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
