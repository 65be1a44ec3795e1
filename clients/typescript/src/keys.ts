/** Ed25519 keys, with signatures checked by ZIP-215 as the members and the ledger check them. */

import { createPrivateKey, createPublicKey, type KeyObject, sign } from "node:crypto";
import { readFile, stat } from "node:fs/promises";

import { ed25519, ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { hex } from "@scure/base";

import { ensure } from "./errors.js";
import { inDomain } from "./wire.js";

const KEY_FILE = /^\s*headwater-secret-key v1 ([0-9a-f]{64}) ([0-9a-f]{64})\s*$/;
const PKCS8_PREFIX = hex.decode("302e020100300506032b657004220420");
const SMALL_ORDER_YS = new Set(ED25519_TORSION_SUBGROUP.map(yOf));

export class SecretKey {
  /** The public key, in hex. */
  readonly public: string;
  readonly #key: KeyObject;

  constructor(seed: Uint8Array) {
    ensure(seed.length === 32, "Key", "a key's seed is 32 bytes");
    // Node's own signing is many times quicker than the library's.
    const key = Buffer.concat([PKCS8_PREFIX, seed]);
    this.#key = createPrivateKey({ key, format: "der", type: "pkcs8" });
    const info = createPublicKey(this.#key).export({ format: "der", type: "spki" });
    this.public = hex.encode(info.subarray(-32));
  }

  static generate(): SecretKey {
    return new SecretKey(ed25519.utils.randomSecretKey());
  }

  /** Reads a file made by `headwater keygen`. Errors never quote it. */
  static async fromFile(path: string): Promise<SecretKey> {
    const isPrivate = process.platform === "win32" || ((await stat(path)).mode & 0o037) === 0;
    ensure(isPrivate, "Key", `others can read ${path}: run \`chmod 600\` on it`);
    const [, seed, publicKey] = KEY_FILE.exec(await readFile(path, "utf8")) ?? [];
    const key = seed === undefined ? undefined : new SecretKey(hex.decode(seed));
    const complaint = `${path} is damaged, or not a key file from \`headwater keygen\``;
    ensure(key !== undefined && key.public === publicKey, "Key", complaint);
    return key;
  }

  sign(domain: string, hash: string): string {
    return hex.encode(sign(null, inDomain(domain, hex.decode(hash)), this.#key));
  }
}

export function isSigned(domain: string, hash: string, key: string, signature: string): boolean {
  const message = inDomain(domain, hex.decode(hash));
  return ed25519.verify(hex.decode(signature), message, hex.decode(key), { zip215: true });
}

/** Anyone can sign for such a key. */
export function hasSmallOrder(key: string): boolean {
  return SMALL_ORDER_YS.has(yOf(key));
}

function yOf(point: string): bigint {
  return ed25519.Point.Fp.create(bytesToNumberLE(hex.decode(point)) % 2n ** 255n);
}
