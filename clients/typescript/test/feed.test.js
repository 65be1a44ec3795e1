// A feed at another firm's member: all that is true is given, and nothing else.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";

import * as hw from "headwater-client";

import { startDevnet } from "./devnet.js";
import { cases, feedOf, serve } from "./shared.js";

delete process.env.HEADWATER_MANIFEST;
const { members, stop } = await startDevnet("--block-ms", "500", "--asset", "EUR:2");
after(stop);
const { url, token, manifest_file } = members[1];
const manifest = hw.parseManifest(readFileSync(manifest_file, "utf8"));
const funds = await hw.SecretKey.fromFile(members[0].key_file);
const [head, address] = [hw.headId(manifest), hw.addressOf(funds.public)];
const own = new hw.Client(url, token, { ownMember: true });
const wary = (at = url) => new hw.Client(at, token, { manifest });
const [HONEST, FORGED] = [Buffer.from("invoice 7"), Buffer.from("invoice 8")];

async function save(transfer) {
  assert.equal((await own.deliver(transfer)).outcome, "saved");
  return transfer;
}

class Party {
  key = hw.SecretKey.generate();
  address = hw.addressOf(this.key.public);
  last = hw.NO_LINK;

  out(amount, { sub = 0, ...more } = {}) {
    const to = hw.subAccount(this.address, sub);
    return { amount, address: to, reference: Buffer.of(), to_main_ledger: false, ...more };
  }

  async get(amount, more = {}) {
    const wallet = new hw.Wallet(own, funds, { asset: more.asset });
    return (await save(await wallet.prepare(this.out(amount, more)))).outputId(0);
  }

  async link(inputs, outputs, takes) {
    const link = { book: this.address, from: this.address, takes };
    const body = { ...hw.linkBody(link, head, this.last, inputs, outputs), valid_until: 9000n };
    const made = await save(hw.Transfer.sign(body, this.key));
    this.last = made.id;
    return made;
  }
}

// The member's own address then has a deposit, change and new money.
const payer = new Party();
await payer.get(30n);
const paid = await save(
  await new hw.Wallet(own, payer.key).prepare({ amount: 30n, address, reference: HONEST }),
);

async function ask(path) {
  const reply = await fetch(url + path, { headers: { authorization: `Bearer ${token}` } });
  return Buffer.from(await reply.arrayBuffer());
}

for (const { name, of, sets = {}, forges, page: way } of cases("feed-lies.json")) {
  test(`a false page is never given: ${name}`, async (t) => {
    const real = (await feedOf(own, address)).findLast((it) => it.kind === of);
    const stranger = hw.SecretKey.generate().public;
    const standIns = { forged: FORGED.toString("hex"), stranger: [hw.addressOf(stranger)] };
    const changes = Object.entries(sets).map(([field, it]) => [field, standIns[it] ?? it]);
    if (forges === "reference") {
      const outputs = [{ ...paid.body.outputs[0], reference: FORGED }];
      const forged = hw.Transfer.sign({ ...paid.body, outputs }, payer.key);
      changes.push(["id", forged.id], ["entry", forged.outputId(0)]);
    }
    const timeOf = (ms) => Buffer.from(BigUint64Array.of(BigInt(ms)).buffer).toString("hex");
    const forgeries = {
      reference: [HONEST.toString("hex"), FORGED.toString("hex")],
      payer: [payer.key.public, stranger],
      time: [timeOf(real.time_ms), timeOf(7)],
    };
    const liar = await serve(t, async (path) => {
      if (path.startsWith("/v1/excerpts") && forges) {
        const forged = (await ask(path)).toString("hex").replaceAll(...forgeries[forges]);
        return [200, Buffer.from(forged, "hex")];
      }
      if (path.includes("/receipt") && way === "unheld") {
        return [200, { ...JSON.parse(await ask(path)), holds: [] }];
      }
      if (!path.includes("/payments")) return [200, await ask(path)];
      const whose = way === "of_another" ? payer.address : address;
      const page = JSON.parse(await ask(`/v1/addresses/${whose}/payments?from=${real.snapshot}`));
      const payments = page.payments
        .filter((it) => it.snapshot === real.snapshot)
        .map((it) => (it.cursor === real.cursor ? { ...it, ...Object.fromEntries(changes) } : it));
      const told = {
        repeats: { payments: [...payments, ...payments] },
        drops: { payments: payments.filter((it) => it.cursor !== real.cursor) },
        goes_back: { payments: [], next: "1" },
      };
      return [200, { ...page, payments, ...told[way] }];
    });
    const cursor = way === "ignores_cursor" ? real.cursor : String(real.snapshot);
    await assert.rejects(wary(liar).follow(address, cursor).next(), /has not proven its feed/);
  });
}

/** A link that spends nothing, and after it a payment of 5 to `payee`, in one snapshot. */
async function linkThenPayment(payee) {
  const party = new Party();
  for (;;) {
    await party.get(5n);
    const payment = await new hw.Wallet(own, party.key).prepare({ amount: 5n, address: payee });
    const body = hw.linkBody(
      { book: party.address, from: party.address },
      head,
      party.last,
      [],
      [],
    );
    const link = hw.Transfer.sign({ ...body, valid_until: 9000n }, party.key);
    // They gather while the round of the first is open.
    const opener = await new hw.Wallet(own, funds).prepare(new Party().out(1n));
    const [, { snapshot }] = await Promise.all(
      [opener, link, payment].map((it) => own.deliver(it)),
    );
    party.last = link.id;
    const round = await ask(`/v1/excerpts?snapshots=${snapshot}`);
    const [first, second] = [link, payment].map((it) => round.indexOf(it.toBytes()));
    if (second === first + link.toBytes().length + 8) return { link, payment, snapshot, round };
  }
}

test("a debit cannot be shown as another transfer's", async (t) => {
  const payee = new Party().address;
  const { link, payment, snapshot, round } = await linkThenPayment(payee);
  // Each is its position, its bytes, and a list of debits. One debit of the coin takes 73 bytes.
  const [start, at] = [link, payment].map((it) => round.indexOf(it.toBytes()) - 4);
  const [position, debitsAt] = [round.readUInt32LE(at), at + 4 + payment.toBytes().length];
  const u32 = (number) => Buffer.from(Uint32Array.of(number).buffer);
  // The debit keeps its position, so the header's hash of the debits still fits.
  const forged = Buffer.concat([
    round.subarray(0, start),
    ...[u32(position), link.toBytes(), round.subarray(debitsAt, debitsAt + 77)],
    ...[u32(position + 1), payment.toBytes(), u32(0)],
    round.subarray(debitsAt + 77),
  ]);
  const liar = await serve(t, async (path) => {
    if (path.startsWith("/v1/excerpts")) return [200, forged];
    if (!path.includes("/payments")) return [200, await ask(path)];
    const page = JSON.parse(await ask(path));
    // An item's cursor counts its transfer's position and debits.
    const cursor = page.payments[0].cursor.replace(/(?<=\.)\d+/, (it) => BigInt(it) + 999n);
    return [200, { ...page, payments: [{ ...page.payments[0], from: [], cursor }], next: cursor }];
  });
  assert.equal((await feedOf(wary(), payee, String(snapshot)))[0].id, payment.id);
  const reading = wary(liar).follow(payee, String(snapshot)).next();
  await assert.rejects(reading, /not what snapshot \d+ applied/);
});

test("every kind of item is proven", async () => {
  const [one, two, euro] = [new Party(), new Party(), { asset: hw.unitOf(manifest, "EUR").asset }];
  const leaving = { to_main_ledger: true };
  // Several payers, and an output that is partly change.
  const inputs = [await one.get(10n), await one.get(5n, { sub: 7 }), await one.get(1n, { sub: 8 })];
  inputs.push(await two.get(20n), await two.get(9n, euro));
  const outputs = [one.out(14n), two.out(3n, { sub: 2 }), one.out(9n, euro), two.out(2n, leaving)];
  const body = { ...paid.body, inputs, outputs: [...outputs, two.out(17n)], valid_until: null };
  const mixed = await save(hw.Transfer.sign(body, one.key, two.key));
  const swap = { taker: two.address, price: { amount: 17n }, until: null };
  const reservation = { taker: two.address, price: null, until: 9000n };
  await one.link([mixed.outputId(2)], [one.out(9n, { ...euro, offer: swap })]);
  await one.link([mixed.outputId(0)], [one.out(8n, { offer: reservation }), one.out(6n)]);
  const [sold, reserved] = (await own.offersPage(two.address)).offers;
  await two.link([sold.entry, mixed.outputId(4)], [one.out(17n), two.out(9n, euro)], sold);
  const parts = [two.out(3n), one.out(9n)];
  const taken = await two.link([reserved.entry, await two.get(4n)], parts, reserved);
  await one.link([taken.outputId(1)], [one.out(4n, leaving), two.out(5n, leaving)]);
  await one.link([], []);

  const kinds = new Set();
  async function compare(whose, shown) {
    const real = await feedOf(own, whose, null, shown);
    assert.deepEqual(await feedOf(wary(), whose, null, shown), real);
    for (const { kind } of real) kinds.add(kind);
  }
  await compare(hw.addressOf(funds.public, null, head), { asset: "all" });
  for (const whose of [one.address, two.address, hw.subAccount(one.address, 7)]) {
    for (const asset of [0, euro.asset, "all"]) {
      for (const all of [false, true])
        await compare(whose, { asset, subAccounts: all, offers: all });
    }
  }
  assert.equal(kinds.size, 8);
  let page = { next: null };
  for (const item of await feedOf(own, one.address)) {
    do page = await wary().payments(one.address, page.next, { limit: 1 });
    while (page.payments.length === 0);
    assert.deepEqual(page.payments, [item]);
  }
});

test("a feed needs the manifest of its head", async (t) => {
  const [bare, named] = [new hw.Client(url, token), hw.addressOf(funds.public, null, head)];
  const wary = new hw.Client(url, token, { manifest });
  assert.deepEqual(await feedOf(wary, named), await feedOf(own, address));
  for (const it of [address, named]) await assert.rejects(bare.payments(it, "now"), /no manifest/);
  // The relay drops the header that names the head.
  const relay = await serve(t, async (path) => [200, await ask(path)]);
  const client = new hw.Client(relay, token, { manifest: { ...manifest, nonce: "07".repeat(32) } });
  await assert.rejects(client.payments(address, null), /another head/);
});
