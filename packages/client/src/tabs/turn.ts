/** The clients that a page has for one database, one after another. Each opens it only once the one before has closed. */
import type { StorageDriver } from "../storage/driver.ts";

/** Longer than a driver waits for a lock or another tab, so a close that outlasts it has hung. */
const CLOSE_PATIENCE_S = 45;

/** A client that is closing. One with no `wait` is a wipe, during which nobody waits. */
type Hold = readonly [database: string, wait?: () => Promise<void>];
const holds = new Set<Hold>();

/** An app may make a driver for each client, so only the name can tell that two clients have different databases. */
const databaseOf = (driver: StorageDriver, name: string) => name + driver.sharedByTabs;
const holdsOn = (database: string) => [...holds].filter((hold) => hold[0] === database);

/** Puts a hold in force until `ended` settles. */
function impose(hold: Hold, ended: Promise<void>) {
  if (!hold[1] || holdsOn(hold[0]).every(([, wait]) => wait)) holds.add(hold);
  const forget = () => void holds.delete(hold);
  return [ended.then(forget, forget), forget] as const;
}

/** Returns a promise if a new client has to wait. */
export function awaitTurn(driver: StorageDriver, name: string): Promise<unknown> | undefined {
  const waits = holdsOn(databaseOf(driver, name)).flatMap(([, wait]) => wait?.() ?? []);
  return waits[0] && Promise.all(waits);
}

/** Lets new clients open at once, until the database is `wiped`. */
export function dropTurn(driver: StorageDriver, name: string, wiped: Promise<void>): void {
  for (const hold of holdsOn(databaseOf(driver, name))) if (hold[1]) holds.delete(hold);
  impose([databaseOf(driver, name)], wiped);
}

/**
 * Has new clients wait until one has `closed`. Their patience runs from that client's own `turn`. At its end they call
 * `evict`, after which that client must begin no transaction.
 */
export function passTurn(
  driver: StorageDriver,
  name: string,
  turn: Promise<unknown> | false | undefined,
  closed: Promise<void>,
  evict: () => void,
): void {
  let waiting: Promise<void> | undefined;
  const [over, forget] = impose([databaseOf(driver, name), () => (waiting ??= wait())], closed);
  async function wait(): Promise<void> {
    await turn;
    let timer: ReturnType<typeof setTimeout> | undefined;
    let left = CLOSE_PATIENCE_S; // in ticks, so that the time for which the app was suspended does not count
    const late = new Promise(function tick(resolve) {
      timer = setTimeout(--left ? tick : resolve, 1000, resolve);
    });
    await Promise.race([over, late.then(evict).then(forget, forget)]);
    clearTimeout(timer);
  }
}
