/**
 * The position of the latest snapshot that a tab has been given. Its page shows rows of that version, so the tab must call
 * no earlier ones complete.
 *
 * A replica at an earlier version is usually current, since a client with no news gets no patch. But its node may also be
 * behind the one that made the snapshot. Only a patch that was made after the snapshot tells the two apart, so the tab asks
 * for patches until one is late enough.
 */
import type { Inspection, Live, Status } from "../api.ts";
import { newPage } from "./page.ts";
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

export type Floor = ReturnType<typeof newFloor>;

export function newFloor(screen: Screen) {
  let floor: Position | undefined;
  /** The replica's step when it came to be below the floor. */
  let step = 0;
  let probes = 0;
  /** The latest probe, and the floor when it was sent, which a node that is not behind has passed when it answers. */
  let latest: { readonly handle: string; readonly floor: Position | undefined } | undefined;
  /** What `admit` last returned. */
  let admitted: Verdicts = {};
  let timer: ReturnType<typeof setTimeout> | undefined;
  let wasOnline = false;
  screen.status.subscribe(({ connection }) => (wasOnline ||= connection === "online"));

  function isBehind(position: Position | undefined): boolean {
    return isBefore(screen.state.position, position);
  }

  function keepProbing(): void {
    const { status, watches } = screen;
    const probe = () => {
      timer = undefined;
      if (status.current.connection === "online") latest = { handle: watches.probe(++probes), floor };
      keepProbing();
    };
    if (isBehind(floor) && !screen.ended) {
      timer ??= setTimeout(probe, Math.min(FIRST_WAIT_MS * 2 ** probes, MAX_WAIT_MS));
    } else {
      timer = void clearTimeout(timer);
      if (probes) watches.probe((probes = 0));
    }
  }

  return {
    isBehind,
    page: newPage(() => wasOnline),
    /** Whether a node has answered this tab, so that its rows are not only those of an earlier visit. */
    answered: () => wasOnline,

    raise(to: Position): void {
      const below = isBehind(floor);
      if (isBefore(to, floor) || (below && !isBehind(to))) return;
      if (!below) step = screen.state.position.step;
      floor = to;
      keepProbing();
    },

    /**
     * To be called when the replica may have moved. Returns the verdicts that the tab may show. Below the floor a patch brings
     * no new one, and once the node is known to be behind there are none.
     */
    admit(verdicts: Verdicts): Verdicts {
      keepProbing();
      if (!isBehind(floor) || screen.state.position.step === step) return (admitted = verdicts);
      const behind = latest && verdicts[latest.handle] && isBehind(latest.floor);
      const isOld = ([handle, verdict]: [string, unknown]) => typeof verdict === typeof admitted[handle];
      return (admitted = behind ? {} : Object.fromEntries(Object.entries(verdicts).filter(isOld)));
    },
  };
}
