/** A logout: it spares the unsaved writes of other names, ends every client of the user's store, and deletes that. */
import { LevadaError, type Problem } from "../api.ts";
import { isServer } from "../platform.ts";
import { formerOf, storeOf } from "../storage/place.ts";
import { hasUnsaved } from "../storage/unsaved.ts";
import type { Screen } from "../view/screen.ts";
import { passTurn, shareFile, type Tenant } from "./turn.ts";

export const loggedOut: Problem = { code: "logged_out", message: "the user logged out" };

const unsavedWrites: Problem = {
  code: "unsaved_writes",
  message: "the user has unsaved writes under another name: let them be saved, or call logout({ discard: true })",
};

interface Running {
  readonly tenant: Tenant;
  end(): unknown;
  hasUnsaved(): boolean;
}

/** The clients of this page or process. */
const running = new Set<Running>();

/** A page ends its own clients directly, so that a message does not end one that was made after the logout. */
const page = `${Date.now()} ${Math.random()}`;

/**
 * Every client in a browser hears of a logout here, also one that has no database, or has lost it. A tab of format 1 listens
 * and posts under the name of its lone database.
 */
function logoutChannels({ store, database }: Tenant): BroadcastChannel[] {
  if (isServer() || !globalThis.BroadcastChannel) return [];
  return [...new Set([store, formerOf(database)])].map((name) => new BroadcastChannel(`${name} logout`));
}

/** Calls `end` at a logout of the client's store. */
export function onLogout(tenant: Tenant, end: () => unknown, hasUnsaved: () => boolean): () => void {
  const channels = logoutChannels(tenant);
  for (const channel of channels)
    channel.onmessage = ({ data }) => data.page !== page && (data.store ?? tenant.store) === tenant.store && end();
  const client = { tenant, end, hasUnsaved };
  if (!isServer() || tenant.driver) running.add(client);
  return () => {
    running.delete(client);
    for (const channel of channels) channel.close();
  };
}

const UNSAVED = " unsaved";
const locks = () => (isServer() ? undefined : globalThis.navigator?.locks);

/** Holds a lock while a client has writes that are only in memory, where another tab's logout could not find them. */
export function showUnsaved(database: string, { status, kept }: Screen, hasUnsaved: () => boolean): () => void {
  let release: (() => void) | undefined;
  function update(): void {
    if (status.current.storage !== "memory" || !hasUnsaved()) {
      release?.();
      release = undefined;
    } else if (!release) {
      const released = new Promise<void>((resolve) => (release = resolve));
      locks()
        ?.request(database + UNSAVED, { mode: "shared" }, () => released)
        .catch(() => {});
    }
  }
  const stops = [status.subscribe(update), kept.subscribe(update), () => release?.()];
  return () => stops.forEach((stop) => stop());
}

/** Whether another name has unsaved writes in another tab's memory, or on the device. */
async function othersHaveUnsaved({ database, store, driver }: Tenant): Promise<boolean> {
  const { held = [] } =
    (await locks()
      ?.query()
      .catch(() => {})) ?? {};
  const inMemory = held.flatMap(({ name }) => (name!.endsWith(UNSAVED) ? name!.slice(0, -UNSAVED.length) : []));
  let found = inMemory.some((other) => other !== database && storeOf(other) === store);
  await driver?.readOthers?.(database, async (tx) => void (found ||= await hasUnsaved(tx)));
  return found;
}

/** `endOwn` ends the client that logs out. A client that is made from now on waits, and then starts anew. */
export function logOut(own: Tenant, discard: boolean, endOwn: () => unknown): Promise<void> {
  const ofStore = [...running].filter(({ tenant }) => tenant.store === own.store);
  const unsaved = ofStore.filter((client) => client.tenant.database !== own.database && client.hasUnsaved());

  async function wipe(): Promise<void> {
    // A server may have many devices, each in a file of its own.
    const here = await Promise.all(ofStore.map(({ tenant }) => !isServer() || shareFile(tenant, own)));
    const clients = ofStore.filter((_, i) => here[i]);
    if (!discard && (clients.some((client) => unsaved.includes(client)) || (await othersHaveUnsaved(own))))
      throw new LevadaError(unsavedWrites);
    for (const channel of logoutChannels(own)) {
      channel.postMessage({ page, store: own.store });
      channel.close();
    }
    await Promise.all([endOwn(), ...clients.map((client) => client.end())]);
    await own.driver?.wipe(own.database);
  }

  const wiped = wipe();
  if (own.driver) passTurn(own, undefined, wiped, () => {}, true);
  return wiped;
}
