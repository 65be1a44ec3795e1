/** Ed25519 keys, with signatures checked by ZIP-215 as the members and the ledger check them. */

import { readFile, stat } from "node:fs/promises";

import { ed25519 } from "@noble/curves/ed25519.js";
import { hex } from "@scure/base";

import { ensure } from "./errors.js";
import { inDomain } from "./wire.js";

const KEY_FILE = /^\s*headwater-secret-key v1 ([0-9a-f]{64}) ([0-9a-f]{64})\s*$/;

export class SecretKey {
  /** The public key, in hex. */
  readonly public: string;
  readonly #seed: Uint8Array;

  constructor(seed: Uint8Array) {
    ensure(seed.length === 32, "Key", "a key's seed is 32 bytes");
    this.#seed = Uint8Array.from(seed);
    this.public = hex.encode(ed25519.getPublicKey(this.#seed));
  }

  static generate(): SecretKey {
    return new SecretKey(ed25519.utils.randomSecretKey());
  }

  /** Reads a file made by `headwater keygen`. Errors never quote it. */
  static async fromFile(path: string): Promise<SecretKey> {
    const isPrivate = process.platform === "win32" || ((await stat(path)).mode & 0o077) === 0;
    ensure(isPrivate, "Key", `others can read ${path}: run \`chmod 600\` on it`);
    const [, seed, publicKey] = KEY_FILE.exec(await readFile(path, "utf8")) ?? [];
    const key = seed === undefined ? undefined : new SecretKey(hex.decode(seed));
    const complaint = `${path} is damaged, or not a key file from \`headwater keygen\``;
    ensure(key !== undefined && key.public === publicKey, "Key", complaint);
    return key;
  }

  sign(domain: string, hash: string): string {
    return hex.encode(ed25519.sign(inDomain(domain, hex.decode(hash)), this.#seed));
  }
}

export function isSigned(domain: string, hash: string, key: string, signature: string): boolean {
  const message = inDomain(domain, hex.decode(hash));
  return ed25519.verify(hex.decode(signature), message, hex.decode(key), { zip215: true });
}

/** Anyone can sign for such a key. */
export function hasSmallOrder(key: string): boolean {
  try {
    return ed25519.Point.fromBytes(hex.decode(key), true).isSmallOrder();
  } catch {
    // Off the curve: nobody can sign for it.
    return false;
  }
}
