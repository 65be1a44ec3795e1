// What the pages say while a head goes on without a member.

import assert from "node:assert/strict";

import { PHONE, looksWhole, open, sees } from "./browser.js";
import { read, startHead, test } from "./heads.js";
import { scrape } from "./promtool.js";

test("a stay shows who has agreed, the blocks left, and the new life", async (context) => {
  const head = await startHead(context, 4);
  const { me, members, headwater, as, control, until } = head;
  const lost = members[2];
  const order = (member) => as(member)("stay", "--without", "2", "--yes");
  await head.kill(lost);
  await until(async () => (await read(members[1], "status")).unreachable.length > 0);
  const [page, all] = [await open(context, me.status_page, PHONE), await head.overview()];
  // From here blocks come only when they are asked for.
  await control("set", "--block-ms", "3600000");
  await order(members[1]);
  await until(async () => {
    await control("mine", "1");
    return (await read(me, "status")).ledger.window_blocks_left !== null;
  });

  await sees(page, "#verdict[data-tone=bad]", "a stay waits for your order");
  await sees(
    page,
    "#explanation",
    /run .?headwater stay --without 2 --key funds\.key.? within \d+ blocks/,
  );
  await sees(page, "#countdown", /The contest window ends in \d+ blocks/);
  await sees(page, "#members li", "Member 1 · has agreed");
  await sees(page, "#members li[data-tone=bad]", "Member 3 · has not agreed");
  await sees(page, "#members li", /Member 2 .* to be paid out/);
  await sees(all, "tr[data-tone=bad]", "a stay waits for your order");
  await scrape(me, /stay_needs_order 1[^]*window_blocks_left/);
  await looksWhole(page, "stay");

  await order(me);
  await sees(page, "#verdict", "Closing for a stay");
  await sees(page, "#explanation", "It waits for the order of member 3.");
  assert.match(await headwater("status"), /stay +A stay without member 2 has 2 of 3 orders/);
  await scrape(me, /stay_needs_order 0[^]*stay_orders_missing 1/);
  await order(members[3]);
  await sees(page, "#explanation", "as the window has over 26 blocks left");
  const left = (await read(me, "status")).ledger.window_blocks_left;
  await control("mine", String(left - 26));
  await sees(page, "#explanation", "All have signed it");
  await sees(page, "#members li", "Member 3 · has signed");

  await control("set", "--block-ms", "100");
  await sees(page, "#verdict[data-tone=good]", "Saving");
  await sees(page, "#details", /Life 2, from snapshot \d+/);
  assert.equal(await page.locator("#members li").count(), 3);
  assert.match(await headwater("status"), /life +Life 2 began .* paid out 1 member\./);

  await head.start(lost);
  const theirs = await open(context, lost.status_page);
  await sees(theirs, "#verdict[data-tone=plain]", "Left out of a stay");
  await sees(theirs, "#exit", /Paid out\s*1,000,000/);
});
