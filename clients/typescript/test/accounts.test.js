import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";

import * as hw from "headwater-client";

import { startDevnet } from "./devnet.js";

const { members, stop } = await startDevnet("--block-ms", "500");
after(stop);
const owner = await hw.SecretKey.fromFile(members[0].key_file);
const manifest = hw.parseManifest(readFileSync(members[0].manifest_file, "utf8"));
const client = new hw.Client(members[1].url, members[1].token, { manifest });
const own = new hw.Client(members[1].url, members[1].token, { ownMember: true });
const head = hw.headId(manifest);
const payee = hw.addressOf(hw.SecretKey.generate().public);

function newDesk() {
  const key = hw.SecretKey.generate();
  return { key, address: hw.addressOf(owner.public, key.public, head) };
}

async function save(transfer) {
  const delivery = await client.deliver(transfer);
  assert.equal(delivery.outcome, "saved");
  return delivery.snapshot;
}

async function fund(amount, address) {
  const payment = await new hw.Wallet(client, owner).prepare({ amount, address });
  await save(payment);
  return payment.outputId(0);
}

async function recordOf(address) {
  const text = hw.accountReceiptToJson(await client.account(address));
  return hw.verifyAccount(hw.parseAccountReceipt(text), manifest, address).record;
}

async function all(items) {
  const found = [];
  for await (const item of items) found.push(item);
  return found;
}

test("an earlier head's address is paid once it has moved", async () => {
  const earlier = "07".repeat(32);
  const old = hw.subAccount(hw.addressOf(owner.public, newDesk().key.public, earlier), 7);
  await assert.rejects(fund(3n, old), { rule: "OtherHead" });
  const body = hw.rekeyBody({ account: hw.signpost(old, earlier), key: null }, head, 0);
  await save(hw.Transfer.sign(body, owner));
  await fund(3n, old);
  assert.equal((await client.balance(hw.addressIn(old, earlier))).amount, 3n);
});

test("after a Rekey only the new key pays", async () => {
  const [{ key, address }, next] = [newDesk(), hw.SecretKey.generate()];
  const rentBy = (by) =>
    new hw.Wallet(client, by, { address }).prepare({ amount: 5n, address: payee });
  await fund(50n, address);
  const initial = { key: key.public, rekeys: 0, book: null, last: hw.NO_LINK };
  assert.deepEqual(await recordOf(address), initial);
  const late = await rentBy(key);
  await assert.rejects(rentBy(next), { rule: "Key" });

  const body = hw.rekeyBody({ account: address, key: next.public }, head, 0);
  const rekey = hw.Transfer.fromBytes(hw.Transfer.sign(body, owner).toBytes());
  assert.deepEqual(rekey.body, body);
  const snapshot = await save(rekey);
  assert.equal(hw.verifyReceipt(await client.receipt(rekey.id), manifest, rekey.id), snapshot);
  assert.deepEqual(await recordOf(address), { ...initial, key: next.public, rekeys: 1 });
  assert.equal((await client.submit(late)).code, "bad_witness");
  await save(await rentBy(next));

  const honest = await client.account(address);
  for (const [lie, rule] of [
    [{ account: { ...honest.account, record: null } }, "BadAccountProof"],
    [{ holds: [] }, "NeedsSettlement"],
  ]) {
    assert.throws(() => hw.verifyAccount({ ...honest, ...lie }, manifest, address), { rule });
  }
});

test("a book is read and checked up to its record", async () => {
  const { key, address: book } = newDesk();
  const link = { book, from: hw.subAccount(book, 7), note: new TextEncoder().encode("rent") };
  const output = { amount: 9n, address: payee, reference: new Uint8Array(), to_main_ledger: false };
  const inputs = [await fund(9n, link.from)];
  const paying = hw.Transfer.sign(hw.linkBody(link, head, hw.NO_LINK, inputs, [output]), key);
  const empty = hw.Transfer.sign(hw.linkBody(link, head, paying.id), key);
  const snapshots = [await save(paying), await save(empty)];
  const links = await all(client.links(book));
  const bodies = links.map((it) => it.body);
  assert.deepEqual(
    [bodies, links.map((it) => it.snapshot)],
    [[paying.body, empty.body], snapshots],
  );
  assert.equal(hw.checkLinks(head, book, bodies), (await recordOf(book)).last);
  assert.deepEqual(await all(client.links(book, { after: paying.id })), links.slice(1));
  const receipt = hw.parseReceipt(hw.receiptToJson(await client.receipt(paying.id)));
  assert.equal(hw.verifyReceipt(receipt, manifest, paying.id), snapshots[0]);
  assert.throws(() => hw.checkLinks(head, book, bodies.slice(1)), { rule: "Book" });
  await assert.rejects(all(client.links(book, { after: "01".repeat(32) })), { code: "not_found" });
  const rival = hw.Transfer.sign({ ...empty.body, valid_until: 2n ** 20n }, key);
  assert.equal((await client.submit(rival)).spent_by, empty.id);
});

test("sub-accounts show only when asked for", async () => {
  const { key, address } = newDesk();
  const customer = hw.subAccount(address, 2 ** 32 - 1);
  const balance = async (...which) => (await client.balance(...which)).amount;
  const moved = ({ payments }) =>
    payments.map((it) => [hw.parseAddress(it.address).number, it.amount]);
  await fund(1n, address);
  await fund(20n, customer);
  assert.deepEqual([await balance(address), await balance(customer)], [1n, 20n]);
  assert.equal(await balance(address, { subAccounts: true }), 21n);
  assert.deepEqual(moved(await own.payments(address, null)), [[undefined, 1n]]);
  const { value: page } = await own.follow(address, null, { subAccounts: true }).next();
  assert.deepEqual(moved(page), [
    [undefined, 1n],
    [2 ** 32 - 1, 20n],
  ]);
  const wallet = new hw.Wallet(client, key, { address: customer });
  await save(await wallet.prepare({ amount: 5n, address: payee }));
  assert.equal(await balance(customer), 15n);
  const withdrawal = wallet.prepare({ amount: 5n, address: customer, to_main_ledger: true });
  await assert.rejects(withdrawal, { rule: "WithdrawalToSubAccount" });
  for (const number of [-1, 2 ** 32, 1.5, "1"]) {
    assert.throws(() => hw.subAccount(address, number), { rule: "Number" });
  }
});
