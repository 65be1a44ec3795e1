import { readFileSync } from "node:fs";
import { join } from "node:path";

import * as hw from "headwater-client";

import { ROOT } from "./shared.js";

export const lies = JSON.parse(readFileSync(join(ROOT, "vectors/lies.json"), "utf8"));

export const parsed = (parse, json) => (json ? parse(JSON.stringify(json)) : undefined);

export const trustOf = ({ manifest, settled }) => ({
  manifest: parsed(hw.parseManifest, lies.manifests[manifest]),
  settled: parsed(hw.parseHeader, settled),
});

export const transferOf = ({ submit }) =>
  hw.Transfer.fromBytes(Buffer.from(submit.bytes, "hex")).forHead(submit.head ?? undefined);

/** The status and the body with which a case's member replies. */
export function told({ replies }, target) {
  const reply = replies[target.split("?")[0]];
  if (!reply) return [404, { error: { code: "not_found", message: "" } }];
  return [200, reply.json ?? Buffer.from(reply.bytes, "hex")];
}
