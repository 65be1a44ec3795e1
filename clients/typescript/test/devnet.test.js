import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";

import * as hw from "headwater-client";

import { startDevnet, whilePaused } from "./devnet.js";

const { members, stop } = await startDevnet("--block-ms", "500");
after(stop);
const clients = members.map(({ url, token }) => new hw.Client(url, token, { ownMember: true }));
const funds = await hw.SecretKey.fromFile(members[0].key_file);
const wallet = new hw.Wallet(clients[0], funds);
const newAddress = () => hw.addressOf(hw.SecretKey.generate().public);

async function save(transfer, client = clients[0]) {
  const delivery = await client.deliver(transfer);
  assert.equal(delivery.outcome, "saved");
  return delivery.snapshot;
}

test("status says whether the member needs fuel", async () => {
  assert.equal((await clients[0].status()).ledger.needs_fuel, false);
});

test("pay, follow and verify", async () => {
  const [address, reference] = [newAddress(), new TextEncoder().encode("invoice 7")];
  const feed = clients[1].follow(address, "now");
  const cursor = (await feed.next()).value.next;
  const transfer = await wallet.prepare({ amount: 250n, address, reference });
  assert.ok(transfer.body.valid_until > transfer.body.valid_from);
  const snapshot = await save(transfer);

  assert.equal(await save(hw.Transfer.fromBytes(transfer.toBytes()), clients[2]), snapshot);
  assert.equal((await clients[2].lookup(transfer.id)).snapshot, snapshot);
  assert.equal((await clients[2].balance(address)).amount, 250n);
  assert.equal((await clients[2].savedBalance(address)).amount, 250n);
  assert.equal((await clients[2].ownerBalance(hw.parseAddress(address).owner)).amount, 250n);
  const entry = (await clients[2].entries(address).next()).value;
  assert.deepEqual(entry, { id: transfer.outputId(0), amount: 250n });

  let payments = [];
  while (payments.length === 0) ({ payments } = (await feed.next()).value);
  const seen = payments.map((one) => [one.kind, one.amount, one.reference, one.from]);
  assert.deepEqual(seen, [["received", 250n, reference, [wallet.address]]]);
  assert.deepEqual((await clients[2].payments(address, cursor)).payments, payments);
  assert.deepEqual((await clients[2].payments(address, payments[0].cursor)).payments, []);

  const manifest = hw.parseManifest(readFileSync(members[0].manifest_file, "utf8"));
  assert.equal(hw.headId(await clients[1].manifest()), members[0].head);
  const receipt = hw.parseReceipt(hw.receiptToJson(await clients[1].receipt(transfer.id)));
  assert.equal(hw.verifyReceipt(receipt, manifest, transfer.id), snapshot);
  const shown = receipt.transfer.outputs.map((output) => output.amount);
  assert.deepEqual(shown, [250n]);
});

test("a named address is paid only in its head", async () => {
  const key = hw.SecretKey.generate().public;
  const foreign = { amount: 3n, address: hw.addressOf(key, null, "07".repeat(32)) };
  await assert.rejects(wallet.prepare(foreign), { rule: "OtherHead" });
  const address = hw.addressOf(key, null, members[0].head);
  const own = new hw.Wallet(clients[0], funds, { address: members[0].head_address });
  const transfer = await own.prepare({ amount: 3n, address });
  await save(transfer);
  assert.equal((await clients[1].balance(address)).amount, 3n);
  const [paid] = (await clients[1].receipt(transfer.id)).transfer.outputs;
  assert.deepEqual([paid.amount, paid.address], [3n, hw.addressOf(key)]);
});

test("a cancellation beats its payment", async () => {
  const payout = { amount: 5n, address: newAddress() };
  const payment = await wallet.prepare(payout);
  assert.notEqual((await wallet.prepare(payout)).id, payment.id);
  const cancellation = await wallet.cancellation(payment);
  await save(cancellation);
  const { outcome, code, spent_by } = await clients[1].deliver(payment);
  assert.deepEqual([outcome, code, spent_by], ["rejected", "input_spent", cancellation.id]);
});

test("two like payments with no change are never both saved", async () => {
  const emptied = new hw.Wallet(clients[0], hw.SecretKey.generate());
  await save(await wallet.prepare({ amount: 5n, address: emptied.address }));
  const rent = { amount: 5n, address: newAddress(), reference: new TextEncoder().encode("rent") };
  const [first, second] = [await emptied.prepare(rent), await emptied.prepare(rent)];
  await save(second);
  assert.equal((await clients[0].deliver(first)).outcome, "rejected");
});

test("a stall is undecided, and then pays once", async () => {
  const address = newAddress();
  const transfer = await wallet.prepare({ amount: 9n, address });
  await whilePaused(members[2], async () => {
    assert.equal((await clients[0].deliver(transfer, { timeoutMs: 2000 })).outcome, "undecided");
  });
  await save(transfer, clients[1]);
  assert.equal((await clients[0].balance(address)).amount, 9n);
});

test("an account key spends more entries than fit in a transfer", async () => {
  const [key, address] = [hw.SecretKey.generate(), newAddress()];
  const account = new hw.Wallet(clients[1], key, {
    address: hw.addressOf(funds.public, key.public),
  });
  await save(await wallet.prepare(...Array(150).fill({ amount: 1n, address: account.address })));
  await save(await account.prepare({ amount: 150n, address }));
  assert.equal((await clients[0].balance(address)).amount, 150n);
});

test("a withdrawal and a deposit can be followed", async () => {
  await save(await wallet.prepare({ amount: 3n, address: wallet.address, to_main_ledger: true }));
  const { payments } = await clients[0].payments(wallet.address, null);
  const find = (kind) => payments.find((payment) => payment.kind === kind);
  assert.equal(typeof (await clients[0].withdrawal(find("withdrawal").number)).paid, "boolean");
  assert.equal((await clients[0].deposit(find("deposit").id)).stage, "credited");
});

test("mistakes say what to do", async () => {
  const address = newAddress();
  for (const [mistake, advice] of [
    [{ amount: 2n ** 64n - 1n }, /pay less/],
    [{ amount: 2n ** 64n }, /add up to over/],
    [{ amount: 250 }, /bigint/],
    [{ amount: -1n }, /above 0/],
    [{ reference: "1234" }, /Uint8Array/],
    [{ toMainLedger: true }, /no field toMainLedger/],
    [{ address: address.slice(0, -1) }, /mistyped/],
  ]) {
    await assert.rejects(wallet.prepare({ amount: 1n, address, ...mistake }), advice);
  }
  await assert.rejects(new hw.Client(members[0].url, "wrong").status(), { code: "unauthorized" });
  await assert.rejects(hw.SecretKey.fromFile(members[0].token_file), /not a key file/);
});
