/**
 * Follows a mutator's code across its awaits, timers and requests. The order of its statements cannot tell two things that
 * decide whether a write is whole: which statements were meant to be inside a savepoint, and whether a helper that nobody
 * awaits has failed.
 */
import { AsyncResource, createHook, executionAsyncResource, type AsyncHook } from "node:async_hooks";

/** What is known of the code that made a promise, a timer or a request, and so of the code that runs when that ends. */
interface Mark {
  readonly trace: Trace;
  /** The number of the latest savepoint that the code has waited for, or 0. */
  readonly savepoint: number;
}

/** Taken now, so that a test's fake timers do not stop them. */
const later: (callback: () => void) => unknown = globalThis.setImmediate ?? setTimeout;
const { nextTick } = process;

/** By then, Node has reported every rejection so far that has no handler. */
export const nextTurn = () => new Promise<void>((resolve) => later(resolve));

const marks = new WeakMap<object, Mark>();

/** How many mutators are running. The process is watched only while there are some. */
let running = 0;
let hook: AsyncHook | undefined;

function watchIfNeeded(): void {
  hook ??= createHook({ init: inherit });
  process.off("unhandledRejection", onUnhandled).off("rejectionHandled", onHandled);
  if (running === 0) return void hook.disable();
  process.on("unhandledRejection", onUnhandled).on("rejectionHandled", onHandled);
  hook.enable();
}

function inherit(_id: number, _type: string, _trigger: number, resource: object): void {
  const trace = marks.get(executionAsyncResource())?.trace;
  if (trace?.active) marks.set(resource, { trace, savepoint: trace.savepoint });
}

function onUnhandled(error: unknown, promise: Promise<unknown>): void {
  const trace = marks.get(promise)?.trace;
  if (trace?.active) return void trace.unhandled.set(promise, error);
  if (process.listenerCount("unhandledRejection") > 1) return;
  // It is no mutator's, and this listener has kept Node from doing what it would have done. So Node gets it again.
  process.off("unhandledRejection", onUnhandled);
  void Promise.reject(error);
  later(watchIfNeeded);
}

function onHandled(promise: Promise<unknown>): void {
  marks.get(promise)?.trace.unhandled.delete(promise);
}

/** One run of one mutator. */
export class Trace {
  active = false;
  /** The mutator's promises that have failed and have no handler, with their errors. */
  readonly unhandled = new Map<Promise<unknown>, unknown>();
  /** The savepoint that the operation which has just ended had waited for, while the code that awaited it runs. */
  #resumed = 0;

  async run<T>(work: () => Promise<T>): Promise<T> {
    const root = new AsyncResource("levada.mutator");
    marks.set(root, { trace: this, savepoint: 0 });
    [this.active, running] = [true, running + 1];
    watchIfNeeded();
    try {
      return await root.runInAsyncScope(work);
    } finally {
      [this.active, running] = [false, running - 1];
      watchIfNeeded();
    }
  }

  /** The number of the latest savepoint that the running code has waited for, or 0. */
  get savepoint(): number {
    const mark = marks.get(executionAsyncResource());
    return Math.max(this.#resumed, mark?.trace === this ? mark.savepoint : 0);
  }

  /** Ends an operation with `settle`. Whatever that sets off has waited for the operation's savepoint. Returns after all of it. */
  async resume(savepoint: number, settle: () => void): Promise<void> {
    const drained = new Promise<void>((resolve) => nextTick(() => resolve(void (this.#resumed = 0))));
    this.#resumed = savepoint;
    settle();
    await drained;
  }
}
