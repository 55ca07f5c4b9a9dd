/** What a logout would cost. */
import { attempt } from "../attempt.ts";
import type { StorageTransaction } from "./driver.ts";
import { END } from "./log.ts";
import { readState } from "./records.ts";

/** Whether a database has writes that Postgres may lack. A record that cannot be read counts as one. */
export async function hasUnsaved(tx: StorageTransaction): Promise<boolean> {
  const records = await tx.range("writes", (await readState(tx)).settled, END);
  return records.some(([, record]) => !Array.isArray(record) && !isBarrier(record));
}

function isBarrier(record: unknown): boolean {
  return !!attempt(() => JSON.parse(record as string).barrier);
}
