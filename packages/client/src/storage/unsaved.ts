/** What a logout would cost. */
import { attempt } from "../attempt.ts";
import type { StorageTransaction } from "./driver.ts";
import { FILES } from "./files.ts";
import { KEPT, isHeld, readKept } from "./kept.ts";
import { readState } from "./records.ts";
import { hasShelved } from "./shelf.ts";

/** Whether a database has pending or held writes. A record that cannot be read counts as one. */
export async function hasUnsaved(tx: StorageTransaction): Promise<boolean> {
  const records = await tx.range("writes", (await readState(tx)).settled, KEPT);
  if (records.some(([, record]) => !Array.isArray(record) && !isBarrier(record))) return true;
  if (hasShelved(await tx.get("meta", FILES))) return true;
  return (await readKept(tx))!.writes.some(isHeld);
}

function isBarrier(record: unknown): boolean {
  return !!attempt(() => JSON.parse(record as string).barrier);
}
