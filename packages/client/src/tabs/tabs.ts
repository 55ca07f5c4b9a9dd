/**
 * The tabs of one user. The one that holds a Web Lock leads, and the browser hands that on when it dies. The channel
 * between them carries nothing that must not be lost: rows and writes go through storage, and this only says to look.
 * A paused tab misses what is posted, so each tab gives its interests again whenever the leader answers an ask, and
 * says again whether the app wants to be offline.
 */
import { onSleep } from "../sleep.ts";
import type { Interest } from "../sync/queries.ts";
import type { Connection } from "../sync/session.ts";

// A tab that is in view asks this often whether the leader is awake, and takes over after so many asks without a word.
// That the leader is stuck does not count as one.
const ASK_MS = 2000;
const UNANSWERED_ASKS = 3;

/** The leader cannot connect, for a reason that another tab may not have, with its own token, code and connection to storage. */
const isStuck = ({ connection, error }: Connection) =>
  connection === "stopped" ||
  (connection === "connecting" && /^(token_expired|unauthorized|storage)$/.test(error?.code ?? ""));

export type TabMessage =
  /** From any tab. */
  | { readonly type: "stored" }
  /** Tabs repeat the latest that they know of, and `at` says which that is. */
  | { readonly type: "offline"; readonly offline: boolean; readonly at: number }
  /** To the leader. */
  | { readonly type: "interests"; readonly tab: string; readonly interests: readonly Interest[] }
  | { readonly type: "ask" | "damaged" }
  /** From the leader. */
  | { readonly type: "elected" }
  /** `settled` is the state's, for a tab that cannot read that. */
  | { readonly type: "connection"; readonly connection: Connection; readonly settled: number };

export interface TabListener {
  heard(message: TabMessage): void;
  leading(leading: boolean): void;
}

export class Tabs {
  readonly #name: string;
  readonly #listener: TabListener;
  readonly #channel: BroadcastChannel;
  readonly #closing = new AbortController();
  readonly #timer = setInterval(() => this.#ask(), ASK_MS);
  /** This tab's one request for the lead. Aborting it ends the wait, or gives up the lock. */
  #claim = new AbortController();
  #leading = false;
  #asleep = false;
  #unanswered = 0;
  /** This tab has led since the group was last online, and was stuck too. Two such tabs must not take turns for ever. */
  #tried = false;

  private constructor(name: string, listener: TabListener) {
    this.#name = name;
    this.#listener = listener;
    this.#channel = new BroadcastChannel(name);
    this.#channel.onmessage = ({ data }: MessageEvent<TabMessage>) => {
      if (this.#asleep) return; // Chromium delivers messages to a frozen page, which can do nothing else
      if (data.type === "connection") {
        if (data.connection.connection === "online") this.#tried = false;
        if (this.#tried || !isStuck(data.connection)) this.#unanswered = 0;
      }
      listener.heard(data);
    };
    const stop = onSleep((asleep) => {
      this.#asleep = asleep;
      this.standBack();
      if (!asleep) this.post({ type: "ask" });
    });
    void aborted(this.#closing.signal).then(stop);
  }

  /** Resolves once this tab holds a lock of its own, by which the leader learns of its death. */
  static async join(name: string, tab: string, listener: TabListener): Promise<Tabs> {
    const release = await new Promise<() => void>((granted, refused) => {
      navigator.locks.request(`${name} tab ${tab}`, () => new Promise<void>(granted)).catch(refused);
    });
    const tabs = new Tabs(name, listener);
    void aborted(tabs.#closing.signal).then(release);
    tabs.#contend(false);
    return tabs;
  }

  post(message: TabMessage): void {
    if (message.type === "connection") this.#tried = isStuck(message.connection);
    this.#channel.postMessage(message);
  }

  onDeath(tab: string, died: () => void): void {
    navigator.locks
      .request(`${this.#name} tab ${tab}`, { mode: "shared", signal: this.#closing.signal }, died)
      .catch(() => {});
  }

  takeLead(): void {
    if (!this.#leading && !this.#asleep) this.#contend(true);
  }

  /** Gives up the lead, and waits for it behind the other tabs. A tab that sleeps does not wait, lest it be chosen. */
  standBack(): void {
    this.#claim.abort();
    if (this.#leading) this.#listener.leading((this.#leading = false));
    if (!this.#asleep) this.#contend(false);
  }

  close(): void {
    clearInterval(this.#timer);
    this.#claim.abort();
    this.#channel.close();
    this.#closing.abort();
  }

  #contend(steal: boolean): void {
    this.#claim.abort();
    this.#unanswered = 0;
    const { signal } = (this.#claim = new AbortController());
    const lead = () => {
      if (signal.aborted) return undefined;
      this.#listener.leading((this.#leading = true));
      return aborted(signal);
    };
    navigator.locks.request(`${this.#name} leader`, steal ? { steal } : { signal }, lead).catch(() => {
      if (this.#leading && !signal.aborted) this.standBack();
    });
  }

  /** A tab may stop without warning and keep its locks. Storage refuses such a leader's commits when it wakes. */
  #ask(): void {
    if (this.#leading || globalThis.document?.hidden) return;
    if (this.#unanswered++ < UNANSWERED_ASKS) this.post({ type: "ask" });
    else this.takeLead();
  }
}

const aborted = (signal: AbortSignal) => new Promise((resolve) => signal.addEventListener("abort", resolve));
