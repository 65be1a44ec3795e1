// Certificates and receipts of an amended head, against the vectors.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import * as hw from "headwater-client";

const vectors = JSON.parse(
  readFileSync(`${process.env.HEADWATER_VECTORS}/amendments.json`, "utf8"),
);
const manifest = hw.parseManifest(JSON.stringify(vectors.manifest));

test("an amended manifest keeps the head's id, and needs those before it", () => {
  assert.deepEqual(
    [hw.manifestHash(manifest), hw.headId(manifest)],
    [vectors.hash, vectors.head_id],
  );
  hw.checkManifest(manifest);
  assert.throws(() => hw.checkManifest({ ...manifest, earlier: [] }), { rule: "Earlier" });
});

test("whole headers of every step have the hash that was signed", () => {
  const { receipt: shown } = vectors.receipts[0];
  for (const { header, signatures } of vectors.certificates) {
    const receipt = hw.parseReceipt(
      JSON.stringify({ ...shown, certificate: { header, signatures } }),
    );
    const settled = hw.parseHeader(JSON.stringify(header));
    const its = header.edition ? manifest : manifest.earlier[0];
    assert.equal(hw.verifyReceipt(receipt, its, receipt.id, settled), 7);
  }
});

test("a certificate of former members counts only under the manifest of its time", () => {
  const former = vectors.certificates.filter(({ header }) => !header.edition);
  assert.notEqual(former.length, 0);
  for (const given of former) {
    const certificate = {
      ...given,
      header: hw.parseHeader(JSON.stringify(given.header)),
      unpaid: given.unpaid.map((it) => ({ ...it, amount: BigInt(it.amount) })),
    };
    hw.verifyCertificate(certificate, manifest.earlier[0]);
    assert.throws(() => hw.verifyCertificate(certificate, manifest), { rule: "FormerMembers" });
  }
});

test("receipts have the vectors' verdicts", () => {
  for (const { name, error, ...given } of vectors.receipts) {
    const receipt = hw.parseReceipt(JSON.stringify(given.receipt));
    const verify = () => hw.verifyReceipt(receipt, manifest, receipt.id);
    if (error === null) assert.equal(verify(), 7, name);
    else assert.throws(verify, { rule: error }, name);
  }
});
