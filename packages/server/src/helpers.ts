/**
 * Finds the work that a mutator has begun and not awaited, from the promises and timers that it makes.
 *
 * Such a helper's promise is one on which nothing else waits. Only the stack tells who made one, and how. A library may keep
 * promises and timers for as long as it likes, but the app's own code may be installed as a package too. So a package's work counts
 * until it has been waited for in vain, and always if that package has ever used `tx`.
 */
import { Operation } from "./operation.ts";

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
  /** Whose code called those, whose code called that, and so on: "app", "node" or a package's folder. */
  readonly by: string[];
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

const ownerOf = (file: string) =>
  file.startsWith("node:")
    ? "node"
    : (/^.*node_modules[\\/]((?:@[^\\/]+[\\/])?[^\\/]+)/.exec(file)?.[1]?.concat("/") ?? "app");

const usersOfTx = new Set(["app"]);
/** The packages whose work has been waited for, and has left `tx` alone. */
const excused = new Set<string>();

/** Notes whose code has called this package. */
export function noteUserOfTx(): void {
  const files = callSites().flatMap((site) => site.getFileName() ?? []);
  const own = files[0]?.replace(/[^\\/]*$/, "") ?? "";
  const user = ownerOf(files.find((file) => !file.startsWith(own)) ?? "");
  if (user !== "node") usersOfTx.add(user);
}

const classOf = (site: NodeJS.CallSite) => (site.isConstructor() ? site.getFunctionName() : site.getTypeName());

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
    else if (by.length === 0 && classOf(site) === Operation.name) continue;
    else by.push(ownerOf(file));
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

type Owned = Made & { readonly owner: string };

/** The work of one run of a mutator. */
export class Helpers {
  /** By their ids, the promises on which nothing waits. Each has been settled, or stands for a helper. */
  readonly #loose = new Map<number, Owned>();
  /** The promises that were entered in a race. The losers are left behind on purpose. */
  readonly #raced = new Set<number | undefined>();
  /** With their owners. */
  readonly #timers = new Map<Timer, string>();
  /** The owners of the work that has been found running. */
  readonly #waitedFor = new Set<string>();
  /** The latest promise, if an `await` made it, and what that took out of `#loose`. */
  #awaited: { id: number; taken: Owned | undefined } | undefined;
  /** The latest outermost `new Promise`, unless it is Node's. It stands for what its executor begins, if anything. */
  #constructed: Owned | undefined;

  notePromise(made: Made): void {
    const { through, by, inExecutor } = maker();
    const [owner = "node", caller = "node"] = by;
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
      if (!inExecutor) this.#constructed = owner !== "node" ? { ...made, owner } : undefined;
    } else if (through.length === 0) {
      // An async function counts even if it is a library's, which the app may have given a callback.
      if (made.parent === undefined && owner !== "node")
        this.#loosen({ ...made, owner: usersOfTx.has(caller) ? caller : owner });
    } else if (owner !== "node" && !inRace && through.some((name) => /^(all|allSettled|any|race|then)$/.test(name))) {
      this.#loosen(inExecutor ? this.#constructed : { ...made, owner });
    }
  }

  noteTimer(timer: Timer): void {
    const { by, inExecutor } = maker();
    const [owner = "node"] = by;
    if (owner === "node") return;
    if (inExecutor) this.#loosen(this.#constructed);
    else if (timer._idleTimeout <= longestTimerMs) this.#timers.set(timer, owner);
  }

  #loosen(made: Owned | undefined): void {
    if (made) this.#loose.set(made.id, made);
  }

  /** Whose work has yet to end, if any: the app's, or only that of packages which have never used `tx`. */
  get busy(): "app" | "library" | undefined {
    const owners = [...this.#timers].flatMap(([timer, owner]) => (!timer._destroyed && timer.hasRef() ? owner : []));
    for (const { id, promise, parent, owner } of this.#loose.values()) {
      if (this.#raced.has(parent) || !isPending(promise)) this.#loose.delete(id);
      else if (usersOfTx.has(owner)) return "app";
      else owners.push(owner);
    }
    if (owners.some((owner) => usersOfTx.has(owner))) return "app";
    for (const owner of owners) this.#waitedFor.add(owner);
    return owners.some((owner) => !excused.has(owner)) ? "library" : undefined;
  }

  /** The wait has ended, and nothing has used `tx` during it. */
  excuseLibraries(): void {
    for (const owner of this.#waitedFor) excused.add(owner);
  }
}
