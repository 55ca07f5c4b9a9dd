/**
 * A user's databases under other names. One that syncs from the same nodes has the same user. Any other is another app's,
 * whose user merely has the same id.
 */
import { attempt } from "../attempt.ts";
import type { StorageDriver, StorageTransaction } from "./driver.ts";
import { dropRows } from "./log.ts";

/** `sharesUser` reads this back. */
export const databaseName = (name: string, user: string) => `levada ${JSON.stringify([name, user])}`;

const sharesUser = (database: string, user: string) =>
  attempt(() => database === databaseName(JSON.parse(database.slice(7))[0], user));

export const shareNode = (some: readonly unknown[], others: readonly unknown[]) =>
  some.some((url) => others.includes(url));

/**
 * Tells whether it dropped them. Rows can be synced again, so they also leave a database of an earlier release, which
 * names no nodes. The database stays: the app could not see its queue in `pendingWrites`, and a tab may yet add to that.
 */
async function dropUsersRows(tx: StorageTransaction, urls: readonly string[]): Promise<boolean> {
  const nodes = await tx.get("meta", "nodes");
  if (Array.isArray(nodes) && !shareNode(nodes, urls)) return false;
  dropRows(tx);
  return true;
}

/** Passes over a database that it cannot open, which may be another app's. `dropped` hears of each that lost its rows. */
export async function clearNamesakes(
  driver: StorageDriver,
  { name, user, urls }: { name: string; user: string; urls: readonly string[] },
  dropped: (name: string) => void,
): Promise<void> {
  async function clear(other: string) {
    if (other === name || !sharesUser(other, user)) return;
    const db = await driver.open(other, () => {}, true).catch(() => {});
    const lostRows = await db?.transaction("durable write", (tx) => dropUsersRows(tx, urls)).catch(() => {});
    db?.close();
    if (lostRows) dropped(other);
  }
  await Promise.all((await driver.databases?.().catch(() => {}))?.map(clear) ?? []);
}
