/**
 * Settles a queue through a device that had no room for a commit. Each commit first deletes the writes that it settles and
 * the rows that it outdates, or else fails, so a later start finds nothing that contradicts what was shown. It then puts
 * the outcomes and ids into the room that this has made, if there is any. No write is added meanwhile.
 *
 * The stored state counts all these writes as pending. One that it does not mark as sent carries its name, so that a node
 * applies it once.
 */
import { blockName, blockOf, idsIn } from "../write/ids.ts";
import { cleared, type Device } from "./device.ts";
import type { StorageTransaction } from "./driver.ts";
import { dropRows, putState, readQueue, readState } from "./records.ts";
import { inMemory, type Commit, type GroupState, type News, type Request, type Settlement } from "./storage.ts";

/** This tab cannot send the rest of the queue, however long it waits: another tab has taken it on, or the group's id is void. */
export const superseded = new Error("the queue is left to another tab, or the next load");

interface Queued {
  readonly number: number;
  readonly name?: string;
  readonly block?: number;
  /** The names of the other blocks whose ids it may use. */
  readonly uses: readonly number[];
}

function parse([number, json]: readonly [number, string]): Queued {
  try {
    const { name, block, uses = [] } = JSON.parse(json);
    const others = idsIn(json).flatMap((id) => (blockOf(id) === block ? [] : blockName(blockOf(id))));
    return { number, name, block, uses: [...uses, ...others] };
  } catch {
    return { number, uses: [] };
  }
}

/** Those `writes` whose temporary ids one of the `children` uses. */
function parentsOf(writes: readonly Queued[], children: readonly Queued[]): Queued[] {
  const used = new Set(children.flatMap(({ uses }) => uses));
  return writes.filter(({ block }) => block && used.has(blockName(block)));
}

/**
 * `state` is the one that the device has. `keepAfter` is told the number of a write. A later start could learn the ids of
 * the writes after that one only from the ledger, which must keep their results.
 */
export function drain(
  device: Device,
  state: GroupState,
  announce: (commit: Commit) => void,
  keepAfter: (number: number) => void,
) {
  const { commits, settled } = state;
  const memory = inMemory(state);
  const unrecorded = new Map<number, Settlement>();
  /** The first write that this tab has yet to settle. If that has gone, another tab has drained it. */
  let next: number | undefined;

  /** Gives the queue as it was, and the saved writes that it leaves, since the rest of the queue uses their ids. */
  async function shed(tx: StorageTransaction, after: GroupState, outdated: boolean) {
    const queue = (await readQueue(tx, settled)).map(parse);
    const overtaken = next && !queue.some(({ number }) => number === next);
    if (overtaken || (await readState(tx)).commits !== commits) throw superseded;
    const rest = queue.filter(({ number }) => number > after.settled);
    const ended = queue.filter(({ number }) => number <= after.settled);
    const parents = parentsOf(ended, rest).filter(({ block }) => after.ids?.[block!]);
    for (const write of ended) if (!parents.includes(write)) tx.delete("writes", write.number - 1, write.number);
    // Rows can be synced again, so they also make way for a parent's ids.
    if (outdated || parents.length > 0) dropRows(tx);
    next = rest[0]?.number;
    return [queue, parents] as const;
  }

  async function record(tx: StorageTransaction, { client, offset, ids, makers }: GroupState): Promise<boolean> {
    const stored = await readState(tx);
    if (stored.commits !== commits) return false;
    putState(tx, { ...stored, ...(client && { client, offset }), ids, makers });
    for (const [number, outcome] of unrecorded) tx.put("writes", number, [number, outcome]);
    return true;
  }

  return async (request: Request, leading?: unknown): Promise<News> => {
    const { commit, wantQueries } = request;
    const after = commit?.state ?? state;
    const gone = new Map<number, undefined>();
    if (state.client && after.client !== state.client) throw superseded;
    if (commit) announce(commit);
    try {
      const [queue, [parent]] = await device.delete((tx) => shed(tx, after, !!commit?.changes.length));
      for (const { number } of queue) {
        if (number > state.settled && number <= after.settled)
          unrecorded.set(number, commit!.outcomes.get(number) ?? { status: "saved" });
      }
      const recorded = await device.run("durable write", (tx) => record(tx, after)).catch(() => false);
      if (recorded) unrecorded.clear();
      // A later start would get another id. Names keep it from repeating these writes, but it could not read their results.
      else if (after.client !== state.client && (queue.some(({ name }) => !name) || parentsOf(queue, queue).length > 0))
        throw new Error("there is no room for the client's id");
      keepAfter(parent && !recorded ? parent.number - 1 : Infinity);
    } catch (error) {
      if (error !== cleared || !leading) throw error;
      keepAfter(Infinity); // all is deleted
      // A tab that takes the lead of a cleared database cannot tell how far the last leader got.
      if (wantQueries) for (let n = state.settled + 1; n <= state.sent; n++) gone.set(n, undefined);
    }
    state = after;
    return { ...(await memory({ ...request, adds: [] })), gone };
  };
}
