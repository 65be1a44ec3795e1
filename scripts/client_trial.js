// The TypeScript half of client_trial.py, which runs it.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";

import { Client, SecretKey, Wallet, WalletService } from "headwater-client";

const { member, payee, url, tokenFile, payments, callers, batch } = JSON.parse(process.env.TRIAL);
const client = new Client(member.url, readFileSync(member.token_file, "utf8"), { ownMember: true });
const service = new WalletService(url, readFileSync(tokenFile, "utf8"));
const order = () => ({ id: randomUUID(), to: payee, amount: 1n });

async function pay(wallet, amount = 1n, address = payee) {
  const delivery = await client.deliver(await wallet.prepare({ amount, address }));
  assert.equal(delivery.outcome, "saved");
}

async function timedMs(call) {
  const began = performance.now();
  await call();
  return performance.now() - began;
}

async function medianMs(call, count = payments) {
  const waits = [];
  while (waits.length < count) waits.push(await timedMs(call));
  return waits.sort((a, b) => a - b)[count >> 1].toFixed(1);
}

const perS = async (count, call) => ((count * 1000) / (await timedMs(call))).toFixed(0);

const wallet = new Wallet(client, await SecretKey.fromFile(member.key_file));
const one = await medianMs(() => pay(wallet));
const wallets = Array.from({ length: callers }, () => new Wallet(client, SecretKey.generate()));
for (const caller of wallets) await pay(wallet, BigInt(payments), caller.address);
const many = await perS((callers * payments) / 4, () =>
  Promise.all(wallets.map((caller) => medianMs(() => pay(caller), payments / 4))),
);

const served = await medianMs(() => service.pay(order()));
const bulk = await perS(batch, async () => {
  const reports = await service.payAll(Array.from({ length: batch }, order));
  assert.ok(reports.every((report) => report.status === "saved"));
});
console.log(`typescript ${one} ms, ${many}/s; by the service ${served} ms, ${bulk}/s`);

let [subs, { next }] = [[], await service.incoming("now")];
const unseen = new Set(Array.from({ length: batch }, (_, at) => batch + at + 1));
const opened = await perS(batch, async () => (subs = await service.openSubAccounts([...unseen])));
const gift = ({ sub, address }) => ({ id: `ts-${sub}`, to: address, amount: 1n });
const paid = await perS(batch, async () => {
  assert.ok((await service.payAll(subs.map(gift))).every((it) => it.status === "saved"));
});
const credited = await perS(batch, async () => {
  while (unseen.size > 0) {
    const page = await service.incoming(next, { sub: "all" });
    for (const { sub } of page.payments) unseen.delete(sub);
    next = page.next;
  }
});
console.log(`typescript customers opened ${opened}/s, paid ${paid}/s, credited ${credited}/s`);
