/**
 * Settles a queue through a device that had no room for a commit. Each commit first deletes the writes that it settles and
 * the rows that it outdates, or else fails, so a later start finds nothing that contradicts what was shown. It then puts
 * the outcomes and ids into the room that this has made, if there is any. No write is added meanwhile. Postgres
 * remembers the ids too, so nothing waits for that room.
 *
 * The stored state counts all these writes as pending. One that it does not mark as sent carries its name, so that a node
 * applies it once. A held write is not deleted: it stays in the queue, and in the ledger, until there is room to list it.
 */
import { attempt } from "../attempt.ts";
import { cleared, type Device } from "./device.ts";
import type { StorageTransaction } from "./driver.ts";
import { readFiles, type FileList } from "./files.ts";
import { isHeld, putKept, readKept, withKept, type Kept } from "./kept.ts";
import { dropRows } from "./log.ts";
import { putState, readQueue, readState } from "./records.ts";
import { inMemory, type Commit, type GroupState, type News, type Request, type Settlement } from "./storage.ts";

/** This tab cannot send the rest of the queue, however long it waits: another tab has taken it on, or the group's id is void. */
export const superseded = new Error("the queue is left to another tab, or the next load");

function hasName(json: string): boolean {
  return !!attempt(() => JSON.parse(json).name);
}

/** The failed writes that a drain has settled and could not yet put on the device's list, in order. */
export type Unkept = Map<number, Kept>;

/** `state` is the one that the device has. */
export function drain(device: Device, state: GroupState, announce: (commit: Commit) => void, unkept: Unkept) {
  const { commits, settled } = state;
  const memory = inMemory(state);
  const unrecorded = new Map<number, Settlement>();
  /** The first write that this tab has yet to settle. If that has gone, another tab has drained it. */
  let next: number | undefined;

  const stays = (number: number) => unkept.has(number) && isHeld(unkept.get(number)!);

  /** Gives the queue as it was. */
  async function shed(tx: StorageTransaction, after: GroupState, outdated: boolean) {
    const queue = await readQueue(tx, settled);
    const overtaken = next && !queue.some(([number]) => number === next);
    if (overtaken || (await readState(tx)).commits !== commits) throw superseded;
    for (const [number] of queue)
      if (number <= after.settled && !stays(number)) tx.delete("writes", number - 1, number);
    // Rows can be synced again, so they also make way for new ids.
    if (outdated || after.ids !== state.ids) dropRows(tx);
    next = queue.find(([number]) => number > after.settled)?.[0];
    return queue;
  }

  async function record(tx: StorageTransaction, after: GroupState): Promise<boolean> {
    const { client, offset, ids, idSources } = after;
    const stored = await readState(tx);
    if (stored.commits !== commits) return false;
    putState(tx, { ...stored, ...(client && { client, offset }), ids, idSources });
    for (const [number, outcome] of unrecorded) tx.put("writes", number, [number, outcome]);
    return true;
  }

  async function keep(tx: StorageTransaction): Promise<boolean> {
    const [stored, list] = await Promise.all([readState(tx), readKept(tx)]);
    if (stored.commits !== commits) return false;
    for (const { number, failure } of unkept.values()) if (stays(number)) tx.put("writes", number, [number, failure]);
    putKept(tx, list!.writes, withKept(list!.writes, [...unkept.values()]));
    return true;
  }

  return async (request: Request, leading?: unknown): Promise<News> => {
    const { commit, wantQueries } = request;
    const after = commit?.state ?? state;
    const gone = new Map<number, undefined>();
    let files: FileList | undefined;
    if (state.client && after.client !== state.client) throw superseded;
    if (commit) announce(commit);
    for (const kept of commit?.kept ?? []) unkept.set(kept.number, kept);
    try {
      const queue = await device.delete((tx) => shed(tx, after, !!commit?.changes.length));
      if (request.look) files = await device.run("read", (tx) => readFiles(tx, request.files));
      for (const [number] of queue) {
        if (number > state.settled && number <= after.settled && !stays(number))
          unrecorded.set(number, commit!.outcomes.get(number) ?? { status: "saved" });
      }
      const recorded = await device.run("durable write", (tx) => record(tx, after)).catch(() => false);
      if (recorded) unrecorded.clear();
      // A later start would get another id, and only names keep it from repeating these writes.
      else if (after.client !== state.client && !queue.every(([, json]) => hasName(json)))
        throw new Error("there is no room for the client's id");
      if (unkept.size > 0 && (await device.run("durable write", keep).catch(() => false))) unkept.clear();
    } catch (error) {
      if (error !== cleared || !leading) throw error;
      unkept.clear();
      // A tab that takes the lead of a cleared database cannot tell how far the last leader got.
      if (wantQueries) for (let n = state.settled + 1; n <= state.sent; n++) gone.set(n, undefined);
    }
    state = after;
    return { ...(await memory({ ...request, adds: [] })), gone, files };
  };
}
