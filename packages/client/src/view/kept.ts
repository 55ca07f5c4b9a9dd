/** A tab's copy of the list of held and rejected writes. It changes in the same step as the pending writes. */
import { isHeld, type Kept, type KeptList } from "../storage/kept.ts";
import { own } from "../query/ast.ts";
import type { GroupState } from "../storage/storage.ts";
import type { Tried } from "../sync/messages.ts";
import { generationOf } from "../sync/basis.ts";
import { liveRecord } from "../live.ts";
import type { WriteBody } from "../write/guess.ts";

export interface Listed extends Kept {
  readonly body: WriteBody;
  readonly held: boolean;
  readonly maybeSaved: boolean;
}

/** A retry that fails goes back to its first try's place, so that a later edit is still retried after it. */
export const placeOf = ({ body, number }: Listed) => body.place ?? number;

export function newKeptWrites() {
  const shown = liveRecord({ writes: [] as readonly Listed[] });
  let all: readonly Listed[] = [];
  let generation = generationOf();
  let tried: Tried | undefined;
  /** Those that this tab has retried or discarded, and that storage has yet to take off. */
  const leaving = new Set<number>();
  /** A list that was read just before a discard may still have its write. */
  const discarded = new Set<number>();
  let changed = false;

  /** Within a generation, Postgres knows whether a write was saved. */
  const mayBeSaved = (kept: Kept) =>
    !!kept.unsure || (isHeld(kept) && (generationOf(kept.basis) !== generation || wasTried(kept)));

  function wasTried({ origin = "" }: Kept): boolean {
    const [launch, number] = origin.split(".");
    return !!own(tried, launch!)?.some(([first, last]) => first <= Number(number) && Number(number) <= last);
  }

  const kept = {
    /** That of the stored list, as this tab last read it. */
    stamp: undefined as number | undefined,
    /** How many of those that are shown are held. */
    held: 0,
    all: () => all,
    shown: () => shown.current.writes,
    subscribe: (listener: () => void) => shown.subscribe(() => listener()),
    tell: shown.tell,

    /** Takes the stored list, unless that is as before, and the stored state. */
    take(list: KeptList | undefined, state: GroupState, bodyOf: (kept: Kept) => WriteBody): void {
      const isAsBefore =
        generationOf(state.line) === generation && JSON.stringify(state.tried) === JSON.stringify(tried);
      if (!list && isAsBefore) return;
      [generation, tried] = [generationOf(state.line), state.tried];
      const known = new Map(all.map((one) => [one.number, one]));
      all = (list?.writes ?? all)
        .filter(({ number }) => !discarded.has(number))
        .map((one) => {
          const [old, maybeSaved] = [known.get(one.number), mayBeSaved(one)];
          if (old?.json === one.json && old.maybeSaved === maybeSaved) return old;
          return { ...one, body: bodyOf(one), held: isHeld(one), maybeSaved };
        })
        .sort((a, b) => placeOf(a) - placeOf(b));
      if (list) kept.stamp = list.stamp;
      changed = true;
    },

    clear(): void {
      [all, changed] = [[], true];
    },

    /** Whether a write is on the list, and not on its way off. */
    has: (number: number) => !leaving.has(number) && all.some((one) => one.number === number),

    /** Hides a write until the returned function is called. By then, storage has taken it off, or refused to. */
    hide({ number, held }: Listed): () => void {
      leaving.add(number);
      if (held) kept.held--;
      changed = true;
      return () => void (changed = leaving.delete(number) || changed);
    },

    drop(number: number): void {
      discarded.add(number);
      all = all.filter((one) => one.number !== number);
    },

    /** Makes what has changed current. `tell` then calls the listeners. */
    update(): void {
      if (!changed) return;
      changed = false;
      const [before, writes] = [kept.shown(), all.filter(({ number }) => !leaving.has(number))];
      kept.held = writes.filter(({ held }) => held).length;
      if (writes.length !== before.length || writes.some((one, i) => one !== before[i])) shown.current = { writes };
    },
  };
  return kept;
}
