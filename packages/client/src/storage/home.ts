/**
 * Where a tab keeps its group, and what it does when the device fails. A queue has one home: a write that is on the
 * device is sent and settled only through the device, and a tab in memory sends none of those and none ahead of them.
 */
import type { Schema } from "../query/schema.ts";
import type { DeviceMarks } from "../write/marks.ts";
import { cleared, isFull, newDevice, type Device } from "./device.ts";
import { drain, type Unkept } from "./drain.ts";
import type { StorageDriver, StorageTransaction } from "./driver.ts";
import { FILES } from "./files.ts";
import { dropKept, isHeld } from "./kept.ts";
import { dropRows, purge } from "./log.ts";
import { mayHaveNameless, noteNameless } from "./nameless.ts";
import { dropReserve, markTold, readPreview, readQueue, readState, takeReserve } from "./records.ts";
import { hasShelved, queueShelved } from "./shelf.ts";
import {
  firstState,
  inMemory,
  unrecorded,
  type Commit,
  type GroupState,
  type News,
  type Request,
  type Settlement,
} from "./storage.ts";

/** How often what the device has refused is tried again. */
export const RETRY_MS = 1000;

/** With an `error` the request was done in part, without its new writes. With no `news` it was not done at all. */
type Exchanged = readonly [news?: News, error?: unknown];

export type Home = ReturnType<typeof newHome>;

/** `announce` is given each commit of a drain, before its writes are deleted. `dropped` follows a deletion of the rows. */
export function newHome(
  name: string,
  driver: StorageDriver | undefined,
  announce: (commit: Commit) => void,
  dropped: () => void,
  marks: DeviceMarks,
) {
  let device: Device | undefined;
  /** What takes the device's place: a drain of it, or memory. */
  let instead: ReturnType<typeof drain> = inMemory(firstState);
  /** Pending writes that another leader's drain has settled, with their outcomes if it had room for those. */
  const gone = new Map<number, Settlement | undefined>();
  const unkept: Unkept = new Map();
  /** Once the tab is in memory, the writes after this number are its own, and the others are the device's. */
  let leftAt = 0;
  /** A reserve that was given back is taken again only at the next load, so that the room is left to the queue. */
  let wantsReserve = true;
  let rows: "current" | "outdated" | "dropped" = "current";
  let dropping: Promise<void> | undefined;
  let timer: ReturnType<typeof setTimeout> | undefined;
  let loggedOut = false;
  let evicted = false;

  const noted = (error?: unknown) => driver?.queueNote?.get(name, error);
  const note = (queued: boolean, tentative?: boolean) =>
    loggedOut || evicted || driver?.queueNote?.set(name, queued, tentative);

  /** Tabs race to set the note, so it does not prove that a queue which this tab has seen has left the database. */
  const mayHaveQueue = (error: unknown) => (error === cleared ? noted() : noted() || undefined);

  /** The number of the last queued write, or 0. */
  const lastQueued = (upTo?: number) =>
    device!.run("read", async (tx) => (await readQueue(tx, (await readState(tx)).settled, upTo)).at(-1)?.[0] ?? 0);

  /** The ledger's silence on a write means that it was saved, but not if a drain has let the ledger forget it. */
  function withGone({ seen }: Request, commit: Commit): Commit {
    const outcomes = new Map(commit.outcomes);
    for (const [number, outcome] of gone) {
      if (number <= seen.settled) gone.delete(number);
      else if (number <= commit.state.settled) outcomes.set(number, outcome ?? outcomes.get(number) ?? unrecorded);
    }
    return { ...commit, outcomes, kept: commit.kept.filter(({ number }) => !gone.get(number)) };
  }

  async function add(request: Request): Promise<News> {
    const { adds, seen } = request;
    const sets = adds.length > 0 && !(noted() ?? seen.last > seen.settled);
    if (adds.length > 0) note(true, true); // the note must never be behind the device
    try {
      return await device!.exchange(request);
    } catch (error) {
      // Only the tab that set the note takes it back, unless another tab has stored a write meanwhile.
      if (sets && device!.doubted.size === 0) note(false, true);
      throw error;
    }
  }

  /** A commit for which there is no room gets the reserve's, and does without its snapshot and its preview. */
  async function makingRoom(request: Request): Promise<News> {
    let { commit } = request;
    try {
      return await device!.exchange(request);
    } catch (error) {
      if (!commit || !(isFull(error) || commit.snapshot)) throw error;
    }
    wantsReserve = false;
    await device!.delete(dropReserve);
    if (commit.snapshot) commit = { ...commit, snapshot: undefined, state: { ...commit.state, residue: true } };
    return device!.exchange({ ...request, commit: { ...commit, preview: undefined } });
  }

  /** If it fails, it is tried again until the tab closes. */
  async function forgetRows(): Promise<void> {
    clearTimeout(timer);
    rows = "dropped";
    await (dropping = device?.delete(dropRows).then(dropped, (error) => {
      if (error === cleared) return;
      rows = "outdated";
      timer = setTimeout(forgetRows, RETRY_MS);
    }));
  }

  /** Does as much of a request as it can. `led` is the state that the tab shows, if it leads. */
  async function exchange(request: Request, led: GroupState | undefined): Promise<Exchanged> {
    const { seen, adds, given, commit } = request;
    // A tab in memory gives its queue up with no patch, so it does not have the rows of those that were saved.
    if (commit && gone.size > 0 && home.where !== "memory") request = { ...request, commit: withGone(request, commit) };
    let news: News | undefined;
    let error: unknown;
    try {
      if (home.where === "device") {
        if (commit?.purges) {
          commit.purges = false; // a commit that is refused is offered again each second
          await purge(device!.run).catch(() => (commit.state.residue = true));
        }
        if (adds.length > 0 || given) {
          news = await add(request).catch((refusal) => void (error = refusal ?? "no reason"));
          request = { ...request, adds: [], given: undefined, look: true };
        }
        try {
          news ??= await makingRoom(request);
          const waiting = news.last > news.state.settled;
          // A new tab may find the database empty because it was cleared, while the leader is still sending the queue.
          if (waiting || (!news.unread && (led || news.state.settled > seen.settled))) note(waiting);
        } catch (refusal) {
          const deletes = refusal === cleared || (commit && isFull(refusal));
          if (!led || !deletes || device!.doubted.size > 0) throw refusal;
          error = refusal;
          instead = drain(device!, led, announce, unkept);
          news = await instead(request, led);
          home.where = "draining";
        }
      }
      news ??= await instead(request, led);
      news.gone?.forEach((outcome, number) => gone.set(number, outcome));
      // A reload must not bring back rows that are older than those which are about to be shown.
      if (home.where === "memory" && news.changes.length > 0 && rows === "current") await forgetRows();
      return [news, error];
    } catch (failure) {
      return [undefined, error ?? failure ?? "no reason"];
    }
  }

  async function upgrade(schema: Schema): Promise<void> {
    const [files, nameless] = await device!.run("read", (tx) =>
      Promise.all([tx.get("meta", FILES), mayHaveNameless(tx), marks.load(tx)]),
    );
    if (hasShelved(files)) await emptyShelf();
    if (!nameless && !hasShelved(files)) return;
    // A device that cannot write is tried again at the next start, and meanwhile sends its queue.
    await device!.run("durable write", (tx) => noteNameless(tx, schema, driver!.sharedByTabs)).catch(() => {});
  }

  /** No write may pass those that format 2 has shelved. Rows can be synced again, so they make way for them. */
  async function emptyShelf(): Promise<void> {
    note(true);
    await device!.run("durable write", queueShelved).catch(async (error) => {
      if (!isFull(error)) throw error;
      await device!.delete((tx) => (dropReserve(tx), dropRows(tx)));
      await device!.run("durable write", queueShelved);
    });
  }

  function isDevices(number: number): boolean {
    return home.where !== "memory" || number <= leftAt;
  }

  function goOnInMemory(state: GroupState, behind: () => Promise<boolean>): void {
    instead = inMemory(state);
    marks.stop();
    home.where = "memory";
    home.behind = behind;
  }

  const home = {
    /** The device, then perhaps a drain of it, and then memory. There is no way back, since what is shown has moved on. */
    where: "memory" as "device" | "draining" | "memory",
    /** Whether a write that this tab sent now could be undone by an earlier one, which waits on the device. */
    behind: async () => false,
    exchange,

    /** After a logout it stays in memory, since the database may be one that was made after the wipe. */
    async open(schema: Schema, wiped: () => void): Promise<void> {
      const opened = newDevice(driver!, name, wiped);
      if (!loggedOut) await opened.open();
      if (loggedOut) return opened.close();
      device = opened;
      if (evicted) home.evict();
      await upgrade(schema);
      home.where = "device";
    },

    /** For attachments, which keep their bytes there. */
    device: () => device,
    wasCleared: () => home.where === "draining" && device!.isCleared(),

    preview: () => device!.run("read", readPreview),

    /** From now on nothing is made on the device that would outlast its wiping. */
    logout(): void {
      loggedOut = true;
      device?.stop();
    },

    /** Gives the database up to the next client. Any later transaction fails. */
    evict(): void {
      evicted = true;
      device?.stop();
      device?.close();
    },

    async close(): Promise<void> {
      await dropping;
      if (rows === "outdated") await forgetRows();
      clearTimeout(timer);
      await device?.end();
    },

    /** Whether the device may have a write, though storing it failed. */
    doubts: (json: string) => device?.doubted.has(json),

    /** What follows an exchange, and need not hold up what is shown. If it fails, the next load reports the writes again. */
    async tidy(added: boolean, told: readonly number[], unheard: ReadonlyMap<number, unknown>): Promise<void> {
      if (home.where !== "device") return;
      if (marks.hasUnstored) await device!.run("write", marks.storing()).catch(() => {});
      if (told.length > 0) await device!.run("write", (tx) => markTold(tx, told, unheard)).catch(() => {});
      if (!added || !wantsReserve) return;
      wantsReserve = false;
      await device!.run("write", takeReserve).catch(() => {});
    },

    isGone: (number: number) => gone.has(number),

    /** The number of the first held write that the device has yet to put on its list. */
    firstUnkept: () => (home.where === "draining" && [...unkept.values()].find(isHeld)?.number) || Infinity,

    /** Whether a retry would leave its write on the device's list, since this tab no longer stores writes there. */
    async strands(number: number): Promise<boolean> {
      if (home.where === "device" || !isDevices(number)) return false;
      return (await lastQueued().catch((error) => error)) !== cleared;
    },

    /** Deletes a kept write, also one that a drain has left in the queue. */
    async discard(number: number): Promise<void> {
      if (!isDevices(number)) return;
      async function drop(tx: StorageTransaction) {
        if ((await readQueue(tx, number - 1, number))[0]) tx.delete("writes", number - 1, number);
        dropKept(tx, number);
      }
      await device!.delete(drop).catch((error) => error === cleared || Promise.reject(error));
      unkept.delete(number);
    },

    /** Whether the device has a queue. It is undefined if that is not certain. */
    hasQueue: () => lastQueued().then(Boolean, mayHaveQueue),
    noted,

    /** Goes on in memory, since the device could not be read at the start. Only making a new database needs room. */
    async neverRead(error: unknown): Promise<void> {
      goOnInMemory(firstState, async () => noted(error) ?? !isFull(error));
      if (!isFull(error)) await forgetRows(); // they may be what cannot be read
    },

    /** Goes on in memory as a new client, which gives up the writes up to `last`: any that are `unsettled` stay the device's. */
    async leave(state: GroupState, last: number, unsettled: boolean): Promise<void> {
      // Other tabs may have queued more during a drain, so only the database can say that the queue is over.
      const drained = home.where === "draining" && !unsettled;
      if (drained && !(await lastQueued().catch((error) => error !== cleared))) note(false);
      // What other tabs queue from now on does not hold this one up.
      let upTo: number | undefined;
      async function isBehind(): Promise<boolean> {
        if (upTo !== 0) upTo = await lastQueued(upTo).catch((error) => ((mayHaveQueue(error) ?? unsettled) ? upTo : 0));
        return upTo !== 0;
      }
      const sent = Math.max(last, state.settled);
      if (home.where !== "memory") leftAt = sent;
      goOnInMemory({ ...state, client: "", sent, offset: state.settled }, isBehind);
      await isBehind();
    },
  };
  return home;
}
