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
  /** Whose code called those, whose code called that, and so on. */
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
    if (site.isAsync()) break;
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

/** A promise that the mutator has made. */
interface Made {
  readonly id: number;
  readonly promise: Promise<unknown>;
  /** The id of the promise on which it waits. */
  readonly parent: number | undefined;
}

/** The work of one run of a mutator. */
export class Helpers {
  /** By their ids, the promises on which nothing waits. Each has been settled, or stands for a helper. */
  readonly #loose = new Map<number, Made>();
  /** The promises that were entered in a race. The losers are left behind on purpose. */
  readonly #raced = new Set<number | undefined>();
  readonly #timers = new Set<Timer>();
  /** The latest promise, if an `await` made it, and what that took out of `#loose`. */
  #awaited: { id: number; taken: Made | undefined } | undefined;
  /** The latest outermost `new Promise`, if it is the app's. It stands for what its executor begins, if anything. */
  #constructed: Made | undefined;

  notePromise(made: Made): void {
    const { through, by, inExecutor } = maker();
    const [awaited, follows] = [this.#awaited, through.includes("then")];
    const inRace = follows && (through.includes("race") || through.includes("any"));
    this.#awaited = undefined;
    if (made.parent !== undefined && made.parent === awaited?.id) {
      // To await what is no plain promise, Node wraps it in one whose parent is that of the async function itself.
      return this.#loosen(awaited.taken);
    }
    if (made.parent !== undefined) {
      if (through.length === 0) this.#awaited = { id: made.id, taken: this.#loose.get(made.parent) };
      if (inRace) this.#raced.add(made.parent);
      this.#loose.delete(made.parent);
    }
    if (through.join() === "Promise") {
      if (!inExecutor) this.#constructed = by[0] === "app" ? made : undefined;
    } else if (through.length === 0) {
      // An async function counts even if it is a library's, which the app may have given a callback.
      if (made.parent === undefined && by[0] !== "node" && by.slice(0, 2).includes("app")) this.#loosen(made);
    } else if (by[0] === "app" && !inRace && through.some((name) => /^(all|allSettled|any|race|then)$/.test(name))) {
      this.#loosen(inExecutor ? this.#constructed : made);
    }
  }

  noteTimer(timer: Timer): void {
    const { by, inExecutor } = maker();
    if (by[0] !== "app") return;
    if (inExecutor) this.#loosen(this.#constructed);
    else if (timer._idleTimeout <= longestTimerMs) this.#timers.add(timer);
  }

  #loosen(made: Made | undefined): void {
    if (made) this.#loose.set(made.id, made);
  }

  /** Some helper has yet to end. */
  get busy(): boolean {
    for (const { id, promise, parent } of this.#loose.values()) {
      if (!this.#raced.has(parent) && isPending(promise)) return true;
      this.#loose.delete(id);
    }
    return [...this.#timers].some((timer) => !timer._destroyed && timer.hasRef());
  }
}
