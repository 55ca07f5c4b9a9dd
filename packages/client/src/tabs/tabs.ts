/**
 * The tabs of one user. The one that holds a Web Lock leads, and the browser hands that on when it dies. The channel
 * between them carries nothing that must not be lost: rows and writes go through storage, and this only says to look.
 * A paused tab misses what is posted, so each tab gives its interests again whenever the leader answers an ask, and
 * says again whether the app wants to be offline. Only what a full device cannot store is told instead: see drained.ts.
 */
import { onSleep } from "../sleep.ts";
import type { Settlement } from "../storage/storage.ts";
import type { Interest } from "../sync/queries.ts";
import type { Connection } from "../sync/start.ts";

// A tab that is in view asks this often whether the leader is awake, and takes over after so many asks without a word.
// That the leader is stuck does not count as one.
const ASK_MS = 2000;
const UNANSWERED_ASKS = 3;

/** The leader cannot connect, for a reason that another tab may not have, with its own token, code and connection to storage. */
const isStuck = ({ connection, error }: Connection) =>
  connection === "stopped" ||
  (connection === "connecting" && /^(token_expired|unauthorized|no_token|storage)$/.test(error?.code ?? ""));

export type TabMessage =
  /** From any tab. */
  | { readonly type: "stored" }
  /** From a tab that has gone on in memory, and deleted the stored rows. */
  | { readonly type: "dropped" }
  /** Tabs repeat the latest that they know of, and `at` says which that is. */
  | { readonly type: "offline"; readonly offline: boolean; readonly at: number }
  /** To the leader. */
  | { readonly type: "interests"; readonly tab: string; readonly interests: readonly Interest[] }
  | { readonly type: "ask" | "damaged" | "inView" }
  | { readonly type: "toNode"; readonly message: object }
  /** From the leader. */
  | { readonly type: "toSeats"; readonly message: object }
  | { readonly type: "elected" }
  /** It is about to delete these writes. */
  | {
      readonly type: "drained";
      readonly version: number;
      readonly outcomes: readonly (readonly [name: string | undefined, Settlement])[];
    }
  /** `settled` is the state's, for a tab that cannot read that. */
  | { readonly type: "connection"; readonly connection: Connection; readonly settled: number };

export interface TabListener {
  heard(message: TabMessage): void;
  leading(leading: boolean): void;
}

/** For a tab that has left the others. */
export function postOnce(name: string, message: TabMessage): void {
  const channel = new BroadcastChannel(name);
  channel.postMessage(message);
  channel.close();
}

/** For a tab that has left the others. Whether none of them leads, or waits to. */
export const isLeaderless = (name: string) =>
  navigator.locks.request(`${name} leader`, { ifAvailable: true }, Boolean).catch(() => false);

export type Tabs = Awaited<ReturnType<typeof joinTabs>>;

/** Resolves once this tab holds a lock of its own, by which the leader learns of its death. */
export async function joinTabs(name: string, tab: string, listener: TabListener) {
  const release = await new Promise<() => void>((granted, refused) => {
    navigator.locks.request(`${name} tab ${tab}`, () => new Promise<void>(granted)).catch(refused);
  });
  const channel = new BroadcastChannel(name);
  const closing = new AbortController();
  const timer = setInterval(ask, ASK_MS);
  /** This tab's one request for the lead. Aborting it ends the wait, or gives up the lock. */
  let claim = new AbortController();
  let leading = false;
  let asleep = false;
  let unanswered = 0;
  /** This tab has led since the group was last online, and was stuck too. Two such tabs must not take turns for ever. */
  let tried = false;

  function contend(steal: boolean): void {
    claim.abort();
    unanswered = 0;
    const { signal } = (claim = new AbortController());
    /** The lock can be stolen before this tab has heard of its grant. */
    let stolen = false;
    const lead = () => {
      if (signal.aborted) return undefined;
      if (stolen) return tabs.resign();
      listener.leading((leading = true));
      return aborted(signal);
    };
    navigator.locks.request(`${name} leader`, steal ? { steal } : { signal }, lead).catch(() => {
      stolen = true;
      if (leading && !signal.aborted) tabs.resign();
    });
  }

  /** A tab may stop without warning and keep its locks. Storage refuses such a leader's commits when it wakes. */
  function ask(): void {
    if (leading || globalThis.document?.hidden) return;
    if (unanswered++ < UNANSWERED_ASKS) tabs.post({ type: "ask" });
    else tabs.takeLead();
  }

  const tabs = {
    post(message: TabMessage): void {
      if (message.type === "connection") tried = isStuck(message.connection);
      channel.postMessage(message);
    },

    onDeath(tab: string, died: () => void): void {
      navigator.locks.request(`${name} tab ${tab}`, { mode: "shared", signal: closing.signal }, died).catch(() => {});
    },

    takeLead(): void {
      if (!leading && !asleep) contend(true);
    },

    /** Gives up the lead, and waits for it behind the other tabs. A tab that sleeps does not wait, lest it be chosen. */
    resign(): void {
      claim.abort();
      if (leading) listener.leading((leading = false));
      if (!asleep) contend(false);
    },

    close(): void {
      clearInterval(timer);
      claim.abort();
      channel.close();
      closing.abort();
    },
  };
  channel.onmessage = ({ data }: MessageEvent<TabMessage>) => {
    // Chromium delivers messages to a frozen page, which can only take note.
    if (asleep && data.type !== "drained" && data.type !== "dropped") return;
    if (data.type === "connection") {
      if (data.connection.connection === "online") tried = false;
      if (tried || !isStuck(data.connection)) unanswered = 0;
    }
    listener.heard(data);
  };
  const stop = onSleep((sleeps) => {
    asleep = sleeps;
    tabs.resign();
    if (!asleep) tabs.post({ type: "ask" });
  });
  void aborted(closing.signal).then(stop).then(release);
  contend(false);
  return tabs;
}

const aborted = (signal: AbortSignal) => new Promise((resolve) => signal.addEventListener("abort", resolve));
