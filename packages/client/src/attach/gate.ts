/**
 * Takes the new writes that name a file, or must follow one that does, and puts them on a shelf instead of into the queue.
 * It shows the shelf's writes among the pending ones, whichever tab made them, until the queue's own take their places.
 */
import { isFull } from "../storage/device.ts";
import { notKept, type Failure } from "../storage/kept.ts";
import type { Settlement } from "../storage/storage.ts";
import type { Group } from "../tabs/group.ts";
import { loggedOut } from "../tabs/logout.ts";
import type { PendingWrite } from "../view/screen.ts";
import { unconditional } from "../write/conditions.ts";
import { newLaunch } from "../write/launch.ts";
import { keysIn, keysInValue } from "./keys.ts";
import { newOrder } from "./order.ts";
import type { Contents } from "./parts.ts";
import {
  addWrite,
  dropCopying,
  fateOf,
  fileOf,
  type Fate,
  type FileInfo,
  type Shelf,
  type WaitingWrite,
} from "./shelf.ts";
import type { Store } from "./store.ts";

// Each change rewrites the whole shelf.
const MAX_WAITING = 1000;
const MAX_WAITING_LENGTH = 4 << 20;
/** Postgres remembers 64 gaps in the origins of one launch, so no write is passed by too many of its own. */
const ORIGINS_PER_LAUNCH = 64;

const rejected = (code: string, message: string): Failure => ({ status: "rejected", code, message });
export const cancelled = rejected("cancelled", "its attachment was cancelled");
const noRoom = rejected("no_room", "the device has no room for the attachment: make room, and attach it again");
const tooMany = rejected("too_many_writes", `${MAX_WAITING} writes, or 4 MiB of them, wait for uploads already`);
const lost: Failure = {
  status: "unknown",
  code: "storage",
  message: "storage failed while it waited for an upload; it may be sent after a reload",
};

/** A file that the app has added, and that no stored write names yet. Only this page has it. */
export interface Draft extends FileInfo {
  readonly contents: Contents;
}

interface Aside extends WaitingWrite {
  readonly undoes?: boolean;
  /** It is there once storing has begun, and undefined if the device was full then. */
  store?: Store | undefined;
  /** A revision by which it had been stored. */
  since?: number;
}

export interface GateHost {
  /** Where new writes go. There is none while the device is full. */
  store(): Store | undefined;
  readonly drafts: Map<string, Draft>;
  /** Why this page has given up a draft or a write, by its key or id. */
  readonly refused: Map<string, Failure>;
  /** Runs `work` so that other tabs can tell whether this one is still copying. */
  copying(work: () => Promise<void>): Promise<void>;
  draftsChanged(): void;
}

function newOrigins(): () => string {
  let [launch, count] = [newLaunch(), 0];
  return () => (++count % ORIGINS_PER_LAUNCH ? launch : (launch = newLaunch())).name();
}

function failureOf(error: unknown, inDoubt: boolean): Failure {
  if (isFull(error)) return noRoom;
  if ((error as Failure | undefined)?.status) return error as Failure;
  return inDoubt ? lost : rejected("storage", `the attachment could not be stored: ${error}`);
}

export function newGate(group: Group, host: GateHost) {
  const { screen } = group;
  const { drafts, refused } = host;
  const asides = new Map<PendingWrite, Aside>();
  /** Those that a shelf in memory has handed back. */
  const released = new WeakSet<PendingWrite>();
  const nextOrigin = newOrigins();
  /** Writes are stored in the order in which they were made. */
  let storing = Promise.resolve();

  function settle(write: PendingWrite, outcome: Settlement): void {
    asides.delete(write);
    screen.settle((other) => (other === write ? outcome : undefined));
  }

  /** A retry uploads its files again, since a backend may delete those that no row names. A condition stores no key. */
  function awaitedFiles(write: PendingWrite): string[] {
    const shelf = host.store()?.shelf;
    const keys = write.body.ops ? [...new Set(keysInValue(unconditional(write.body).ops))] : keysIn(write);
    return keys.filter((key) => {
      const file = shelf && fileOf(shelf, key);
      if (file) return file.state !== "uploaded" || !!write.takes;
      return drafts.has(key) || refused.has(key) || (shelf && fateOf(shelf, key) === "cancelled");
    });
  }

  function setAside(write: PendingWrite): boolean {
    if (released.has(write) || write.waits || write.body.barrier) return false;
    const order = newOrder(group.config.schema, screen.state.ids);
    const files = awaitedFiles(write);
    const before = [...asides.keys()].filter((waiting) => order.mustFollow(write, waiting));
    if (files.length + before.length === 0) return false;
    const root = before.find((waiting) => order.isWithin(write, waiting));
    const idOf = (waiting: PendingWrite) => asides.get(waiting)!.id;
    const [after, within, undoes] = [before.map(idOf), root && idOf(root), root && order.undoes(write, root)];
    const removes = before.flatMap((waiting) => order.removes(write, waiting));
    const json = write.json!;
    asides.set(write, {
      id: nextOrigin(),
      json,
      files,
      after,
      within,
      undoes,
      removes: removes[0] ? removes : undefined,
    });
    return (write.aside = true);
  }

  /** Throws if the write is no longer wanted. */
  function check({ files, within = "" }: Aside): void {
    if (group.ended === loggedOut) throw { status: "rejected", ...loggedOut };
    for (const id of [...files, within]) if (refused.has(id)) throw refused.get(id);
  }

  async function shelve({ takes }: PendingWrite, aside: Aside, store: Store): Promise<void> {
    const { id, json, files, after, within, removes, undoes = false } = aside;
    await store.change(async (shelf, takeKept) => {
      if (shelf.writes.some((other) => other.id === id) || fateOf(shelf, id)) return;
      check(aside);
      const length = shelf.writes.reduce((sum, other) => sum + other.json.length, json.length);
      if (!undoes && (shelf.writes.length >= MAX_WAITING || length > MAX_WAITING_LENGTH)) throw tooMany;
      if (files.some((key) => drafts.has(key) && !fileOf(shelf, key))) throw new Error("it was removed meanwhile");
      if (takes && !(await takeKept(takes))) throw notKept;
      for (const file of shelf.files) if (takes && files.includes(file.key)) file.state = "waiting";
      addWrite(shelf, { id, json, files, after, within, removes }, undoes);
    });
    aside.since ??= store.shelf.revision;
  }

  async function keep(write: PendingWrite, aside: Aside, store: Store | undefined): Promise<void> {
    const fresh = aside.files.flatMap((key) => drafts.get(key) ?? []);
    let inDoubt = false;
    try {
      check(aside);
      if (!store) throw noRoom;
      for (const { contents, ...info } of fresh) await store.copy(info, contents, () => check(aside));
      inDoubt = true;
      await shelve(write, aside, store);
      stored(write, store);
    } catch (error) {
      const failure = failureOf(error, inDoubt);
      const keys = fresh.map(({ key }) => key);
      for (const id of [...keys, aside.id]) refused.set(id, failure);
      await store?.change((shelf) => dropCopying(shelf, keys)).catch(() => {}); // or else the next start does
      await screen.idle(() => (settle(write, failure), screen.show()));
    }
    for (const { key } of fresh) drafts.delete(key);
    host.draftsChanged();
  }

  function stored(write: PendingWrite, { durable }: Store): void {
    if (write.takes) screen.kept.drop(write.takes);
    write.promises?.queued(durable);
  }

  /** A write may need those that were made before it, so it is stored only after them. */
  function storeNext(): void {
    for (const write of screen.pending) {
      if (write.number === undefined && !write.aside) return;
      const aside = asides.get(write);
      if (!aside || "store" in aside) continue;
      const store = (aside.store = host.store());
      storing = storing.then(() => host.copying(() => keep(write, aside, store)));
    }
  }

  function depart(write: PendingWrite, fate: Fate | undefined): void {
    if (!fate || fate === "cancelled" || fate === "needless")
      return settle(write, fate ? (fate === "needless" ? { status: "saved" } : cancelled) : lost);
    asides.delete(write);
    released.add(write);
    // The queue has it under a number, unless it has been settled since.
    const queued = screen.pending.find(({ number }) => number === fate);
    const inMemory = typeof fate !== "number";
    const now = inMemory ? {} : { number: fate, json: queued?.json, body: queued?.body ?? write.body };
    Object.assign(write, now, { aside: false });
    if (fate === "refused") {
      const json = JSON.stringify({ ...JSON.parse(write.json!), refused: true });
      Object.assign(write, { json, body: { ...write.body, refused: true } });
    }
    const place = ({ number }: PendingWrite) => number ?? Number.MAX_SAFE_INTEGER;
    const others = screen.pending.filter((other) => other !== write && other !== queued);
    screen.pending = [...others, write].sort((a, b) => place(a) - place(b));
    screen.replica.rebase();
    if (inMemory) group.wake();
  }

  /** Makes the screen's writes agree with a shelf. It is called in `idle`, before `show`. */
  function follow(store: Store, shelf: Shelf, parse?: (json: string) => PendingWrite): void {
    const waiting = new Map(shelf.writes.map((write) => [write.id, write]));
    const mine = new Map(
      Array.from(asides).flatMap(([write, { id, store: at }]) => (at === store ? [[id, write]] : [])),
    );
    for (const [id, fate] of shelf.left) {
      const write = mine.get(id);
      if (!write) continue;
      stored(write, store);
      depart(write, fate);
    }
    for (const [id, write] of mine) {
      const since = asides.get(write)?.since ?? Infinity;
      if (!waiting.delete(id) && since <= shelf.revision) depart(write, undefined);
    }
    for (const theirs of parse ? waiting.values() : []) {
      const write = Object.assign(parse!(theirs.json), { number: undefined, aside: true });
      asides.set(write, { ...theirs, store, since: shelf.revision });
      screen.pending.push(write);
    }
  }

  return {
    admit: (writes: PendingWrite[]) => writes.filter((write) => !setAside(write)),
    storeNext,
    follow,
    /** The tab no longer reads this store's queue, so it cannot tell how these writes end. */
    abandon(store: Store): void {
      for (const [write, aside] of asides) if (aside.store === store && aside.since) depart(write, undefined);
    },
    stored: () => storing,
  };
}
