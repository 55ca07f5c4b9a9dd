/**
 * Decides whose call runs next on a mutator's one connection. A transaction inside the mutator has a turn, and owns the connection
 * until it ends. Calls from inside it run one at a time, and all others wait. So parts that run at once cannot lose each
 * other's updates, see each other's settings, or be undone by each other's rollbacks.
 */
import { nextTask } from "./context.ts";

export class Turn {
  state: "open" | "ended" | "undone" = "open";
  /** `ormOf` or `transaction` has taken it around a callback, so the calls that are made inside it are known. */
  scoped = false;
  /** It has been taken so, and its BEGIN is yet to come. */
  reserved = false;
  /**
   * Its BEGIN has been answered, and nothing tells which calls are made inside it. Any new call may be one that it awaits.
   */
  opaque = false;
  readonly parent: Turn | undefined;

  constructor(parent?: Turn) {
    this.parent = parent;
  }

  /** What is called from a transaction that has committed belongs to the one around it. */
  get live(): Turn {
    return this.state === "ended" ? this.parent!.live : this;
  }

  isWithin(other: Turn): boolean {
    return this === other || !!this.parent?.isWithin(other);
  }
}

export interface Job {
  /** The turn that it is in. That can change while it waits, as when its connection's BEGIN is just ahead of it. */
  turn(): Turn;
  /** It rolls its turn back, and so need not wait for the turns inside that. */
  readonly unwinds?: boolean;
  /** It opens a turn for a callback. */
  readonly opens?: boolean;
  /** Never rejects. */
  start(): Promise<unknown>;
  /** It will not run, since the mutator has failed, or it has waited for a transaction that seems to wait for it. */
  drop(reason: "failed" | "stalled"): void;
}

export class Turns {
  /** The mutator's own, which never ends. */
  readonly root = new Turn();
  /** The innermost that is open. It and its ancestors are the only open ones. */
  #owner = this.root;
  readonly #waiting: Job[] = [];
  #busy = false;
  #stall: ReturnType<typeof setTimeout> | undefined;
  readonly #resting: (() => void)[] = [];
  readonly #deadline: number;

  /** The mutator's time is up after `timeoutMs`. */
  constructor(timeoutMs: number) {
    this.#deadline = Date.now() + timeoutMs;
  }

  get owner(): Turn {
    return this.#owner;
  }

  /** Whether a job is running. */
  get busy(): boolean {
    return this.#busy;
  }

  /** Only a running job may open or close a turn. */
  open(): Turn {
    return (this.#owner = new Turn(this.#owner));
  }

  /** Closes a turn, and those inside it. */
  close(turn: Turn, state: "ended" | "undone"): void {
    for (; turn.state === "open"; this.#owner = this.#owner.parent!) this.#owner.state = state;
  }

  /** Whether a call that is made now, in this turn, may come from inside the transaction that it would wait for. */
  isAmbiguous(turn: Turn): boolean {
    let inner = this.#owner;
    while (inner.parent && inner.parent !== turn) inner = inner.parent;
    return inner.opaque;
  }

  add(job: Job): void {
    this.#waiting.push(job);
    this.#next();
  }

  /** Resolves once no job is running, and none can start. */
  async rest(): Promise<void> {
    if (this.#busy) await new Promise<void>((resolve) => this.#resting.push(resolve));
  }

  dropAll(reason: "failed" | "stalled"): void {
    clearTimeout(this.#stall);
    for (const job of this.#waiting.splice(0)) job.drop(reason);
  }

  #next(quiet = false): void {
    if (this.#busy) return;
    clearTimeout(this.#stall);
    const ready = (job: Job) => job.unwinds || job.turn() === this.#owner || job.turn().state === "undone";
    // The next transaction may await what another part is asking for, as through a cache. So that goes first, while it keeps coming.
    const job = this.#waiting.find((job) => !job.opens && ready(job)) ?? this.#waiting.find(ready);
    if (job) {
      this.#busy = true;
      const yields = job.opens && !quiet;
      if (!yields) this.#waiting.splice(this.#waiting.indexOf(job), 1);
      return void (yields ? nextTask() : job.start()).then(() => ((this.#busy = false), this.#next(yields)));
    }
    // A transaction can still await a promise that was made outside it. No rule can tell that from a slow service.
    if (this.#waiting[0]) this.#stall = setTimeout(() => this.dropAll("stalled"), (this.#deadline - Date.now()) / 2);
    for (const resolve of this.#resting.splice(0)) resolve();
  }
}
