/**
 * A tab's share in the group's one connection. The tab that leads runs the session, for the queries of all tabs. The
 * others tell it what they want, and show the state of its connection.
 */
import type { Problem } from "../api.ts";
import { differ } from "../live.ts";
import type { Screen } from "../view/screen.ts";
import type { News } from "../storage/storage.ts";
import type { StoredWrites } from "../sync/outbox.ts";
import type { Interest } from "../sync/queries.ts";
import { Session, type Connection, type SessionConfig } from "../sync/session.ts";
import { Tokens } from "../sync/token.ts";
import { Tabs, type TabMessage } from "./tabs.ts";

export interface LeadHost {
  readonly screen: Screen;
  /** Resolves once the tab has joined the others, or failed to. */
  readonly loaded: Promise<void>;
  /** Asks for a trade with storage. With `look`, another tab may have stored something. */
  wake(look?: boolean): void;
}

export class Lead {
  leading = false;
  /** Only a tab that leads has one, and only once it has read storage since it won. */
  session: Session | undefined;
  /** The number of the last write that the leader has said is settled. */
  heardSettled = 0;
  readonly #config: SessionConfig;
  readonly #tab: string;
  readonly #host: LeadHost;
  /** Unset if this tab is a group by itself. */
  #tabs: Tabs | undefined;
  /** Gets the token with which this tab is to take the lead. */
  readonly #nextToken: Tokens;
  /** Those of the other tabs, while this one leads. */
  readonly #interests = new Map<string, readonly Interest[]>();
  #connection: Connection = { connection: "connecting", behindMs: 0 };
  /** The leader's word that it is online. This tab shows that only once it shows what the leader had stored by then. */
  #cameOnline: Connection | undefined;
  /** Another tab waits to hear that this leader is awake. */
  #asked = false;
  #offline = false;
  /** The latest call of `setOffline` that this tab knows of, in any tab. */
  #choice: (TabMessage & { type: "offline" }) | undefined;
  /** The step at which this tab last asked the leader to rewrite the rows. If that did not help, asking again will not. */
  #askedForRowsAt: number | undefined;
  #stopped = false;

  constructor(config: SessionConfig, tab: string, host: LeadHost) {
    this.#config = config;
    this.#tab = tab;
    this.#host = host;
    this.#nextToken = new Tokens(config.token, (error) => {
      if (error !== undefined) return;
      this.#nextToken.stop();
      void host.loaded.then(() => this.#stopped || this.#tabs?.takeLead());
    });
  }

  async join(name: string): Promise<void> {
    this.#tabs = await Tabs.join(name, this.#tab, {
      heard: (message) => this.#hear(message),
      leading: (leading) => this.#lead(leading),
    });
    if (this.#offline) this.setOffline(true);
    this.#tabs.post({ type: "ask" });
    this.announceInterests();
  }

  /** Makes this tab a group by itself. */
  leave(): void {
    this.endSession();
    this.#tabs?.close();
    this.#tabs = undefined;
    this.#interests.clear();
    if (!this.#stopped) this.leading = true;
  }

  /** No session starts after this. The tab keeps its locks until `leave`. */
  stop(): void {
    this.#stopped = true;
    this.#nextToken.stop();
    this.endSession();
  }

  setOffline(offline: boolean): void {
    const choice = { type: "offline", offline, at: Math.max(Date.now(), (this.#choice?.at ?? 0) + 1) } as const;
    this.#tabs?.post(choice);
    this.#hear(choice);
  }

  /** The group has the leader's token, and this tab's may have other claims. The leader goes on until this tab has one. */
  refreshToken(): void {
    if (this.session) this.session.refreshToken();
    else if (!this.#stopped) void this.#nextToken.refresh();
  }

  announceInterests(): void {
    const own = this.#host.screen.watches.interests;
    if (this.session) this.session.setInterests([own, ...this.#interests.values()].flat());
    else this.#tabs?.post({ type: "interests", tab: this.#tab, interests: own });
  }

  /** A tab that joins sends its interests, which leads to a commit; so a leader that knows of none need not tell of one. */
  announceStored(what: "writes" | "commit"): void {
    if (what === "writes" || this.#interests.size > 0) this.#tabs?.post({ type: "stored" });
  }

  askForRows(): void {
    const { step } = this.#host.screen.state.position;
    if (!this.session && this.#askedForRowsAt !== step) this.#tabs?.post({ type: "damaged" });
    this.#askedForRowsAt = step;
  }

  /**
   * Returns what is to be called once the trade's news is shown. A leader answers an ask only then, which proves that it
   * can do its work. `shared` is false if the other tabs cannot read that news, and so are not online.
   */
  beginTrade(): (shared: boolean) => void {
    const cameOnline = this.#cameOnline;
    return (shared) => {
      if (this.#stopped) return;
      if (cameOnline && cameOnline === this.#cameOnline && !this.leading) this.#show(cameOnline);
      const hidden = !shared && this.#connection.connection === "online";
      if (this.#asked) this.#tell(hidden ? { connection: "connecting", behindMs: 0 } : this.#connection);
    };
  }

  startSession({ state, queries = [] }: News, writes: StoredWrites): void {
    if (this.#stopped || !this.leading) return;
    const { screen } = this.#host;
    this.session = new Session(this.#config, {
      state,
      replica: screen.sound ? screen.replica : undefined,
      queries,
      writes,
      offline: this.#offline,
      wake: () => this.#host.wake(),
      report: (connection) => {
        if (!differ(this.#connection, connection)) return;
        this.#tell(connection);
        this.#show(connection);
      },
    });
    this.#tabs?.post({ type: "elected" });
    this.announceInterests();
    this.session.start(this.#nextToken.handOver());
  }

  endSession(): void {
    this.session?.stop();
    this.session = undefined;
  }

  /** Another tab has committed after this one, so it has taken the lead, whether or not the browser has said so yet. */
  overtaken(): void {
    this.#tabs?.standBack();
  }

  /** Stops syncing until a trade with storage succeeds. A tab in view takes the lead from a leader that says this. */
  pause(error: Problem): void {
    this.endSession();
    const connection = { connection: this.#offline ? "offline" : "connecting", error, behindMs: 0 } as const;
    this.#tell(connection);
    this.#show(connection);
  }

  #lead(leading: boolean): void {
    this.leading = leading;
    this.#cameOnline = undefined;
    if (!leading) {
      this.#nextToken.current = undefined;
      this.endSession();
      this.#tabs?.post({ type: "ask" });
    }
    this.#host.wake();
  }

  #hear(message: TabMessage): void {
    if (this.#stopped) return;
    switch (message.type) {
      case "stored":
        return this.#host.wake(true);
      case "offline":
        if (message.at <= (this.#choice?.at ?? 0)) return;
        this.#choice = message;
        this.#offline = message.offline;
        return this.session?.setOffline(message.offline);
      case "damaged":
        return this.session?.rewriteRows();
      case "ask":
        if (!this.leading) return;
        this.#asked = true;
        this.session?.runOverdueTimer();
        return this.#host.wake(true);
      case "elected":
        this.#askedForRowsAt = undefined;
        this.#host.wake(true); // the last leader may have died between a commit and telling of it
        return this.announceInterests();
      case "interests":
        return this.session && this.#takeInterests(message.tab, message.interests);
      case "connection":
        if (this.leading) return; // from a tab that has not yet learned that it lost the lead
        this.heardSettled = message.settled;
        this.#host.wake(true); // a tab that was paused may have missed every hint
        this.announceInterests(); // likewise the leader
        if (this.#choice) this.#tabs?.post(this.#choice);
        if (message.connection.connection !== "online" || this.#connection.connection === "online")
          return this.#show(message.connection);
        this.#cameOnline = message.connection;
    }
  }

  #takeInterests(tab: string, interests: readonly Interest[]): void {
    if (JSON.stringify(this.#interests.get(tab)) === JSON.stringify(interests)) return;
    if (!this.#interests.has(tab)) {
      this.#tabs!.onDeath(tab, () => {
        this.#interests.delete(tab);
        this.announceInterests();
        this.#host.wake(true); // it may have stored a write without living to tell of it
      });
    }
    this.#interests.set(tab, interests);
    this.announceInterests();
    this.#host.wake(true);
  }

  #tell(connection: Connection): void {
    this.#asked = false;
    if (this.leading) this.#tabs?.post({ type: "connection", connection, settled: this.#host.screen.state.settled });
  }

  #show(connection: Connection): void {
    const { status } = this.#host.screen;
    this.#connection = connection;
    this.#cameOnline = undefined;
    if (connection.connection !== "stopped") this.#offline = connection.connection === "offline";
    status.set({ error: undefined, ...connection });
    if (connection.error?.code === "old_protocol") status.set({ outdated: connection.error });
    status.tell();
  }
}
