/**
 * In format 2, a write that waited for a file lay on a shelf in the list of files, and other writes passed it. A client
 * moves those writes into the queue, in one transaction, before it reads anything else.
 */
import { attempt } from "../attempt.ts";
import { launchOf } from "../sync/launches.ts";
import type { WriteBody } from "../write/guess.ts";
import { newLaunch } from "../write/launch.ts";
import type { StorageTransaction } from "./driver.ts";
import { FILES, byKey, edited, putFiles, type FileList } from "./files.ts";
import { KEPT } from "./kept.ts";
import { readState } from "./records.ts";

interface Shelf extends FileList {
  /** In the order in which they were made. A file that the list lacks has been uploaded. */
  readonly writes: readonly { readonly id: string; readonly json: string; readonly files: readonly string[] }[];
}

export const hasShelved = (record: unknown): record is Shelf => Object(record).writes?.length > 0;

export const bodyOf = (record: unknown): WriteBody => attempt(() => JSON.parse(record as string)) ?? {};

function madeAfter({ name = "" }: WriteBody, { name: other = "" }: WriteBody): boolean {
  const [[launch, count], [otherLaunch, otherCount]] = [name.split("."), other.split(".")];
  return launch === otherLaunch && Number(count) > Number(otherCount);
}

/**
 * The writes at the end of the queue that may get other numbers. None has been sent, and none can be a write that left
 * the shelf and that another must follow. Nothing but its own record speaks of any of them.
 */
async function readMovable(tx: StorageTransaction): Promise<[before: number, records: string[]]> {
  const { settled, sent, bases } = await readState(tx);
  const records = await tx.range("writes", settled, KEPT);
  let before = Math.max(Number(await tx.get("meta", "last")) || 0, settled, records.at(-1)?.[0] ?? 0);
  const movable: string[] = [];
  for (const [number, record] of records.reverse()) {
    const { traced, again, basis } = bodyOf(record);
    if (number !== before || number <= sent || !traced || again || (bases && !basis)) break;
    movable.push(record as string);
    before--;
  }
  return [before, movable.reverse()];
}

/**
 * Each write goes before the first that is known to have passed it, or else to the end, where that release showed it.
 * It is named by this launch, since the ledger tells copies of a device apart by that. Its origin is the same in all
 * copies, and goes as a retry's does, which Postgres runs once also if later origins have passed it.
 */
export async function queueShelved(tx: StorageTransaction): Promise<void> {
  const shelf = await tx.get("meta", FILES);
  if (!hasShelved(shelf)) return;
  const [launch, listed] = [newLaunch(), byKey(shelf)];
  const [before, movable] = await readMovable(tx);
  const bodies = movable.map(bodyOf);
  let [last, moved] = [before, 0];
  function moveUpTo(end: number): void {
    for (; moved < end; moved++) tx.put("writes", ++last, movable[moved]);
  }
  for (const { id, json, files } of shelf.writes) {
    const body = bodyOf(json);
    const later = bodies.findIndex((other) => madeAfter(other, body));
    moveUpTo(later < 0 ? movable.length : later);
    const follows = body.name ? [launchOf(body.name)] : undefined;
    const fields = { name: launch.name(), traced: true, follows, files: files.filter((key) => listed.has(key)) };
    tx.put("writes", ++last, JSON.stringify({ ...body, ...fields, again: body.again ?? { origin: id } }));
  }
  moveUpTo(movable.length);
  tx.put("meta", "last", last);
  putFiles(
    tx,
    edited(shelf, () => {}),
  );
}
