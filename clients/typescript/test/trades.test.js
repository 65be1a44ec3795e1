// Assets and offers, against the vectors and real members.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import * as hw from "headwater-client";

import { startDevnet } from "./devnet.js";

const vectors = JSON.parse(readFileSync(`${process.env.HEADWATER_VECTORS}/trades.json`, "utf8"));

function brokenRule(check) {
  try {
    check();
    return null;
  } catch (error) {
    return error.rule;
  }
}

test("offers have the vectors' ids and flaws", () => {
  for (const { name, bytes, id, error } of [...vectors.valid, ...vectors.invalid]) {
    const transfer = hw.Transfer.fromBytes(Buffer.from(bytes, "hex"));
    assert.equal(transfer.id, id, name);
    assert.equal(
      brokenRule(() => transfer.check()),
      error === "Malformed(Offer)" ? "Offer" : null,
      name,
    );
  }
});

test("manifests with assets have the vectors' ids", () => {
  for (const { name, head_id, error, ...given } of vectors.manifests) {
    const manifest = hw.parseManifest(JSON.stringify(given.manifest));
    assert.equal(hw.headId(manifest), head_id, name);
    assert.equal(
      brokenRule(() => hw.checkManifest(manifest)),
      error && error.split("(")[0],
      name,
    );
  }
});

test("an amount that could be read in two ways is refused", () => {
  for (const { unit, text, amount, shown } of vectors.amounts) {
    if (amount === null) assert.throws(() => hw.parseAmount(text, unit), { rule: "Amount" });
    else
      assert.deepEqual(
        [hw.parseAmount(text, unit), hw.showAmount(BigInt(amount), unit)],
        [BigInt(amount), shown],
      );
  }
});

test("part of a reservation in euros is captured, and the rest returns", async (context) => {
  const { members, stop } = await startDevnet("--block-ms", "500", "--asset", "EUR:2");
  context.after(stop);
  const client = new hw.Client(members[1].url, members[1].token, { ownMember: true });
  const manifest = hw.parseManifest(readFileSync(members[0].manifest_file, "utf8"));
  const { asset } = hw.unitOf(manifest, "EUR");
  const [guestKey, hotelKey] = [hw.SecretKey.generate(), hw.SecretKey.generate()];
  const [guest, hotel] = [guestKey, hotelKey].map((key) => hw.addressOf(key.public));
  const euros = (amount, address) => ({
    amount,
    asset,
    address,
    reference: new Uint8Array(),
    to_main_ledger: false,
  });
  const save = async (transfer) => {
    assert.equal((await client.deliver(transfer)).outcome, "saved");
    return transfer;
  };
  const link = (key, from, inputs, outputs, takes) => {
    const body = hw.linkBody(
      { book: from, from, takes },
      hw.headId(manifest),
      hw.NO_LINK,
      inputs,
      outputs,
    );
    return save(hw.Transfer.sign({ ...body, valid_until: 9999n }, key));
  };

  const funds = new hw.Wallet(client, await hw.SecretKey.fromFile(members[0].key_file), { asset });
  await assert.rejects(funds.prepare({ amount: 1n, address: guest }), { rule: "Asset" });
  const paid = await save(await funds.prepare(euros(5000n, guest)));
  const offer = { taker: hotel, price: null, until: 9999n };
  const made = await link(guestKey, guest, [paid.outputId(0)], [{ ...euros(5000n, guest), offer }]);
  hw.verifyReceipt(await client.receipt(made.id), manifest, made.id);
  const { value: found } = await client.offers(hotel).next();
  assert.deepEqual([hw.showAmount(found.amount, found), found.offer], ["50.00 EUR", offer]);
  await link(hotelKey, hotel, [found.entry], [euros(4200n, hotel), euros(800n, guest)], found);

  const { payments } = await client.payments(guest, null, { asset: "all", offers: true });
  assert.deepEqual(
    payments.map(({ kind }) => kind),
    ["received", "spent", "offered", "offer_ended", "returned"],
  );
  assert.equal((await client.balance(hotel, { asset })).amount, 4200n);
  assert.equal((await client.balance(hotel)).amount, 0n);
  assert.deepEqual((await client.payments(hotel, null)).payments, []);
});
