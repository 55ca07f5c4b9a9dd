/** Tells which run of a mutator, and which of its transactions, the running code belongs to. */
import { AsyncLocalStorage } from "node:async_hooks";
import type { Turn } from "./turns.ts";

export interface Run {
  /** Hears of a rejection that has no handler, also after the run has ended. */
  unhandled(error: unknown, promise: Promise<unknown>): void;
  /** That rejection has got a handler after all. */
  handled(promise: Promise<unknown>): void;
}

type Storage = AsyncLocalStorage<{ readonly run: Run; readonly turn: Turn }>;

/** Taken now, so that a test's fake timers do not stop it. */
export const later: (callback: () => void) => unknown = globalThis.setImmediate ?? setTimeout;

/** By then, all code that waits for nothing has run, and every rejection so far that has no handler has been reported. */
export const nextTask = () => new Promise<void>((resolve) => later(resolve));

/** With these options, Node deals with an unhandled rejection although it has a listener. */
const reportsAnyway = () =>
  /--unhandled-rejections[= ](strict|warn)(?!-)/.test([process.env.NODE_OPTIONS, ...process.execArgv].join(" "));

/** Gives a mutator's unhandled rejections to its run, and leaves all others to Node. */
function watchedStorage(): Storage {
  const storage: Storage = new AsyncLocalStorage();
  const owners = new WeakMap<Promise<unknown>, Run>();
  // It goes first, since a listener that was added with `once` is no longer counted after its turn.
  const listen = () => process.off("unhandledRejection", hear).prependListener("unhandledRejection", hear);
  function hear(error: unknown, promise: Promise<unknown>): void {
    const run = storage.getStore()?.run;
    if (run) return owners.set(promise, run) && run.unhandled(error, promise);
    if (process.listenerCount("unhandledRejection") > 1 || reportsAnyway()) return;
    // This listener has kept Node from doing what it would have done. So Node gets the rejection again, between two
    // callbacks that are next to each other, where no mutator's can be missed.
    later(() => (process.off("unhandledRejection", hear), void Promise.reject(error)));
    later(listen);
  }
  // Edge runtimes have no such events. There only `Operation` notices a failure that nobody awaits.
  if (typeof globalThis.process?.prependListener === "function")
    listen().on("rejectionHandled", (promise) => owners.get(promise)?.handled(promise));
  return storage;
}

/** Copies of this package share one, or each would take the other's listener for the app's. */
const storage = () => ((globalThis as Record<symbol, Storage>)[Symbol.for("levada.context.1")] ??= watchedStorage());

/** Whatever `work` calls, at once or after any wait, is in this turn. */
export const within = <T>(run: Run, turn: Turn, work: () => T): T => storage().run({ run, turn }, work);

/** The turn of that run which the running code is in, if it is that run's code. */
export function turnIn(run: Run): Turn | undefined {
  const context = storage().getStore();
  return context?.run === run ? context.turn : undefined;
}
