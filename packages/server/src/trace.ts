/**
 * Follows a mutator's code across its awaits, timers and requests. The order of its statements cannot tell two things that
 * decide whether a write is whole: which statements were meant to be inside a savepoint, and whether a helper that nobody
 * awaits has failed.
 *
 * Only Node can tell. Nothing of it is imported, so that the handler also loads elsewhere, where it goes by the order alone.
 */
import type * as AsyncHooks from "node:async_hooks";
import type { Conduct } from "./conduct.ts";
import type { Helpers, Timer } from "./helpers.ts";

/** What is known of the code that made a promise, a timer or a request, and so of the code that runs when that ends. */
interface Mark {
  readonly trace: Trace;
  /** The number of the latest savepoint that the code has waited for, or 0. */
  readonly savepoint: number;
  /** It is the handler's own, so it begins no helper. */
  readonly inner?: boolean;
}

/** Its constructor returns the given object, so a subclass adds its private fields to that. */
class Stamp {
  constructor(resource: object) {
    return resource;
  }
}

/** Keeps a mark on its resource, where nobody else sees it. A WeakMap took a fifth of the backend's time. */
class Marked extends Stamp {
  #mark: Mark | undefined;

  static get(resource: object): Mark | undefined {
    return #mark in resource ? resource.#mark : undefined;
  }

  static set(resource: object, mark: Mark): void {
    (#mark in resource ? resource : new Marked(resource)).#mark = mark;
  }
}

/** Taken now, so that a test's fake timers do not stop them. */
const later: (callback: () => void) => unknown = globalThis.setImmediate ?? setTimeout;
const nextTick = globalThis.process?.nextTick;

/** By then, Node has reported every rejection so far that has no handler. */
export const nextTurn = () => new Promise<void>((resolve) => later(resolve));

/** By then, all code that waits for nothing but settled promises has run. */
export const afterMicrotasks = (callback: () => void) => void (nextTick ?? later)(callback);

/** A connection or an interval goes on to serve the whole process, although a mutator may happen to be the first to need it. */
const servesOthers = (type: string, resource: object) =>
  /^(TCP|TLS|PIPE|UDP)WRAP$/.test(type) || (type === "Timeout" && Boolean((resource as { _repeat?: number })._repeat));

/** With these options, Node deals with an unhandled rejection although it has a listener. */
const reportsAnyway = () =>
  /--unhandled-rejections[= ](strict|warn)(?!-)/.test([process.env.NODE_OPTIONS, ...process.execArgv].join(" "));

function noteSettled(promise: Promise<unknown>): void {
  const mark = Marked.get(promise);
  if (!mark?.inner) mark?.trace.conduct?.pending.delete(promise);
}

/** Watches the process while any mutator runs. */
class Watcher {
  readonly #node: typeof AsyncHooks;
  readonly #hook: AsyncHooks.AsyncHook;
  #running = 0;
  #stopSettling: Function | undefined;

  constructor(node: typeof AsyncHooks) {
    this.#node = node;
    this.#hook = node.createHook({
      init: (id, type, trigger, resource) => {
        const { trace, inner: wasInner } = this.mark ?? {};
        if (!trace?.active) return;
        const inner = wasInner || trace.inner;
        if (!inner) trace.conduct?.noteResource(type, resource);
        if (servesOthers(type, resource)) return;
        Marked.set(resource, { trace, savepoint: trace.savepoint, inner });
        if (inner) return;
        const parent = trigger === node.executionAsyncId() ? undefined : trigger;
        if (type === "PROMISE") trace.helpers?.notePromise({ id, parent, promise: resource as Promise<unknown> });
        if (type === "Timeout") trace.helpers?.noteTimer(resource as Timer);
      },
    });
  }

  /** That of the running code. What a timer begins after its `unref` is meant to outlive the mutator. */
  get mark(): Mark | undefined {
    const resource = this.#node.executionAsyncResource();
    return "_idleTimeout" in resource && !(resource as Timer).hasRef() ? undefined : Marked.get(resource);
  }

  async follow<T>(trace: Trace, work: () => Promise<T>): Promise<T> {
    const root = new this.#node.AsyncResource("levada.mutator");
    Marked.set(root, { trace, savepoint: 0 });
    if (this.#running++ === 0) {
      this.#watchIfNeeded();
      this.#stopSettling = process.getBuiltinModule("node:v8").promiseHooks.onSettled(noteSettled);
    }
    try {
      return await root.runInAsyncScope(work);
    } finally {
      if (--this.#running === 0) {
        this.#watchIfNeeded();
        this.#stopSettling!();
      }
    }
  }

  #watchIfNeeded(): void {
    process.off("unhandledRejection", this.#onUnhandled).off("rejectionHandled", this.#onHandled);
    if (this.#running === 0) return void this.#hook.disable();
    // It goes first, since a listener that was added with `once` is no longer counted after its turn.
    process.prependListener("unhandledRejection", this.#onUnhandled).on("rejectionHandled", this.#onHandled);
    this.#hook.enable();
  }

  readonly #onUnhandled = (error: unknown, promise: Promise<unknown>): void => {
    const trace = Marked.get(promise)?.trace;
    if (trace?.active) return void trace.unhandled.set(promise, error);
    if (process.listenerCount("unhandledRejection") > 1 || reportsAnyway()) return;
    // It is no mutator's, and this listener has kept Node from doing what it would have done. So Node gets it again,
    // between two callbacks that are next to each other, where no mutator's rejection can be missed.
    later(() => {
      process.off("unhandledRejection", this.#onUnhandled);
      void Promise.reject(error);
    });
    later(() => this.#watchIfNeeded());
  };

  readonly #onHandled = (promise: Promise<unknown>): void => {
    Marked.get(promise)?.trace.unhandled.delete(promise);
  };
}

/** Other runtimes lack Node's hooks, or have some that throw, do nothing or do a part. */
function newWatcher(): Watcher | undefined {
  if ("Bun" in globalThis || "Deno" in globalThis) return undefined;
  try {
    const node = globalThis.process.getBuiltinModule("node:async_hooks");
    let heard = false;
    const hook = node.createHook({ init: () => (heard = true) }).enable();
    void Promise.resolve();
    hook.disable();
    return heard ? new Watcher(node) : undefined;
  } catch {
    return undefined;
  }
}

/** Copies of this package share one, or each would take the other's listener for the app's. */
const watcher = ((globalThis as Record<symbol, Watcher | undefined>)[Symbol.for("levada.watcher.1")] ??= newWatcher());

/** One run of one mutator. */
export class Trace {
  /** How many calls of `run` are under way. */
  active = 0;
  /** The running code is the handler's own, and so is all that follows from it. */
  inner = false;
  /** Is told of each promise and timer that the mutator makes. */
  helpers: Helpers | undefined;
  conduct: Conduct | undefined;
  /** The mutator's promises that have failed and have no handler, with their errors. */
  readonly unhandled = new Map<Promise<unknown>, unknown>();
  /** The savepoint that the operation which has just ended had waited for, while the code that awaited it runs. */
  #resumed = 0;

  async run<T>(work: () => Promise<T>): Promise<T> {
    this.active++;
    try {
      return await (watcher ? watcher.follow(this, work) : work());
    } finally {
      this.active--;
      this.helpers = undefined;
    }
  }

  /** Begins work of the handler's own, whose promises need no stack traces. */
  own<T>(work: () => T): T {
    this.inner = true;
    try {
      return work();
    } finally {
      this.inner = false;
    }
  }

  /** The number of the latest savepoint that the running code has waited for, or 0. */
  get savepoint(): number {
    const mark = watcher?.mark;
    return Math.max(this.#resumed, mark?.trace === this ? mark.savepoint : 0);
  }

  /** Ends an operation with `settle`. Whatever that sets off has waited for the operation's savepoint. Returns after all of it. */
  async resume(savepoint: number, settle: () => void): Promise<void> {
    if (!watcher) {
      this.#resumed = Math.max(this.#resumed, savepoint); // all code from now on is taken to have waited for it
      return settle();
    }
    const drained = new Promise<void>((resolve) => nextTick(() => resolve(void (this.#resumed = 0))));
    this.#resumed = savepoint;
    settle();
    await drained;
  }
}
