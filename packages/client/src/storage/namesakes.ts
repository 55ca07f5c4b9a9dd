/**
 * A user's databases under other names. One that syncs from the same nodes has the same user. Any other is another app's,
 * whose user merely has the same id.
 */
import { attempt } from "../attempt.ts";
import type { StorageDriver, StorageTransaction } from "./driver.ts";
import { dropRows } from "./log.ts";
import { readQueue, readState } from "./records.ts";

/** `sharesUser` reads this back. */
export const databaseName = (name: string, user: string) => `levada ${JSON.stringify([name, user])}`;

const sharesUser = (database: string, user: string) =>
  attempt(() => database === databaseName(JSON.parse(database.slice(7))[0], user));

export const shareNode = (some: readonly unknown[], others: readonly unknown[]) =>
  some.some((url) => others.includes(url));

/**
 * Gives what is to become of a database. Rows can be synced again, so they also leave one of an earlier release, which
 * names no nodes. A queue stays, since the app that logs out could not see it in `pendingWrites`.
 */
async function judge(tx: StorageTransaction, urls: readonly string[]) {
  const nodes = await tx.get("meta", "nodes");
  const named = Array.isArray(nodes);
  if (named && !shareNode(nodes, urls)) return undefined;
  dropRows(tx);
  return named && !(await readQueue(tx, (await readState(tx)).settled))[0] ? "wipe" : "dropped";
}

/** Passes over a database that it cannot open, which may be another app's. `dropped` hears of each that lost only its rows. */
export async function clearNamesakes(
  driver: StorageDriver,
  { name, user, urls }: { name: string; user: string; urls: readonly string[] },
  dropped: (name: string) => void,
): Promise<void> {
  async function clear(other: string) {
    if (other === name || !sharesUser(other, user)) return;
    const db = await driver.open(other, () => {}).catch(() => {});
    const verdict = await db?.transaction("durable write", (tx) => judge(tx, urls)).catch(() => {});
    db?.close();
    if (verdict === "wipe") await driver.wipe(other);
    else if (verdict) dropped(other);
  }
  await Promise.all((await driver.databases?.().catch(() => {}))?.map(clear) ?? []);
}
