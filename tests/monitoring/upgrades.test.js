// What the pages say to those that a staged upgrade waits for.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";

import { looksWhole, open, sees } from "./browser.js";
import { inFolder, read, startHead, test, textOf } from "./heads.js";

/** A copy of the program that speaks the next peer protocol, as `write_next_release` makes it. */
async function nextRelease(member) {
  const protocol = Number((await read(member, "status")).release.split("+")[1]);
  const opening = Buffer.from([...Buffer.from("headwater-link"), protocol, 0]);
  const [bytes, file] = [readFileSync(process.env.HEADWATER_BIN), inFolder(member, "next")];
  for (let at = 0; (at = bytes.indexOf(opening, at)) >= 0;) bytes[at + opening.length - 2]++;
  writeFileSync(file, bytes, { mode: 0o755 });
  return file;
}

const WAITS = /^Saving, but an upgrade waits for this node$/;

test("the firm that an upgrade waits for is told, until that is taken back", async (context) => {
  const { me, members, headwater, overview } = await startHead(context, 2);
  const [page, all] = [await open(context, me.status_page), await overview()];
  await headwater("upgrade", "stage", await nextRelease(me), members[1].config_file);
  await sees(page, "#headline", WAITS);
  await sees(page, "#explanation code", /^headwater upgrade stage$/);
  assert.doesNotMatch(await textOf(page, "main"), /`/);
  await sees(all, "tr[data-tone=warn]", "an upgrade waits for this node");
  assert.match(await headwater("status"), /upgrade +Other nodes say that they have staged release/);
  await looksWhole(page, "upgrade");
  await headwater("upgrade", "take-back", members[1].config_file);
  await sees(page, "#headline", /^Saving$/);
});

test("so is every node of a group, whether a peer or a mate has staged it", async (context) => {
  const { me, members, headwater } = await startHead(context, 2, "--groups");
  const pageOf = ({ url }) => open(context, `${url}/#token=${me.token}`);
  const [next, pages] = [await nextRelease(me), await Promise.all(me.nodes.map(pageOf))];
  await headwater("upgrade", "stage", next, members[1].nodes[0].config_file);
  const mate = await open(context, `${members[1].nodes[1].url}/#token=${members[1].token}`);
  await sees(mate, "#headline", WAITS);
  // The first question goes to all three, so outlast what that leaves behind.
  const since = Date.now();
  while (Date.now() - since < 15_000)
    for (const page of pages) await sees(page, "#headline", WAITS);
});
