import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { describe, test } from "node:test";
import { inspect } from "node:util";

import * as hw from "headwater-client";
import * as format from "headwater-client/format";

const load = (name) => JSON.parse(readFileSync(`${process.env.HEADWATER_VECTORS}/${name}.json`));
const bytes = (hex) => Buffer.from(hex, "hex");
const parse = (schema, value) => format.fromJson(schema, JSON.stringify(value));
const manifestOf = ({ manifest }) => hw.parseManifest(JSON.stringify(manifest));

function each(title, cases, check) {
  describe(title, () => {
    for (const [place, one] of cases.entries()) test(one.name ?? `${place}`, () => check(one));
  });
}

function brokenRule(action) {
  try {
    action();
    return null;
  } catch (error) {
    if (error instanceof hw.Invalid) return error.rule;
    throw error;
  }
}

/** `Malformed(Version)` is Version, `Key(2)` is Key, and `Term { .. }` is Term. */
const expectedRule = ({ error }) => error && /^(?:Malformed\(|Certificate\()?(\w+)/.exec(error)[1];

const [addresses, transfers, signatures] = ["addresses", "transfers", "signatures"].map(load);
const [head, receipts] = ["head", "receipts"].map(load);
const [headV2, receiptsV1] = ["head_v2", "receipts_v1"].map(load);
const [accounts, headV3] = ["accounts", "head_v3"].map(load);
const keys = new Map(
  [...transfers.keys, ...accounts.keys].map(({ key, seed }) => [
    key,
    new hw.SecretKey(bytes(seed)),
  ]),
);
// A member finds these by looking at its entries, which a client cannot do offline.
const NEEDS_STATE = [
  "InputMissing",
  "Unbalanced",
  "Expired",
  "NotYetValid",
  "OtherBook",
  "NotAtFrom",
];
const WRONG_SIGNER = [
  "one input not witnessed",
  "signed by a stranger",
  ...accounts.invalid.filter((it) => it.error === "BadWitness").map((it) => it.name),
];

each("addresses", addresses.valid, ({ owner, account, text }) => {
  assert.equal(hw.addressOf(owner, account), text);
  assert.deepEqual(hw.parseAddress(text.toUpperCase()), { owner, account });
});

each("named addresses", addresses.valid, ({ owner, account, text, named, signpost }) => {
  assert.equal(hw.signpost(hw.subAccount(named, 7), addresses.head_id), signpost);
  const elsewhere = "07".repeat(32);
  assert.equal(hw.addressOf(owner, account, addresses.head_id), named);
  assert.equal(hw.addressIn(named, addresses.head_id), text);
  assert.equal(hw.addressIn(text, elsewhere), text);
  assert.throws(() => hw.addressIn(named, elsewhere), { rule: "OtherHead" });
  const body = parse(format.Body, transfers.valid[0].transfer.body);
  body.outputs[0].address = named;
  assert.throws(() => hw.Transfer.sign(body, ...keys.values()), { rule: "NamesHead" });
});

each("invalid addresses", addresses.invalid, ({ text, error }) => {
  assert.throws(() => hw.parseAddress(text), { rule: error });
});

each("transfers", [...transfers.valid, ...accounts.valid], (one) => {
  const signers = one.transfer.witnesses.map(({ key }) => keys.get(key));
  const transfer = hw.Transfer.sign(parse(format.Body, one.transfer.body), ...signers);
  transfer.check();
  assert.equal(transfer.id, one.id);
  assert.deepEqual(Buffer.from(transfer.toBytes()), bytes(one.bytes));
  assert.deepEqual(hw.Transfer.fromBytes(bytes(one.bytes)), transfer);
  const outputIds = transfer.body.outputs.map((_, index) => transfer.outputId(index));
  assert.deepEqual(outputIds, one.output_ids);
});

each("invalid transfers", [...transfers.invalid, ...accounts.invalid], (one) => {
  const [decode, rule] = [() => hw.Transfer.fromBytes(bytes(one.bytes)), expectedRule(one)];
  if (rule === "SmallOrderKey") return assert.throws(() => decode().check(), /anyone could sign/);
  if (one.name === "an operation") return assert.throws(decode, /for a head/);
  assert.equal(decode().id, one.id);
  const needsState = NEEDS_STATE.includes(rule) || WRONG_SIGNER.includes(one.name);
  const broken = brokenRule(() => decode().check());
  assert.equal(broken, needsState ? null : rule);
});

each("undecodable transfers", transfers.undecodable, (one) => {
  assert.throws(() => hw.Transfer.fromBytes(bytes(one.bytes)), { rule: "Undecodable" });
});

each("entry ids", load("entry_ids"), ({ tag, source, index, id }) => {
  assert.equal(format.entryId(tag, source, index), id);
});

each("signing", signatures.signed, ({ seed, claim }) => {
  const key = new hw.SecretKey(bytes(seed));
  assert.equal(key.sign(claim.domain, claim.hash), claim.signature);
  assert.equal(inspect(key, { breakLength: Infinity }), `SecretKey { public: '${claim.key}' }`);
});

each("ZIP-215", signatures.zip215, ({ claim, valid }) => {
  assert.equal(format.isSigned(claim.domain, claim.hash, claim.key, claim.signature), valid);
});

test("small-order keys", () => {
  assert.ok(signatures.small_order_keys.every(format.hasSmallOrder));
  assert.ok(![...keys.keys()].some(format.hasSmallOrder));
});

each("Merkle trees", load("merkle"), ({ leaves, proofs, root }) => {
  for (const [index, leaf] of leaves.entries()) {
    assert.equal(format.merkleRoot(leaf, index, leaves.length, proofs[index]), root);
  }
  assert.equal(format.merkleRoot(root, leaves.length, leaves.length, []), undefined);
});

each("manifests", head.manifests, (one) => {
  assert.equal(hw.headId(manifestOf(one)), one.head_id);
  const broken = brokenRule(() => hw.checkManifest(manifestOf(one)));
  assert.equal(broken, expectedRule(one));
});

each("headers", [...head.headers, ...headV2.headers, ...headV3.headers], ({ header, hash }) => {
  assert.equal(format.headerHash(parse(format.Header, header)), hash);
});

each(
  "certificates",
  [...head.certificates, ...headV2.certificates, ...headV3.certificates],
  (one) => {
    const certificate = parse(format.Certificate, one.certificate);
    const broken = brokenRule(() => hw.verifyCertificate(certificate, manifestOf(head)));
    assert.equal(broken, one.error);
  },
);

each("receipts", [...receipts.receipts, ...receiptsV1.receipts], (one) => {
  const [receipt, manifest] = [hw.parseReceipt(JSON.stringify(one.receipt)), manifestOf(receipts)];
  delete one.receipt.certificate.unpaid;
  assert.deepEqual(JSON.parse(hw.receiptToJson(receipt)), one.receipt);
  const settled = one.settled?.version ? hw.parseHeader(JSON.stringify(one.settled)) : one.settled;
  const verify = (id) => hw.verifyReceipt(receipt, manifest, id, settled ?? undefined);
  const broken = brokenRule(() => assert.equal(verify(receipt.id), one.snapshot));
  assert.equal(broken, expectedRule(one));
  assert.throws(() => verify("ff".repeat(32)), { rule: "OtherTransfer" });
});

each("receipts of version 3", headV3.receipts, (one) => {
  const receipt = hw.parseReceipt(JSON.stringify(one));
  assert.deepEqual(JSON.parse(hw.receiptToJson(receipt)), one);
  assert.equal(hw.verifyReceipt(receipt, manifestOf(headV3), receipt.id), 7);
});

each("sub-accounts", accounts.sub_accounts, ({ owner, account, number, text, named }) => {
  assert.deepEqual(hw.parseAddress(text), { owner, account, number });
  assert.equal(hw.subAccount(hw.addressOf(owner, account, accounts.head_id), number), named);
  assert.equal(hw.addressIn(named, accounts.head_id), text);
  assert.equal(hw.subAccount(text, 0), hw.addressOf(owner, account));
});

each("undecodable outputs", accounts.undecodable_entries, (one) => {
  const around = (entry) => bytes(`01${"00".repeat(4)}01000000${entry}${"00".repeat(20)}`);
  assert.equal(hw.Transfer.fromBytes(around(accounts.unspent[0].bytes)).body.outputs.length, 1);
  assert.throws(() => hw.Transfer.fromBytes(around(one.bytes)), { rule: "Undecodable" });
});

each("records", accounts.records, ({ address, record, key_entry, tip }) => {
  assert.equal(format.keyEntryId(accounts.head_id, address, record.rekeys), key_entry);
  assert.equal(format.tipId(accounts.head_id, address, record.last), tip);
});

each("proofs of records", headV3.account_proofs, ({ address, proof, error }) => {
  const under = (header) => () =>
    format.verifyAccountProof(
      parse(format.AccountProof, proof),
      parse(format.ShownHeader, header),
      address,
    );
  for (const header of [headV3.headers[0].header, headV3.header_proof.certificate.header]) {
    assert.equal(brokenRule(under(header)), error);
  }
  // Earlier versions have no records.
  assert.equal(brokenRule(under(headV2.headers[0].header)) === null, proof.record === null);
});

test("a proven record's book has one spelling", () => {
  const { address, proof } = headV3.account_proofs.find((it) => !it.error && it.proof.record?.book);
  const header = parse(format.ShownHeader, headV3.headers[0].header);
  const spelt = (book) =>
    format.verifyAccountProof({ ...proof, record: { ...proof.record, book } }, header, address);
  const { book } = proof.record;
  assert.equal(spelt(book.toUpperCase()).book, book);
  const { owner, account } = hw.parseAddress(book);
  const named = hw.addressOf(owner, account, "07".repeat(32));
  assert.throws(() => spelt(named), { rule: "BadAccountProof" });
});

test("a signed number above 2^53 is read and written exactly", () => {
  const largest = '"time_ms":18446744073709551615';
  const json = JSON.stringify(receipts.receipts[0].receipt).replace(/"time_ms":\d+/, largest);
  assert.equal(hw.parseReceipt(json).certificate.header.time_ms, 2n ** 64n - 1n);
  assert.ok(hw.receiptToJson(hw.parseReceipt(json)).includes(largest));
});

each("the entry that stands for a list has an address", load("lists").cases, (one) => {
  const { owner, number } = hw.parseAddress(one.unpaid.address);
  assert.deepEqual([owner, number], [one.hash, one.list.length]);
});

const stay = load("stay");

test("a manifest after a stay has its hash", () => {
  for (const [manifest, hash] of [
    [stay.manifest, stay.life],
    [stay.amended, stay.amended_hash],
  ]) {
    hw.checkManifest(manifestOf({ manifest }));
    assert.equal(hw.manifestHash(manifestOf({ manifest })), hash);
  }
});

each("a certificate that a stay has undone is invalid", stay.certificates, (one) => {
  const manifest = manifestOf({ manifest: stay.amended });
  const verify = () => hw.verifyCertificate(parse(format.Certificate, one.certificate), manifest);
  assert.equal(brokenRule(verify), one.error);
});

each("a receipt across a stay needs its manifest or the header before it", stay.receipts, (one) => {
  const manifest = manifestOf({ manifest: stay.manifest.earlier[one.edition] ?? stay.manifest });
  const receipt = hw.parseReceipt(JSON.stringify(one.receipt));
  const settled = one.settled ? hw.parseHeader(JSON.stringify(one.settled)) : undefined;
  const broken = brokenRule(() => hw.verifyReceipt(receipt, manifest, receipt.id, settled));
  assert.equal(broken === null, one.error === null);
});
