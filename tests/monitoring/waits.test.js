// What the pages say while one firm slows a head, and afterwards.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

import { PHONE, listHeads, looksWhole, open, sees, serveOverview } from "./browser.js";
import { isUp, read, startHead, test, textOf } from "./heads.js";
import { scrape } from "./promtool.js";

const NAME = "<b>bolt</b> `co`";

/** Repeats `step` until `action` has ended. */
async function repeating(step, action) {
  let isOver = false;
  const loop = (async () => {
    while (!isOver) await step();
  })();
  try {
    return await action();
  } finally {
    isOver = true;
    await loop;
  }
}

/** Lets the node run for only a moment at a time. */
const stuttering = ({ pid }, stop_ms, action) =>
  repeating(async () => {
    process.kill(pid, "SIGSTOP");
    await sleep(stop_ms);
    process.kill(pid, "SIGCONT");
    await sleep(20);
  }, action);

async function shownWait(page, selector) {
  const [, figure, unit] = /([\d.]+) (m?s)/.exec(await textOf(page, selector));
  return figure * (unit === "s" ? 1000 : 1);
}

test("a firm that slows the head is named, with the wait, now and later", async (context) => {
  const { members, me, headwater, overview, reconfigure, until } = await startHead(context, 3);
  const [, bystander, slow] = members;
  await reconfigure((config) => `names = { 2 = "${NAME}" }\n${config}`);
  const [page, all] = [await open(context, me.status_page), await overview()];
  const pay = () => headwater("pay", bystander.address, "1");
  await repeating(pay, async () => {
    await sees(page, "#headline", /^Saving$/);
    await sees(page, "#wait", /Read: [^]*Transfer: /);
    await stuttering(slow, 300, async () => {
      await sees(page, "#headline", `Slow: waiting for ${NAME}`);
      await sees(page, "#explanation", `${NAME} is late`);
      await sees(page, "#members li[data-tone=warn]", `${NAME} · slow`);
      // Nearly every payment waits out a whole stop, so no machine can show much less.
      await until(async () => (await shownWait(page, "#wait p")) > 250);
      await sees(all, "tr[data-tone=warn]", `slow${NAME}`);
      await sees(all, "#headline", /^Pool: slow$/);
      await until(async () => (await shownWait(all, "td:nth-child(4)")) > 250);
      assert.match(
        await headwater("status"),
        /condition +SLOW[^]*\nwait +(\d{3} ms|[\d.]+ s): a read/,
      );
      const metrics = await scrape(
        me,
        /^headwater_slow 1[^]*^headwater_wait_seconds (0\.2[5-9]|0\.[3-9]|[1-9])/m,
      );
      const blamed = members.map((_, at) => +metrics[`headwater_slow_member{member="${at}"}`]);
      assert.deepEqual(blamed, [0, 0, 1]);
      await sees(page, "#spells li", "so far");
      await looksWhole(page, "slow");
      await looksWhole(all, "slow-overview");

      const idle = await open(context, bystander.status_page, PHONE);
      await sees(idle, "#headline", "Slow: waiting for member 2");
      await sees(idle, "#wait", /(\d{2} ms|\d s)\s*In the head/);
      await looksWhole(idle, "slow-bystander");
      const both = await open(
        context,
        await serveOverview(context, [
          ["Ours", me],
          ["Theirs", bystander],
        ]),
        PHONE,
      );
      await sees(both, "#headline", "2 of 2 heads are saving, 2 slowly");
      await looksWhole(both, "slow-overview-phone");
      const own = await open(context, slow.status_page);
      await sees(own, "#explanation", "This member is late itself");
    });
    await sees(page, "#headline", /^Saving$/);
  });

  // The node keeps the past, so a new tab has it too.
  await all.getByRole("link", { name: "Pool" }).click();
  for (const later of [await open(context, me.status_page, PHONE), all]) {
    await sees(later, "#spells li", `ago, waiting for ${NAME}, with waits of up to`);
    await later.locator("#wait-plot rect[data-tone=warn]").first().waitFor();
    await sees(later, "#wait-plot svg[role]", /1 ms10 ms100 ms1 s.*min.*now/);
    await sees(later, "#rate-plot svg[role]", /^0\/s.*\d\/s.*now/);
    assert.ok((await shownWait(later, "#wait-plot output")) > 250);
    assert.match(await later.locator("path.saved_per_s").getAttribute("d"), /(L[\d. ]+){3}/);
    await looksWhole(later, later === all ? "after" : "after-phone");
  }
  assert.match(await headwater("status"), /last hour +Slow for .* ago, waiting for <b>bolt/);
});

test("brief stalls do not flip the pages, and a long one still counts down", async (context) => {
  const { members, me, headwater, overview } = await startHead(context, 3);
  const [, payee, slow] = members;
  const [page, all] = [await open(context, me.status_page), await overview()];
  await repeating(
    () => headwater("pay", payee.address, "1", "--timeout", "300"),
    async () => {
      await stuttering(slow, 1500, async () => {
        await sees(page, "#headline", /^Slow: waiting for member 2$/);
        await sees(all, "td", /^slow$/);
        for (let stalls = 0; stalls < 20; await sleep(100)) {
          const { condition, summary } = await read(me, "status");
          stalls += condition === "stalled";
          assert.deepEqual([summary.situation, summary.countdown], ["slow", null]);
          assert.equal(await isUp(me, "readyz"), true);
          assert.match(await textOf(page, "#verdict"), /^Slow: waiting for member 2\s+Payments/);
          assert.match(await textOf(all, "tbody"), /slow\s+member 2\s+[\d.]+ m?s\s+\d/);
        }
      });
      process.kill(slow.pid, "SIGSTOP");
      try {
        await sees(page, "#headline", /^Stalled: waiting for member 2$/);
        await sees(
          page,
          "#countdown",
          /closes the head in[^]*headwater close --postpone|Only its own/,
        );
        await sees(page, "#wait[data-tone=bad]", "Over");
        await sees(
          page,
          "#spells li[data-tone=bad]",
          /Stalled for .* so far, waiting for member 2/,
        );
        assert.equal(await isUp(me, "readyz"), false);
        assert.match(await headwater("overview", listHeads(context, [["Pool", me]])), /stalled/);
        await looksWhole(page, "slow-then-stalled");
      } finally {
        process.kill(slow.pid, "SIGCONT");
      }
    },
  );
});
