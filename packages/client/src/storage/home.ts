/**
 * Where a tab keeps its group, and what it does when the device fails. A queue has one home: a write that is on the
 * device is sent and settled only through the device, and a tab in memory sends none of those and none ahead of them.
 */
import { DeviceStorage, cleared, isFull } from "./device.ts";
import { Drain } from "./drain.ts";
import type { StorageDriver } from "./driver.ts";
import { END, markTold, readQueue, readState } from "./records.ts";
import { Reserve } from "./reserve.ts";
import {
  MemoryStorage,
  firstState,
  type Commit,
  type GroupState,
  type News,
  type Request,
  type Storage,
} from "./storage.ts";

/** How often what the device has refused is tried again. */
export const RETRY_MS = 1000;

const unrecorded = { status: "unknown", code: "storage", message: "the device had no room for the outcome" } as const;

/** With an `error` the request was done in part, without its new writes. With no `news` it was not done at all. */
export interface Exchanged {
  readonly news?: News;
  readonly error?: unknown;
}

export class Home {
  readonly #name: string;
  readonly #driver: StorageDriver | undefined;
  /** The device, then perhaps a `Drain` of it, and then memory. There is no way back, since what is shown has moved on. */
  #storage: Storage = new MemoryStorage(firstState);
  #device: DeviceStorage | undefined;
  #reserve: Reserve | undefined;
  /** Pending writes that are not on the device. Another leader's `Drain` has settled them, and the ledger may have forgotten how. */
  readonly #gone = new Set<number>();
  /** Whether the device may have writes that this tab, in memory, must not overtake. */
  #behind = async () => false;
  #rows: "current" | "outdated" | "dropped" = "current";
  #dropping: Promise<void> | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #loggedOut = false;

  constructor(name: string, driver: StorageDriver | undefined) {
    this.#name = name;
    this.#driver = driver;
  }

  get where(): "device" | "draining" | "memory" {
    return this.#storage === this.#device ? "device" : this.#storage instanceof Drain ? "draining" : "memory";
  }

  get forgettable(): number {
    return this.#storage instanceof Drain ? this.#storage.forgettable : Infinity;
  }

  async open(wiped: () => void): Promise<void> {
    const device = new DeviceStorage(this.#driver!, this.#name, wiped);
    await device.open();
    if (this.#loggedOut) device.neverReopen();
    this.#storage = this.#device = device;
    this.#reserve = new Reserve(device);
  }

  /** From now on nothing is made on the device that would outlast its wiping. */
  logOut(): void {
    this.#loggedOut = true;
    this.#device?.neverReopen();
  }

  async close(): Promise<void> {
    await this.#dropping;
    if (this.#rows === "outdated") await this.#dropRows();
    clearTimeout(this.#timer);
    this.#device?.neverReopen();
    this.#device?.close();
  }

  /** Does as much of a request as it can. `led` is the state that the tab shows, if it leads. */
  async exchange(request: Request, led: GroupState | undefined): Promise<Exchanged> {
    if (request.commit && this.#gone.size > 0)
      request = { ...request, commit: this.#doubtGone(request, request.commit) };
    let error: unknown;
    try {
      if (this.where === "device" && (request.adds.length > 0 || request.given)) {
        const news = await this.#add(request).catch((refusal) => void (error = refusal ?? "no reason"));
        if (news) return { news: this.#learn(request, news, led) };
        request = { ...request, adds: [], given: undefined, look: true };
      }
      if (this.where === "device") {
        try {
          return { news: this.#learn(request, await this.#makingRoom(request), led), error };
        } catch (refusal) {
          const deletes = refusal === cleared || (request.commit && isFull(refusal));
          if (!led || !deletes || this.#device!.doubted.size > 0) throw refusal;
          error = refusal;
          return { news: await this.#beginDrain(request, led, refusal === cleared), error };
        }
      }
      const news = await this.#storage.exchange(request);
      // A reload must not bring back rows that are older than those which are about to be shown.
      if (this.where === "memory" && news.changes.length > 0 && this.#rows === "current") await this.#dropRows();
      return { news };
    } catch (failure) {
      return { error: error ?? failure ?? "no reason" };
    }
  }

  /** Whether the device may have a write, though storing it failed. */
  doubts(json: string): boolean {
    return !!this.#device?.doubted.has(json);
  }

  /** What follows an exchange, and need not hold up what is shown. If it fails, the next load reports the writes again. */
  async tidy(added: boolean, told: readonly number[], unheard: ReadonlyMap<number, unknown>): Promise<void> {
    if (this.where !== "device") return;
    if (told.length > 0) await this.#device!.run("write", (tx) => markTold(tx, told, unheard)).catch(() => {});
    if (added) await this.#reserve!.take();
  }

  /** Whether the device has a queue, by the database or else by the note. It is undefined if neither can tell. */
  async hasQueue(): Promise<boolean | undefined> {
    const numbers = await this.#queued();
    return numbers ? numbers.length > 0 : this.#noted();
  }

  /** Goes on in memory, since the device could not be read at the start. Only making a new database needs room. */
  async neverRead(error: unknown): Promise<void> {
    this.#storage = new MemoryStorage(firstState);
    this.#behind = async () => this.#noted(error) ?? !isFull(error);
    if (!isFull(error)) await this.#dropRows(); // they may be what cannot be read
  }

  /** Goes on in memory as a new client, which gives up the writes up to `last`: any that are `unsettled` stay the device's. */
  async leave(state: GroupState, last: number, unsettled: boolean): Promise<void> {
    if (this.where === "draining" && !unsettled && !(await this.#queued())?.length) this.#note(false);
    const sent = Math.max(last, state.settled);
    this.#storage = new MemoryStorage({ ...state, client: "", inserts: undefined, sent, offset: state.settled });
    // What other tabs queue from now on does not hold this one up.
    let [behind, upTo] = [true, undefined as number | undefined];
    this.#behind = async () => {
      if (!behind) return false;
      const numbers = await this.#queued(upTo);
      upTo ??= numbers?.at(-1);
      return (behind = numbers ? numbers.length > 0 : (this.#noted() ?? unsettled));
    };
    await this.#behind();
  }

  /** Whether a write that this tab sent now could be undone by an earlier one, which waits on the device. */
  wouldOvertake(): Promise<boolean> {
    return this.#behind();
  }

  async #add(request: Request): Promise<News> {
    const { adds, seen } = request;
    const sets = adds.length > 0 && !(this.#noted() ?? seen.last > seen.settled);
    if (adds.length > 0) this.#note(true); // the note must never be behind the device
    try {
      return await this.#device!.exchange(request);
    } catch (error) {
      // Only the tab that set the note takes it back. Another may have read it as a queue.
      if (sets && this.#device!.doubted.size === 0) this.#note(false);
      throw error;
    }
  }

  /** A commit for which there is no room gets the reserve's, and does without its snapshot. */
  async #makingRoom(request: Request): Promise<News> {
    let { commit } = request;
    try {
      return await this.#device!.exchange(request);
    } catch (error) {
      if (!commit || !isFull(error)) throw error;
    }
    await this.#reserve!.release();
    if (commit.snapshot) commit = { ...commit, snapshot: undefined, state: { ...commit.state, residue: true } };
    return this.#device!.exchange({ ...request, commit });
  }

  async #beginDrain(request: Request, base: GroupState, isCleared: boolean): Promise<News> {
    // A tab that takes the lead of a cleared database cannot tell how far the last leader got.
    if (isCleared && request.wantQueries) for (let n = base.settled + 1; n <= base.sent; n++) this.#gone.add(n);
    const drain = new Drain(this.#device!, base);
    const news = await drain.exchange(request);
    this.#storage = drain;
    return news;
  }

  #learn({ seen, wantQueries }: Request, news: News, led: GroupState | undefined): News {
    const waiting = news.last > news.state.settled;
    // A new tab may find the database empty because it was cleared, while the leader is still sending the queue.
    if (waiting || led || news.state.settled > seen.settled) this.#note(waiting);
    if (wantQueries) this.#gone.clear();
    for (const number of news.gone ?? []) this.#gone.add(number);
    return news;
  }

  /** The ledger's silence on a write means that it was saved, but not if the ledger may have forgotten it. */
  #doubtGone({ seen }: Request, commit: Commit): Commit {
    const outcomes = new Map(commit.outcomes);
    for (const number of this.#gone) {
      if (number <= seen.settled) this.#gone.delete(number);
      else if (number <= commit.state.settled && !outcomes.has(number)) outcomes.set(number, unrecorded);
    }
    return { ...commit, outcomes };
  }

  async #queued(upTo?: number): Promise<number[] | undefined> {
    const read = this.#device!.run("read", async (tx) => readQueue(tx, (await readState(tx)).settled, upTo));
    return (await read.catch(() => undefined))?.map(([number]) => number);
  }

  #noted(error?: unknown): boolean | undefined {
    return this.#driver?.queueNote?.get(this.#name, error);
  }

  #note(queued: boolean): void {
    if (!this.#loggedOut) this.#driver?.queueNote?.set(this.#name, queued);
  }

  /** If it fails, it is tried again until the tab closes. */
  #dropRows(): Promise<void> | undefined {
    clearTimeout(this.#timer);
    this.#rows = "outdated";
    return (this.#dropping = this.#device
      ?.delete((tx) => tx.delete("log", 0, END))
      .catch((error) => (error === cleared ? undefined : Promise.reject(error)))
      .then(
        () => void (this.#rows = "dropped"),
        () => void (this.#timer = setTimeout(() => this.#dropRows(), RETRY_MS)),
      ));
  }
}
