/**
 * A tab's share in the group's one connection. The tab that leads runs the session, for the queries of all tabs. The
 * others tell it what they want, and show the state of its connection.
 */
import type { Problem } from "../api.ts";
import { callEach, differ } from "../live.ts";
import type { Screen } from "../view/screen.ts";
import type { Commit, News } from "../storage/storage.ts";
import type { StoredWrites } from "../sync/outbox.ts";
import type { Interest } from "../sync/queries.ts";
import { newSession, type Session } from "../sync/session.ts";
import type { Connection, SessionConfig } from "../sync/start.ts";
import { joinTabs, type Tabs, type TabMessage } from "./tabs.ts";
import { newTokens } from "../sync/token.ts";
import { hearDrain, type Drained } from "./drained.ts";

export interface LeadHost {
  readonly screen: Screen;
  /** Resolves once the tab has joined the others, or failed to. */
  loaded(): Promise<void>;
  /** Asks for a trade with storage. With `look`, another tab may have stored something. */
  wake(look?: boolean): void;
}

export type Lead = ReturnType<typeof newLead>;

export function newLead(config: SessionConfig, tab: string, { screen, wake, loaded }: LeadHost) {
  /** Unset if this tab is a group by itself. */
  let tabs: Tabs | undefined;
  /** Gets the token with which this tab is to take the lead. */
  const nextToken = newTokens(config.token, (error) => {
    if (error !== undefined) return;
    nextToken.stop();
    void loaded().then(() => lead.stopped || tabs?.takeLead());
  });
  /** Those of the other tabs, while this one leads. */
  const interests = new Map<string, readonly Interest[]>();
  let shown: Connection = { connection: "connecting", behindMs: 0 };
  /** The leader's word that it is online. This tab shows that only once it shows what the leader had stored by then. */
  let cameOnline: Connection | undefined;
  /** Another tab waits to hear that this leader is awake. */
  let asked = false;
  let offline = false;
  /** The latest call of `setOffline` that this tab knows of, in any tab. */
  let lastChoice: (TabMessage & { type: "offline" }) | undefined;
  /** The step at which this tab last asked the leader to rewrite the rows. If that did not help, asking again will not. */
  let askedForRowsAt: number | undefined;
  /** Another tab has deleted the stored rows, or may have, and this one has not stored them since. */
  let rowsMissing = false;

  function missRows(): void {
    rowsMissing = true;
    restoreRows();
  }

  /** The other tab has shown later rows than a leader that is not online has, and a reload must not bring those back. */
  function restoreRows(): void {
    if (!rowsMissing || !lead.session || shown.connection !== "online") return;
    rowsMissing = false;
    lead.session.rewrite();
  }

  function setLeading(leading: boolean): void {
    lead.leading = leading;
    cameOnline = undefined;
    if (!leading) {
      nextToken.current = undefined;
      lead.hangUp();
      lead.ask();
    }
    wake();
  }

  function hear(message: TabMessage): void {
    if (lead.stopped) return;
    switch (message.type) {
      case "stored":
        return wake(true);
      case "offline":
        if (message.at <= (lastChoice?.at ?? 0)) return;
        lastChoice = message;
        offline = message.offline;
        return lead.session?.setOffline(message.offline);
      case "toNode":
        return lead.session?.forSeat(message.message);
      case "toSeats":
        return callEach(lead.seats, () => message.message);
      case "inView":
        return lead.session?.check();
      case "damaged":
        return lead.session?.rewrite();
      case "dropped":
        return missRows();
      case "drained":
        missRows();
        return hearDrain(lead.drained, message);
      case "ask":
        if (!lead.leading) return;
        asked = true;
        lead.session?.runOverdue();
        return wake(true);
      case "elected":
        askedForRowsAt = undefined;
        wake(true); // the last leader may have died between a commit and telling of it
        return lead.setInterests();
      case "interests":
        return lead.session && takeInterests(message.tab, message.interests);
      case "connection":
        if (lead.leading) return; // from a tab that has not yet learned that it lost the lead
        lead.settled = message.settled;
        wake(true); // a tab that was paused may have missed every hint
        lead.setInterests(); // likewise the leader
        if (lastChoice) tabs?.post(lastChoice);
        if (message.connection.connection !== "online" || shown.connection === "online")
          return show(message.connection);
        cameOnline = message.connection;
    }
  }

  function tellAll(message: TabMessage): void {
    tabs?.post(message);
    hear(message);
  }

  function takeInterests(other: string, wanted: readonly Interest[]): void {
    if (JSON.stringify(interests.get(other)) === JSON.stringify(wanted)) return;
    if (!interests.has(other)) {
      tabs!.onDeath(other, () => {
        interests.delete(other);
        lead.setInterests();
        wake(true); // it may have stored a write without living to tell of it
      });
    }
    interests.set(other, wanted);
    lead.setInterests();
    wake(true);
  }

  function tell(connection: Connection): void {
    asked = false;
    if (lead.leading) tabs?.post({ type: "connection", connection, settled: screen.state.settled });
  }

  function show(connection: Connection): void {
    const { status } = screen;
    shown = connection;
    cameOnline = undefined;
    if (connection.connection !== "stopped") offline = connection.connection === "offline";
    status.set({ error: undefined, progress: undefined, ...connection });
    if (connection.error?.code === "old_protocol") status.set({ outdated: connection.error });
    status.tell();
  }

  const lead = {
    tab,
    leading: false,
    /** The client has ended. */
    stopped: false,
    /** Only a tab that leads has one, and only once it has read storage since it won. */
    session: undefined as Session | undefined,
    /** The number of the last write that the leader has said is settled. */
    settled: 0,
    drained: new Map() as Drained,
    /** This tab's seats in rooms (seat.ts). Each hears all that the node says of presence. */
    seats: new Set<(message: object) => void>(),
    forSeat: (message: object) => tellAll({ type: "toNode", message }),
    inView: () => globalThis.document?.hidden || tellAll({ type: "inView" }),
    ask: () => tabs?.post({ type: "ask" }),
    /** Calls back once another tab has ended or left the others. Storage that is not shared has no other. */
    whenGone: (other: string, gone: () => void) => (tabs ? tabs.onDeath(other, gone) : gone()),

    async join(name: string): Promise<void> {
      tabs = await joinTabs(name, tab, {
        heard: hear,
        leading: setLeading,
      });
      if (offline) lead.setOffline(true);
      lead.ask();
      lead.setInterests();
    },

    /** Makes this tab a group by itself. */
    leave(): void {
      lead.hangUp();
      tabs?.close();
      tabs = undefined;
      interests.clear();
      if (!lead.stopped) lead.leading = true;
    },

    /** No session starts after this. The tab keeps its locks until `leave`. */
    stop(): void {
      lead.stopped = true;
      nextToken.stop();
      lead.hangUp();
    },

    setOffline(offline: boolean): void {
      const choice = { type: "offline", offline, at: Math.max(Date.now(), (lastChoice?.at ?? 0) + 1) } as const;
      tellAll(choice);
    },

    /** The group has the leader's token, and this tab's may have other claims. The leader goes on until this tab has one. */
    refreshToken(): void {
      if (lead.session) lead.session.refreshToken();
      else if (!lead.stopped) void nextToken.refresh();
    },

    setInterests(): void {
      const own = screen.watches.interests;
      if (lead.session) lead.session.setInterests([own, ...interests.values()].flat());
      else tabs?.post({ type: "interests", tab, interests: own });
    },

    /** A tab that joins sends its interests, which leads to a commit; so a leader that knows of none need not tell of one. */
    stored(what: "writes" | "commit"): void {
      if (what === "writes" || interests.size > 0) tabs?.post({ type: "stored" });
    },

    /** Tells the other tabs the outcomes of a commit that storage may have no room for. */
    announce({ state, outcomes }: Commit): void {
      tabs?.post({
        type: "drained",
        version: state.position.version,
        outcomes: screen.pending
          .filter((write) => write.number! <= state.settled)
          .map((write) => [write.body.name, outcomes.get(write.number!) ?? { status: "saved" }]),
      });
    },

    askForRows(): void {
      const { step } = screen.state.position;
      if (!lead.session && askedForRowsAt !== step) tabs?.post({ type: "damaged" });
      askedForRowsAt = step;
    },

    /**
     * Returns what is to be called once the trade's news is shown. A leader answers an ask only then, which proves that it
     * can do its work. `shared` is false if the other tabs cannot read that news, and so are not online.
     */
    beginTrade(): (shared: boolean) => void {
      const heardBefore = cameOnline;
      return (shared) => {
        if (lead.stopped) return;
        if (cameOnline && cameOnline === heardBefore && !lead.leading) show(cameOnline);
        const hidden = !shared && shown.connection === "online";
        if (asked) tell(hidden ? { connection: "connecting", behindMs: 0 } : shown);
      };
    },

    startSession({ state, queries = [] }: News, writes: StoredWrites): void {
      if (lead.stopped || !lead.leading) return;
      lead.session = newSession(config, {
        state,
        replica: screen.sound ? screen.replica : undefined,
        queries,
        writes,
        offline,
        wake,
        shown: () => (screen.sound && !screen.pending[0] ? screen.watches.shown() : undefined),
        evictable: !!tabs,
        toSeats: (message) => tellAll({ type: "toSeats", message }),
        report: (connection) => {
          if (!differ(shown, connection)) return;
          tell(connection);
          show(connection);
          restoreRows();
        },
      });
      tabs?.post({ type: "elected" });
      lead.setInterests();
      lead.session.start(nextToken.handOver());
    },

    hangUp(): void {
      lead.session?.stop();
      lead.session = undefined;
    },

    /** Another tab has committed after this one, so it has taken the lead, whether or not the browser has said so yet. */
    overtaken(): void {
      tabs?.resign();
    },

    /** Stops syncing until a trade with storage succeeds. A tab in view takes the lead from a leader that says this. */
    pause(error: Problem): void {
      lead.hangUp();
      const connection = { connection: offline ? "offline" : "connecting", error, behindMs: 0 } as const;
      tell(connection);
      show(connection);
    },
  };
  return lead;
}
