/** Keeping a transfer on disk, so that a crash cannot make a second one. */

import { randomUUID } from "node:crypto";
import { existsSync } from "node:fs";
import { link, open, readFile, rm, writeFile } from "node:fs/promises";
import { dirname } from "node:path";

import { Transfer } from "./transfer.js";

/**
 * The transfer in the file `path`, which `prepare` makes if there is none.
 * On return the file survives a power cut. Its folder must exist.
 * The transfer's head is kept in a second file beside it.
 */
export async function keep(path: string, prepare: () => Promise<Transfer>): Promise<Transfer> {
  if (!existsSync(path)) {
    const made = await prepare();
    if (made.head !== undefined) {
      await writeOnce(headFile(path, made), made.head);
      await syncFolder(path);
    }
    await writeOnce(path, made.toBytes());
  }
  // Also for a file that was there: its writer may have been killed before this step.
  await syncFolder(path);
  const transfer = Transfer.fromBytes(await readFile(path));
  const named = headFile(path, transfer);
  return existsSync(named) ? transfer.forHead(await readFile(named, "utf8")) : transfer;
}

/** Named by the transfer too, so that one left from another transfer is never taken for it. */
function headFile(path: string, { id }: Transfer): string {
  return `${path}.${id.slice(0, 16)}.head`;
}

async function writeOnce(path: string, data: string | Uint8Array): Promise<void> {
  const draft = `${path}.${randomUUID()}`;
  try {
    await writeFile(draft, data, { mode: 0o600, flush: true });
    await link(draft, path);
  } catch (error) {
    // If another process was first, its file counts.
    if ((error as NodeJS.ErrnoException).code !== "EEXIST") throw error;
  } finally {
    await rm(draft, { force: true });
  }
}

async function syncFolder(path: string): Promise<void> {
  const folder = await open(dirname(path));
  try {
    await folder.sync();
  } finally {
    await folder.close();
  }
}
