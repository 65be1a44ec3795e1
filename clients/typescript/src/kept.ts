/** Keeping a transfer on disk, so that a crash cannot make a second one. */

import { randomUUID } from "node:crypto";
import { existsSync } from "node:fs";
import { link, open, readFile, rm, writeFile } from "node:fs/promises";
import { dirname } from "node:path";

import { Transfer } from "./transfer.js";

/**
 * The transfer in the file `path`, which `prepare` makes if there is none.
 * On return the file survives a power cut. Its folder must exist.
 */
export async function keep(path: string, prepare: () => Promise<Transfer>): Promise<Transfer> {
  if (!existsSync(path)) {
    const draft = `${path}.${randomUUID()}`;
    try {
      await writeFile(draft, (await prepare()).toBytes(), { mode: 0o600, flush: true });
      await link(draft, path);
    } catch (error) {
      // If another process was first, its transfer counts.
      if ((error as NodeJS.ErrnoException).code !== "EEXIST") throw error;
    } finally {
      await rm(draft, { force: true });
    }
  }
  // Also for a file that was there: its writer may have been killed before this step.
  const folder = await open(dirname(path));
  try {
    await folder.sync();
  } finally {
    await folder.close();
  }
  return Transfer.fromBytes(await readFile(path));
}
