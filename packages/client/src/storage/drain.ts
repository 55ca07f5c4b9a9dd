/**
 * Settles a queue through a device that can only delete. Each commit deletes the writes that it settles and the rows that
 * it outdates, or else fails, so a later start finds nothing that contradicts what was shown. No write is added meanwhile.
 *
 * The stored state stays as it was. A write that it does not mark as sent carries its name, so that a node applies it once.
 */
import { blockName, blockOf, idsIn } from "../write/ids.ts";
import { cleared, type DeviceStorage } from "./device.ts";
import type { StorageTransaction } from "./driver.ts";
import { END, putState, readQueue, readState } from "./records.ts";
import { MemoryStorage, type Commit, type GroupState, type News, type Request, type Storage } from "./storage.ts";

/** This tab cannot send the rest of the queue, however long it waits: another tab has committed, or the group's id is void. */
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

export class Drain implements Storage {
  /** A later start can learn the ids of the writes after this one only from the ledger, which must keep their results. */
  forgettable = Infinity;
  readonly #device: DeviceStorage;
  readonly #base: GroupState;
  readonly #memory: MemoryStorage;
  #client: string;

  /** `base` is the state that the device has. */
  constructor(device: DeviceStorage, base: GroupState) {
    this.#device = device;
    this.#base = base;
    this.#client = base.client;
    this.#memory = new MemoryStorage(base);
  }

  async exchange(request: Request): Promise<News> {
    const { commit } = request;
    if (commit) {
      if (this.#client && commit.state.client !== this.#client) throw superseded;
      try {
        const parents = await this.#device.delete((tx) => this.#shed(tx, commit));
        const kept = parents.length > 0 && !(await this.#storeIds(parents, commit.state));
        this.forgettable = kept ? parents[0]!.number - 1 : Infinity;
      } catch (error) {
        if (error !== cleared) throw error;
        this.forgettable = Infinity; // all is deleted
      }
      this.#client = commit.state.client;
    }
    return this.#memory.exchange({ ...request, adds: [] });
  }

  /** Returns the saved writes that it leaves, since the rest of the queue uses their ids. */
  async #shed(tx: StorageTransaction, { state, changes }: Commit): Promise<Queued[]> {
    const base = this.#base;
    const [stored, records] = await Promise.all([readState(tx), readQueue(tx, base.settled)]);
    if (stored.commits !== base.commits) throw superseded;
    const queue = records.map(parse);
    // A later start would get another id. Names keep it from repeating these writes, but it could not read their results.
    if (!base.client && state.client && (queue.some(({ name }) => !name) || parentsOf(queue, queue).length > 0))
      throw new Error("there is no room for the client's id");
    const rest = queue.filter(({ number }) => number > state.settled);
    const saved = queue.filter(({ number, block = 0 }) => number <= state.settled && state.ids?.[block]);
    const parents = parentsOf(saved, rest);
    let after = base.settled;
    for (const number of [...parents.map(({ number }) => number), state.settled + 1]) {
      tx.delete("writes", after, number - 1);
      after = number;
    }
    if (changes.length > 0) tx.delete("log", 0, END);
    return parents;
  }

  /** Puts their real ids in the place of some writes, if the deletions have made room for that. */
  #storeIds(parents: readonly Queued[], state: GroupState): Promise<boolean> {
    const theirs = <T>(byBlock: Readonly<Record<string, T>> = {}) =>
      Object.fromEntries(parents.flatMap(({ block }) => (block! in byBlock ? [[block!, byBlock[block!]!]] : [])));
    const store = async (tx: StorageTransaction) => {
      const stored = await readState(tx);
      if (stored.commits !== this.#base.commits) return false;
      const made = { ...stored.makers?.[state.client], ...theirs(state.makers?.[state.client]) };
      putState(tx, {
        ...stored,
        makers: { ...stored.makers, [state.client]: made },
        ids: { ...stored.ids, ...theirs(state.ids) },
      });
      for (const { number } of parents) tx.delete("writes", number - 1, number);
      return true;
    };
    return this.#device.run("durable write", store).catch(() => false);
  }
}
