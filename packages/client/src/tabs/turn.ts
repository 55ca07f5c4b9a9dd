/** The clients that a page has for one database, one after another. Each opens it only once the one before has closed. */
import type { StorageDriver } from "../storage/driver.ts";

/** Longer than a driver waits for a lock or another tab, so a close that outlasts it has hung. */
const CLOSE_PATIENCE_S = 45;

/** By driver and name, the wait for the last client that has begun to close, until it has closed. */
const closing = new WeakMap<StorageDriver, Map<string, Wait>>();
type Wait = { (): Promise<void> | undefined; fixed?: boolean };

/** Puts a wait in force until `ended` settles, unless a fixed one is. */
function impose(driver: StorageDriver, name: string, wait: Wait, ended: Promise<void>) {
  const byName = closing.get(driver) ?? new Map<string, Wait>();
  if (wait.fixed || !byName.get(name)?.fixed) closing.set(driver, byName.set(name, wait));
  const forget = () => void (byName.get(name) === wait && byName.delete(name));
  return [ended.then(forget, forget), forget] as const;
}

/** Returns a promise if a new client has to wait. */
export const awaitTurn = (driver: StorageDriver, name: string) => closing.get(driver)?.get(name)?.();

/** Lets new clients open at once, until the database is `wiped`. */
export function dropTurn(driver: StorageDriver, name: string, wiped: Promise<void>): void {
  const none = () => undefined;
  none.fixed = true;
  impose(driver, name, none, wiped);
}

/**
 * Has new clients wait until one has `closed`. Their patience runs from that client's own `turn`. At its end they call
 * `evict`, after which that client must begin no transaction.
 */
export function passTurn(
  driver: StorageDriver,
  name: string,
  turn: Promise<void> | undefined,
  closed: Promise<void>,
  evict: () => void,
): void {
  const [over, forget] = impose(driver, name, wait, closed);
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
