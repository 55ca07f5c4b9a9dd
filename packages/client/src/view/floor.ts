/**
 * The position of the latest snapshot that a tab has been given. Its page shows rows of that version, so the tab must call
 * no earlier ones complete.
 *
 * A replica at an earlier version is usually current, since a client with no news gets no patch. But its node may also be
 * behind the one that made the snapshot. Only a patch that was made after the snapshot tells the two apart, so the tab asks
 * for patches until one is late enough.
 */
import type { Inspection, Live, Status } from "../api.ts";
import type { Shown, Watches } from "./watches.ts";

type Position = Inspection["position"];
type Verdicts = Shown["verdicts"];

/** What a floor reads of the screen that owns it. */
interface Screen {
  readonly status: Live<Status>;
  readonly state: { readonly position: Position };
  readonly watches: Watches;
  readonly ended: boolean;
}

// The wait before each probe doubles. A query that opens with the snapshot often brings a patch before the first.
const FIRST_WAIT_MS = 100;
const MAX_WAIT_MS = 5000;

/** By a client's `status`, which an app's wrapper passes on. */
export const floors = new WeakMap<object, Floor>();

/** Versions of two histories are not compared: after a restore, the greater may never come. */
const isBefore = (a: Position, b: Position | undefined) =>
  a.epoch === b?.epoch && a.history === b.history && a.version < b.version;

export class Floor {
  readonly #screen: Screen;
  #floor: Position | undefined;
  /** The replica's step when it came to be below the floor. */
  #step = 0;
  #probes = 0;
  /** The latest probe, and the floor when it was sent, which a node that is not behind has passed when it answers. */
  #probe: { readonly handle: string; readonly floor: Position | undefined } | undefined;
  /** What `admit` last returned. */
  #admitted: Verdicts = {};
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(screen: Screen) {
    this.#screen = screen;
    floors.set(screen.status, this);
  }

  replicaIsBefore(position: Position | undefined): boolean {
    return isBefore(this.#screen.state.position, position);
  }

  raise(to: Position): void {
    const below = this.replicaIsBefore(this.#floor);
    if (isBefore(to, this.#floor) || (below && !this.replicaIsBefore(to))) return;
    if (!below) this.#step = this.#screen.state.position.step;
    this.#floor = to;
    this.#keepProbing();
  }

  /**
   * To be called when the replica may have moved. Returns the verdicts that the tab may show. Below the floor a patch brings
   * no new one, and once the node is known to be behind there are none.
   */
  admit(verdicts: Verdicts): Verdicts {
    this.#keepProbing();
    if (!this.replicaIsBefore(this.#floor) || this.#screen.state.position.step === this.#step)
      return (this.#admitted = verdicts);
    const behind = this.#probe && verdicts[this.#probe.handle] && this.replicaIsBefore(this.#probe.floor);
    const isOld = ([handle, verdict]: [string, unknown]) => typeof verdict === typeof this.#admitted[handle];
    return (this.#admitted = behind ? {} : Object.fromEntries(Object.entries(verdicts).filter(isOld)));
  }

  #keepProbing(): void {
    const { status, watches } = this.#screen;
    const probe = () => {
      this.#timer = undefined;
      if (status.current.connection === "online")
        this.#probe = { handle: watches.probe(++this.#probes), floor: this.#floor };
      this.#keepProbing();
    };
    if (this.replicaIsBefore(this.#floor) && !this.#screen.ended) {
      this.#timer ??= setTimeout(probe, Math.min(FIRST_WAIT_MS * 2 ** this.#probes, MAX_WAIT_MS));
    } else {
      this.#timer = void clearTimeout(this.#timer);
      if (this.#probes) watches.probe((this.#probes = 0));
    }
  }
}
