/**
 * The writes that need a person: those that were held or rejected. They lie in `writes`, above every queued one. A write
 * moves between the queue and this list in one transaction, so it is always in exactly one of them.
 */
import type { Outcome } from "../api.ts";
import type { StorageTransaction } from "./driver.ts";
import { END } from "./log.ts";

export type Failure = Exclude<Outcome, { status: "saved" }>;

/** A kept write's key is its number plus this. */
export const KEPT = 2 ** 52;
/** A whole queue may be rejected. */
export const REJECTED_KEPT = 10_000;

export interface Kept {
  readonly number: number;
  readonly json: string;
  readonly failure: Failure;
  /** The basis with which it was sent, if it had one. */
  readonly basis?: string | undefined;
  /** The origin by which Postgres knows it, if it has one. */
  readonly origin?: string | undefined;
  /** It may have been saved, whatever the generation. */
  readonly unsure?: boolean | undefined;
}

/** The list, oldest first. One that was read from the device has the `stamp` that it had there. */
export interface KeptList {
  readonly writes: readonly Kept[];
  readonly stamp?: number | undefined;
}

export const isHeld = ({ failure }: Pick<Kept, "failure">) => failure.code === "held";

/** Adds to a list, and leaves out all but the latest rejected writes. */
export function withKept(list: readonly Kept[], fresh: readonly Kept[]): Kept[] {
  const all = [...list, ...fresh];
  const evicted = new Set(all.filter((kept) => !isHeld(kept)).slice(0, -REJECTED_KEPT));
  return all.filter((kept) => !evicted.has(kept));
}

/**
 * The stamp spares a tab from reading a list that it has. It is random, and under a number in `meta`, so that a device with
 * no room can delete it along with a write. A list without a stamp is read each time.
 */
const STAMP = 2;

/** The outcome of a retry that has come second. */
export const notKept: Failure = { status: "unknown", code: "not_kept", message: "it was retried or discarded before" };

const damaged: Failure = { status: "unknown", code: "held", message: "it was damaged on the device" };

function keptOf([key, record]: readonly [number, unknown]): Kept {
  const { json, failure } = Object(record);
  const sound = typeof json === "string" && typeof failure?.code === "string" && typeof failure.message === "string";
  return { ...(sound ? (record as Kept) : { json: "", failure: damaged, unsure: true }), number: key - KEPT };
}

/** Gives nothing if the list still has the stamp that was `seen`. */
export async function readKept(tx: StorageTransaction, seen?: number): Promise<KeptList | undefined> {
  const [record] = await tx.range("meta", STAMP - 1, STAMP);
  const stamp = typeof record?.[1] === "number" ? record[1] : undefined;
  return stamp && stamp === seen ? undefined : { writes: (await tx.range("writes", KEPT, END)).map(keptOf), stamp };
}

/** It needs no room. */
export function dropKept(tx: StorageTransaction, number: number): void {
  tx.delete("writes", KEPT + number - 1, KEPT + number);
  tx.delete("meta", STAMP - 1, STAMP);
}

/** Stores what differs between two lists. */
export function putKept(tx: StorageTransaction, before: readonly Kept[], writes: readonly Kept[]): KeptList {
  const [had, has] = [new Set(before), new Set(writes)];
  for (const kept of before) if (!has.has(kept)) dropKept(tx, kept.number);
  for (const kept of writes) if (!had.has(kept)) tx.put("writes", KEPT + kept.number, kept);
  // The time counts too, since an app may seed `Math.random` alike in each run.
  const stamp = Date.now() + Math.random();
  tx.put("meta", STAMP, stamp);
  return { writes, stamp };
}
