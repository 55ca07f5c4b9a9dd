/**
 * Finds the work that a mutator has begun and not awaited, from the promises and timers that it makes.
 *
 * Such a helper's promise is one on which nothing else waits. A library may keep promises and timers for as long as it
 * likes, so only those count that the app's own code made. Only the stack tells who made one, and how.
 */

/** A bare timer often only cleans up, or aborts a request that has long ended. So one that is further off is not waited for. */
const longestTimerMs = 1000;

/** Taken now, so that a test's fake timers do not stop them. */
const { setTimeout } = globalThis;
export const now = globalThis.performance?.now.bind(globalThis.performance) ?? Date.now;

export const pause = () => new Promise<void>((resolve) => setTimeout(resolve, 2));

/** Asking the promise itself, with `then`, would hide its failure from Node. */
function isPending(promise: Promise<unknown>): boolean {
  const options = { depth: 0, maxStringLength: 0, customInspect: false, colors: false };
  return /^[^{]*\{\s*<pending>/.test(process.getBuiltinModule("node:util").inspect(promise, options));
}

interface Maker {
  /** The built-in functions that were called, such as `then` or `race`. */
  readonly through: string[];
  /** Whose code called those, and whose code called that. */
  readonly by: ("app" | "library" | "node")[];
  /** It runs inside `new Promise`. */
  readonly inExecutor: boolean;
}

function callSites(): NodeJS.CallSite[] {
  const { prepareStackTrace, stackTraceLimit } = Error;
  try {
    Object.assign(Error, { prepareStackTrace: (_: Error, sites: NodeJS.CallSite[]) => sites, stackTraceLimit: 16 });
    const { stack } = new Error() as { stack?: unknown };
    Object.assign(Error, { prepareStackTrace, stackTraceLimit });
    return Array.isArray(stack) ? stack : [];
  } catch {
    return []; // the app has frozen Error
  }
}

function maker(): Maker {
  const through: string[] = [];
  const by: Maker["by"] = [];
  let inExecutor = false;
  const sites = callSites();
  // Above the hooks is only this package.
  const first = sites.findIndex((site) => site.getFileName()?.startsWith("node:"));
  for (const site of sites.slice(first)) {
    const file = site.getFileName();
    if (by.length === 2 || site.isAsync()) break;
    if (!file && by.length === 0) through.push(site.getFunctionName() ?? "");
    else if (!file) inExecutor ||= site.getFunctionName() === "Promise";
    else if (by.length === 0 && /^node:.*(_hooks|timers)$/.test(file)) continue;
    else if (by.length === 0 && (site.getTypeName() ?? site.getFunctionName()) === "Operation") continue;
    else by.push(file.startsWith("node:") ? "node" : file.includes("node_modules") ? "library" : "app");
  }
  return { through, by, inExecutor };
}

export interface Timer {
  readonly _destroyed: boolean;
  readonly _idleTimeout: number;
  hasRef(): boolean;
}

/** The work of one run of a mutator. */
export class Helpers {
  /** By their async ids, the promises on which nothing waits. Each has been settled, or stands for a helper. */
  readonly #loose = new Map<number, Promise<unknown>>();
  readonly #timers = new Set<Timer>();
  /** The latest promise that an `await` made, and what it took out of `#loose`. */
  #awaited: { id: number; parent: number; taken: Promise<unknown> | undefined } | undefined;
  /** The latest promise, if the app made it with `new`. It may never be meant to end, unless it sets a timer. */
  #constructed: [number, Promise<unknown>] | undefined;

  /** `parent` is the id of the promise on which this one waits, if any. */
  notePromise(id: number, parent: number | undefined, promise: Promise<unknown>): void {
    const { through, by } = maker();
    // The loser of a race is left behind on purpose.
    const raced = through.includes("then") && (through.includes("race") || through.includes("any"));
    const awaited = this.#awaited;
    this.#awaited = undefined;
    if (parent === undefined) {
      // That of an async function counts even if it is a library's, which may have been given a callback.
      const ofFunction = through.length === 0 && by[0] !== "node" && by.includes("app");
      const ofOthers = by[0] === "app" && through.some((name) => /^(all|allSettled|any|race|then)$/.test(name));
      if (ofFunction || (ofOthers && !raced)) this.#loose.set(id, promise);
      this.#constructed = by[0] === "app" && through.join() === "Promise" ? [id, promise] : undefined;
    } else if (through.length === 0 && parent === awaited?.id) {
      // To await what is no plain promise, Node wraps it in one whose parent is that of the async function itself.
      if (awaited.taken) this.#loose.set(awaited.parent, awaited.taken);
    } else {
      if (through.length === 0) this.#awaited = { id, parent, taken: this.#loose.get(parent) };
      this.#loose.delete(parent);
      if (through.length > 0 && by[0] === "app" && !raced) this.#loose.set(id, promise);
    }
  }

  noteTimer(timer: Timer): void {
    const { by, inExecutor } = maker();
    if (by[0] !== "app") return;
    if (inExecutor && this.#constructed) this.#loose.set(...this.#constructed);
    else if (!inExecutor && timer._idleTimeout <= longestTimerMs) this.#timers.add(timer);
  }

  /** Some helper has yet to end. */
  get busy(): boolean {
    for (const [id, promise] of this.#loose) {
      if (isPending(promise)) return true;
      this.#loose.delete(id);
    }
    return [...this.#timers].some((timer) => !timer._destroyed && timer.hasRef());
  }
}
