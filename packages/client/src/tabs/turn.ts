/** The clients that a page has for one database, one after another. Each opens it only once the one before has closed. */
import type { StorageDriver } from "../storage/driver.ts";
import { storeOf } from "../storage/place.ts";

/** Longer than a driver waits for a lock or another tab, so a close that outlasts it has hung. */
const CLOSE_PATIENCE_S = 45;

/** A client's place on a device. */
export interface Tenant {
  readonly database: string;
  readonly store: string;
  readonly driver: StorageDriver | undefined;
  /** Of the driver's file, if it can tell. */
  readonly location: Promise<string | undefined> | undefined;
}

/** The location is asked for at once, since a connection that later waits for a lock would not answer. */
export function tenantOf(database: string, driver: StorageDriver | undefined): Tenant {
  return { database, store: storeOf(database), driver, location: driver?.location?.().catch(() => undefined) };
}

/** Whether two clients have the same file. It is undefined if a driver cannot tell. */
export async function shareFile(one: Tenant, other: Tenant): Promise<boolean | undefined> {
  if (one.driver === other.driver) return true;
  if (one.driver?.sharedByTabs !== other.driver?.sharedByTabs) return false;
  const [here, there] = await Promise.all([one.location, other.location]);
  return here && there ? here === there : undefined;
}

/** A client that is closing, or a logout, which has the whole store. */
interface Closing {
  readonly tenant: Tenant;
  readonly wholeStore: boolean;
  readonly over: Promise<void>;
  wait(): Promise<void>;
}
const closings = new Set<Closing>();

/** Returns a promise if a new client may have to wait. */
export function awaitTurn(next: Tenant): Promise<unknown> | undefined {
  const waits = [...closings]
    .filter(({ tenant, wholeStore }) => (wholeStore ? tenant.store === next.store : tenant.database === next.database))
    .map(({ tenant, over, wait }) =>
      Promise.race([over, shareFile(tenant, next).then((same) => (same === false ? undefined : wait()))]),
    );
  return waits[0] && Promise.all(waits);
}

/**
 * Has new clients wait until one has `closed`, and returns that wait. Their patience runs from that client's own `turn`. At
 * its end they call `evict`, after which that client must begin no transaction.
 */
export function passTurn(
  tenant: Tenant,
  turn: Promise<unknown> | undefined,
  closed: Promise<void>,
  evict: () => void,
  wholeStore = false,
): () => Promise<void> {
  let waiting: Promise<void> | undefined;
  const forget = () => void closings.delete(closing);
  const closing: Closing = { tenant, wholeStore, over: closed.then(forget, forget), wait: () => (waiting ??= wait()) };
  async function wait(): Promise<void> {
    await turn;
    let timer: ReturnType<typeof setTimeout> | undefined;
    let left = CLOSE_PATIENCE_S; // in ticks, so that the time for which the app was suspended does not count
    const late = new Promise(function tick(resolve) {
      timer = setTimeout(--left ? tick : resolve, 1000, resolve);
    });
    await Promise.race([closing.over, late.then(evict).then(forget, forget)]);
    clearTimeout(timer);
  }
  closings.add(closing);
  return closing.wait;
}
