/**
 * The tabs of one user. The one that holds a Web Lock leads, and the browser hands that on when it dies. The channel
 * between them carries nothing that must not be lost: rows and writes go through storage, and this only says to look.
 * A paused tab misses what is posted, so each tab gives its interests again whenever the leader answers an ask, and
 * says again whether the app wants to be offline.
 */
import type { DeviceStorage } from "../storage/device.ts";
import type { Interest } from "../sync/queries.ts";
import type { Connection } from "../sync/session.ts";

// A tab that is in view asks this often whether the leader is awake, and takes over after so many asks without a word.
// That the leader is stuck does not count as one.
const ASK_MS = 2000;
const UNANSWERED_ASKS = 3;
/** A tab that cannot read its database waits so long for another tab to read it. */
const READ_WAIT_MS = 500;

/** The leader cannot connect, for a reason that another tab may not have, with its own token and its own code. */
const isStuck = ({ connection, error }: Connection) =>
  connection === "stopped" || (connection === "connecting" && /^(token_expired|unauthorized)$/.test(error?.code ?? ""));

export type TabMessage =
  /** From any tab, with the number of the last stored write. */
  | { readonly type: "stored"; readonly last: number }
  /** Tabs repeat the latest that they know of, and `at` says which that is. */
  | { readonly type: "offline"; readonly offline: boolean; readonly at: number }
  /** From a tab that cannot read which writes are queued, and the answer of any tab that can. */
  | { readonly type: "read"; readonly id: number; readonly seen: number; readonly upTo: number | undefined }
  | { readonly type: "queued"; readonly id: number; readonly numbers: number[] }
  /** To the leader. */
  | { readonly type: "interests"; readonly tab: string; readonly interests: readonly Interest[] }
  | { readonly type: "ask" | "damaged" }
  /** From the leader. */
  | { readonly type: "elected" }
  | { readonly type: "connection"; readonly connection: Connection };

export interface TabListener {
  heard(message: TabMessage): void;
  leading(leading: boolean): void;
}

/** The part of `Tabs` that a group uses. */
export type OtherTabs = Pick<Tabs, "lastHeard" | "post" | "onDeath" | "takeLead" | "mute" | "close">;

/** For storage that belongs to one client. */
export const noOtherTabs: OtherTabs = { lastHeard: 0, post() {}, onDeath() {}, takeLead() {}, mute() {}, close() {} };

/** Has another tab run `DeviceStorage.queued` for one that has left them. Gives `undefined` if none answers in time. */
export function queuedByOtherTab(name: string, seen: number, upTo?: number): Promise<number[] | undefined> {
  const [channel, id] = [new BroadcastChannel(name), Math.random()];
  return new Promise<number[] | undefined>((resolve) => {
    setTimeout(resolve, READ_WAIT_MS);
    channel.onmessage = ({ data }: MessageEvent<TabMessage>) => {
      if (data.type === "queued" && data.id === id) resolve(data.numbers);
    };
    channel.postMessage({ type: "read", id, seen, upTo } satisfies TabMessage);
  }).finally(() => channel.close());
}

export class Tabs {
  /** The number of the last write that another tab has said is stored. A muted tab still hears this. */
  lastHeard = 0;
  readonly #name: string;
  readonly #listener: TabListener;
  readonly #channel: BroadcastChannel;
  readonly #closing = new AbortController();
  readonly #closed = new Promise((resolve) => this.#closing.signal.addEventListener("abort", resolve));
  readonly #timer = setInterval(() => this.#ask(), ASK_MS);
  #queued = new AbortController();
  #leading = false;
  #muted = false;
  /** Counts this tab's requests for the lead. Only the latest holds, so that the tab never takes the lead from itself. */
  #requests = 0;
  #unanswered = 0;
  /** This tab has led since the group was last online, and was stuck too. Two such tabs must not take turns for ever. */
  #tried = false;

  private constructor(name: string, device: DeviceStorage, listener: TabListener) {
    this.#name = name;
    this.#listener = listener;
    this.#channel = new BroadcastChannel(name);
    this.#channel.onmessage = ({ data }: MessageEvent<TabMessage>) => {
      if (data.type === "stored" && data.last > this.lastHeard) this.lastHeard = data.last;
      if (this.#muted) return;
      if (data.type === "connection") {
        if (data.connection.connection === "online") this.#tried = false;
        if (this.#tried || !isStuck(data.connection)) this.#unanswered = 0;
      }
      if (data.type !== "read") return listener.heard(data);
      void device
        .queued(data.seen, data.upTo)
        .then((numbers) => numbers && this.post({ type: "queued", id: data.id, numbers }));
    };
  }

  /** Resolves once this tab holds a lock of its own, by which the leader learns of its death. */
  static async join(name: string, tab: string, device: DeviceStorage, listener: TabListener): Promise<Tabs> {
    const release = await new Promise<() => void>((granted, refused) => {
      navigator.locks.request(`${name} tab ${tab}`, () => new Promise<void>(granted)).catch(refused);
    });
    const tabs = new Tabs(name, device, listener);
    void tabs.#closed.then(release);
    tabs.#contend({ signal: tabs.#queued.signal });
    return tabs;
  }

  post(message: TabMessage): void {
    if (message.type === "connection") this.#tried = isStuck(message.connection);
    if (!this.#muted) this.#channel.postMessage(message);
  }

  onDeath(tab: string, died: () => void): void {
    navigator.locks
      .request(`${this.#name} tab ${tab}`, { mode: "shared", signal: this.#closing.signal }, died)
      .catch(() => {});
  }

  takeLead(): void {
    if (this.#leading || this.#muted) return;
    this.#unanswered = 0;
    this.#queued.abort();
    this.#contend({ steal: true });
  }

  /** Stops talking and waiting for the lead. A leader keeps its lock until `close`. */
  mute(): void {
    this.#muted = true;
    this.#queued.abort();
    clearInterval(this.#timer);
  }

  close(): void {
    this.mute();
    this.#channel.close();
    this.#closing.abort();
  }

  #contend(options: LockOptions): void {
    const request = ++this.#requests;
    let granted = false;
    const lead = () => {
      if (request !== this.#requests) return undefined;
      granted = this.#leading = true;
      if (this.#muted) return undefined;
      this.#listener.leading(true);
      return this.#closed;
    };
    navigator.locks.request(`${this.#name} leader`, options, lead).catch(() => {
      if (!granted || this.#closing.signal.aborted) return;
      this.#leading = false;
      this.#unanswered = 0;
      this.#listener.leading(false);
      if (!this.#muted) this.#contend({ signal: (this.#queued = new AbortController()).signal });
    });
  }

  /** A browser may freeze a tab and leave it its locks. Storage refuses such a leader's commits when it wakes. */
  #ask(): void {
    if (this.#leading || globalThis.document?.hidden) return;
    if (this.#unanswered++ < UNANSWERED_ASKS) this.post({ type: "ask" });
    else this.takeLead();
  }
}
