// What the pages say of money, and of closes that go wrong.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";

import { PHONE, looksWhole, open, sees } from "./browser.js";
import { inFolder, read, startHead, test } from "./heads.js";

/** The peer pays 4,000 and stops. Gives its exit with a kit from before, and that kit's number. */
async function payAndVanish({ me, members: [, payer], as, kill }) {
  await as(payer)("pay", me.address, "1");
  const [kit, file] = [await read(payer, "exit-kit"), inFolder(payer, "old-kit.json")];
  writeFileSync(file, JSON.stringify(kit));
  const keys = ["--key", payer.key_file, "--fuel-key", inFolder(payer, "fuel.key")];
  const exit = () => as(payer)("exit", file, ...keys, "--yes", "--least-snapshot", "0");
  await as(payer)("pay", me.address, "4000");
  await kill(payer);
  return { exit, old: kit.certificate.header.number };
}

test("a stale close is red until the contest has landed", async (context) => {
  const head = await startHead(context, 2);
  const { me, headwater, control, until } = head;
  const { exit, old } = await payAndVanish(head);
  const [page, all] = [await open(context, me.status_page), await head.overview()];
  const ledger = async () => (await read(me, "status")).ledger;
  // From here blocks come only when they are asked for, so the contest has to wait.
  await control("set", "--block-ms", "3600000");
  const exited = exit();
  await until(async () => {
    await control("mine", "1");
    const { height } = JSON.parse(await headwater("ledger", "info", "--json"));
    await until(async () => (await ledger()).height === height);
    return (await ledger()).window_blocks_left !== null;
  });
  await sees(page, "#verdict[data-tone=bad]", "Closing, but the close is stale");
  await sees(page, "#explanation", `holds snapshot ${old}, which is older than this member's`);
  await sees(page, "#exit[data-tone=bad]", /Only if a contest lands\s*1,004,001/);
  await sees(all, "tr[data-tone=bad]", "the close is stale");
  assert.match(await headwater("status"), /ALARM +the close is stale/);

  await control("set", "--block-ms", "100");
  await sees(page, "#explanation", "and this member has no later one");
  await exited;
  await sees(page, "#exit[data-tone=plain]", /Paid out\s*1,004,001/);
});

test("a payout by an old snapshot is red, and names that snapshot", async (context) => {
  const head = await startHead(context, 2);
  const { me, headwater } = head;
  const { exit, old } = await payAndVanish(head);
  await head.kill(me);
  await head.control("set", "--block-ms", "100");
  await exit();
  await head.start(me);
  const page = await open(context, me.status_page);
  await sees(page, "#verdict[data-tone=bad]", "an old snapshot has won");
  await sees(page, "#explanation", `paid by snapshot ${old}, which is older than this member's`);
  await sees(
    page,
    "#exit[data-tone=bad]",
    RegExp(`Paid out\\s*1,000,001[^]*by snapshot ${old}\\.`),
  );
  const paid = `paid out +1000001 .* by snapshot ${old};`;
  assert.match(await headwater("status"), RegExp(`ALARM +an old snapshot has won[^]*${paid}`));
});

test("the big figures count every asset", async (context) => {
  const { me, headwater, control } = await startHead(context, 2, "--asset", "EUR:2");
  await control("set", "--block-ms", "3600000");
  const page = await open(context, me.status_page, PHONE);
  await sees(page, "#exit p", /^1,000,000 COIN\n[\d,]+\.00 EUR$/);
  await headwater("withdraw", "5000.50", "--asset", "EUR", "--no-wait");
  await sees(page, "#transit p", /^5,000\.50 EUR$/);
  await headwater("withdraw", "1000000", "--no-wait");
  await sees(page, "#transit p", /^1,000,000 COIN\n5,000\.50 EUR$/);
  await sees(page, "#exit p", /^[\d,]+\.50 EUR$/);
  await looksWhole(page, "assets");
});

test("a close that needs an order is in the headline and the row", async (context) => {
  const { me, members, kill, restart, overview } = await startHead(context, 2);
  await kill(members[1]);
  await restart();
  const [page, all] = [await open(context, me.status_page), await overview()];
  await sees(page, "#verdict[data-tone=bad]", /a close needs your order[^]*headwater close/);
  await sees(all, "tr[data-tone=bad]", "a close needs your order");
});

test("a peer's proposal to end the head is shown", async (context) => {
  const { me, members, headwater, as } = await startHead(context, 2);
  await as(members[1])("close", "--cooperative", "--yes");
  await sees(await open(context, me.status_page), "#explanation", "Member 1 proposes to end");
  assert.match(await headwater("status"), /ending +Member 1 proposes/);
});
