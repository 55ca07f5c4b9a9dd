/**
 * One tab's part in its group. A single loop trades with storage: it hands over the tab's new writes, and the session's
 * commit if this tab leads, and shows whatever has been stored since it last looked. So nothing is shown, sent or
 * reported that the death of any tab could contradict.
 */
import type { Problem } from "../api.ts";
import { givenSpans, noSpans, noteSpans, shareSpansWithTab } from "../write/ids.ts";
import { differ, throwLater } from "../live.ts";
import { SIGN_OUT_MS, loggedOut, logoutChannel } from "./logout.ts";
import { reversed } from "../query/names.ts";
import { Run } from "../write/run.ts";
import type { Schema } from "../query/schema.ts";
import { Screen, type App, type PendingWrite } from "../view/screen.ts";
import { Backlog, overtakes } from "../storage/backlog.ts";
import { DeviceStorage, failedStatus, isFull } from "../storage/device.ts";
import type { StorageDriver } from "../storage/driver.ts";
import { Leftovers } from "../storage/leftovers.ts";
import {
  MemoryStorage,
  OUTCOMES_KEPT,
  firstState,
  type Failure,
  type News,
  type Request,
  type Settlement,
  type Storage,
} from "../storage/storage.ts";
import { readWrite } from "../storage/write.ts";
import type { Interest } from "../sync/queries.ts";
import { Session, type Connection, type SessionConfig } from "../sync/session.ts";
import { Tokens } from "../sync/token.ts";
import { Tabs, noOtherTabs, type OtherTabs, type TabMessage } from "./tabs.ts";

export interface GroupConfig extends App, SessionConfig {
  /** Of the database and the locks. */
  readonly name: string;
  /** Unset for a group in memory. */
  readonly driver: StorageDriver | undefined;
}

export class Group {
  readonly screen: Screen;
  readonly loaded: Promise<void>;
  /** Why the client has ended. */
  ended: Problem | undefined;
  readonly #config: GroupConfig;
  readonly #run = new Run();
  readonly #tab = this.#run.tab;
  #storage: Storage = new MemoryStorage(firstState);
  /** It stays open after it has failed, to hear of a logout. */
  #device: DeviceStorage | undefined;
  #tabs: OtherTabs | undefined;
  #leading = false;
  #session: Session | undefined;
  /** Gets the token with which this tab is to take the lead. */
  readonly #nextToken: Tokens;
  /** Those of the other tabs, while this one leads. */
  readonly #interests = new Map<string, readonly Interest[]>();
  #connection: Connection = { connection: "connecting", behindMs: 0 };
  /** The leader's word that it is online. This tab shows that only once it shows what the leader had stored by then. */
  #cameOnline: Connection | undefined;
  #offline = false;
  /** The latest call of `setOffline` that this tab knows of, in any tab. */
  #choice: (TabMessage & { type: "offline" }) | undefined;
  /** The number of the last stored write. */
  #last = 0;
  /** Set once the device has failed. While the tab still has `#tabs`, it is a retiring leader. */
  #left: Leftovers | undefined;
  /** Whether this tab has tried to read its storage. It stores nothing before, so that a full disk is still read. */
  #begun = false;
  readonly #backlog: Backlog;
  /** The page's temporary ids, as this tab last stored them. */
  #given = noSpans;
  /** The step at which this tab last asked the leader to rewrite the rows. If that did not help, asking again will not. */
  #askedForRowsAt: number | undefined;
  /** Another tab may have stored something. */
  #hinted = true;
  #wanted = false;
  #loop: Promise<void> | undefined;
  #closing: Promise<void> | undefined;
  #fromSql: Schema | undefined;
  #replaceableAt = Infinity;
  readonly #logouts: BroadcastChannel | undefined;
  readonly #retryNow = () => this.#session?.retryNow();

  constructor(config: GroupConfig) {
    this.#config = config;
    this.#backlog = new Backlog(config.name, config.driver);
    this.#nextToken = new Tokens(config.token, (error) => {
      if (error !== undefined) return;
      this.#nextToken.stop();
      void this.loaded.then(() => this.ended ?? this.#tabs?.takeLead());
    });
    this.screen = new Screen(config, this.#tab, () => this.#announceInterests());
    globalThis.addEventListener?.("online", this.#retryNow);
    this.#logouts = logoutChannel(config.name);
    this.#logouts?.addEventListener("message", () => void this.close(loggedOut));
    this.loaded = this.#open()
      .then(() => this.#trade().catch(throwLater))
      .then(() => this.screen.whenIdle(() => {})); // stored mutators are shown only once they have run again
    this.#loop = this.loaded.then(() => this.#work());
  }

  get leading(): boolean {
    return this.#leading;
  }

  /** It has ended, and a new client of its user would not undo a logout that is still under way. */
  get replaceable(): boolean {
    return performance.now() >= this.#replaceableAt;
  }

  /** A name that no other write of the user has. Only a write that is stored needs one. */
  nameWrite(): string | undefined {
    return this.#config.driver && this.#run.name();
  }

  write(write: PendingWrite): void {
    this.screen.add(write);
    this.wake();
  }

  setOffline(offline: boolean): void {
    const choice = { type: "offline", offline, at: Math.max(Date.now(), (this.#choice?.at ?? 0) + 1) } as const;
    this.#tabs?.post(choice);
    this.#hear(choice);
  }

  /** The group has the leader's token, and this tab's may have other claims. The leader goes on until this tab has one. */
  refreshToken(): void {
    if (this.#session) this.#session.refreshToken();
    else if (!this.ended) void this.#nextToken.refresh();
  }

  /** Writes that were made are stored first. */
  close(reason: Problem): Promise<void> {
    return (this.#closing ??= this.#close(reason));
  }

  async logout(): Promise<void> {
    const { name, driver } = this.#config;
    const [closed, others] = [this.close(loggedOut), logoutChannel(name)];
    others?.postMessage(0);
    others?.close();
    await closed;
    await driver?.wipe(name);
    this.#replaceableAt = 0;
  }

  async #close(reason: Problem): Promise<void> {
    this.ended = reason;
    globalThis.removeEventListener?.("online", this.#retryNow);
    this.#logouts?.close();
    this.#nextToken.stop();
    this.#resign();
    await this.#loop;
    if (this.#storage === this.#device) await this.#device.markTold(this.screen.heard, this.screen.missed);
    await this.#left?.close();
    this.#tabs?.close();
    this.#device?.close();
    await this.screen.whenIdle(() => this.screen.end(reason, reason === loggedOut));
    this.#replaceableAt = reason === loggedOut ? performance.now() + SIGN_OUT_MS : 0;
  }

  async #open(): Promise<void> {
    const { name, driver } = this.#config;
    const shared = driver?.sharedByTabs;
    this.#leading = !shared;
    if (!driver) return;
    const lockless = shared && !globalThis.navigator?.locks;
    try {
      if (lockless) throw new Error("Web Locks are missing; they need HTTPS or localhost");
      const open = () => driver.open(name, () => void this.close(loggedOut));
      // After a logout, opening the database again would make it anew.
      this.#device = new DeviceStorage(await open(), () => (this.ended === loggedOut ? Promise.reject() : open()));
      this.#tabs = shared
        ? await Tabs.join(name, this.#tab, this.#device, {
            heard: (message) => this.#hear(message),
            leading: (leading) => this.#lead(leading),
          })
        : noOtherTabs;
      this.#storage = this.#device;
      if (this.#offline) this.setOffline(true);
      this.#tabs.post({ type: "ask" });
      this.#announceInterests();
    } catch (error) {
      this.screen.status.set(failedStatus(error));
      this.#leading = true;
      if (!lockless) this.#backlog.neverRead(error);
    }
  }

  /** Returns the new writes that are to be stored, and rejects the others. */
  async #admit(fresh: readonly PendingWrite[]): Promise<PendingWrite[]> {
    const { screen } = this;
    if (fresh.some(({ body }) => !body.barrier)) await this.#backlog.refresh();
    const blocked = this.#backlog.blocks() || (this.#tabs && (await this.#left?.hasUnread(this.#tabs.lastHeard)));
    const reasons = await Promise.all(
      fresh.map(({ body, objection }) => (blocked && !body.barrier ? overtakes : objection)),
    );
    if (reasons.some(Boolean))
      await screen.whenIdle(() => {
        fresh.forEach((write, i) => reasons[i] && screen.withdraw(write, reasons[i], this.#backlog.statusOf(write)));
        screen.show();
      });
    return fresh.filter((_, i) => !reasons[i]);
  }

  /** Has the loop trade with storage. */
  wake(): void {
    this.#wanted = true;
    this.#loop ??= Promise.resolve().then(() => this.#work());
  }

  #look(): void {
    this.#hinted = true;
    this.wake();
  }

  async #work(): Promise<void> {
    while (this.#wanted) await this.#trade().catch(throwLater);
    this.#loop = undefined;
  }

  async #trade(): Promise<void> {
    const { screen } = this;
    const first = !this.#begun;
    let adding = screen.pending.filter((write) => write.number === undefined);
    const unstored = this.#storage === this.#device && this.#given !== givenSpans();
    this.#begun = true;
    this.#wanted = first && (adding.length > 0 || unstored);
    if (this.ended && adding.length === 0 && !unstored) return;
    if (first) adding = [];
    else if (adding.length > 0) adding = await this.#admit(adding);
    const given = first || this.#given === givenSpans() ? undefined : (this.#given = givenSpans());
    if (first || given) shareSpansWithTab();
    const queued = this.#backlog.noted() ?? this.#last > screen.state.settled;
    // The note must never be behind the device.
    if (adding.length > 0) this.#noteQueue(true);
    // Another tab has taken over the device's writes from this one, which was retiring.
    if (!this.#leading && this.#left) this.#goAlone(queued);
    // A new leader starts from what it reads after it has won, since the last one may have committed until then.
    const electing = this.#leading && !this.#session;
    const { commits, settled } = screen.state;
    const request: Request = {
      seen: { commits: screen.sound ? commits : 0, settled, last: this.#last },
      adds: adding.map((write) => write.json!),
      given,
      commit: this.#session?.take(adding.length),
      look: this.#hinted,
      wantQueries: electing,
      jsonOf: (number) => screen.pending.find((write) => write.number === number)?.json,
    };
    this.#hinted = false;
    const cameOnline = this.#cameOnline;
    let news: News;
    try {
      news = await this.#storage.exchange(request);
    } catch (error) {
      if (this.ended) return;
      const strays = this.#backlog.doubt(adding, error);
      // Only the tab that set the note takes it back. Another may have read it as a queue, and must not set it again.
      if (adding.length > 0 && !queued) this.#noteQueue(false);
      const goesOn = await this.#fallBack(error);
      if (goesOn || !queued) await this.#left!.dropStrays(strays); // otherwise the next start sends them with the queue
      if (!goesOn) {
        this.#goAlone(queued);
        if (first) this.#backlog.neverRead(error);
        return this.#trade();
      }
      news = await this.#storage.exchange(request);
    }
    if (news.given) noteSpans(this.#config.name, news.given);
    const waiting = news.last > news.state.settled;
    // A follower may find the database empty because it was cleared, while the leader still has the queue in memory.
    if (waiting || this.#leading || news.state.settled > settled) this.#noteQueue(waiting);
    if (this.#storage !== this.#device) await this.#leaveDevice(news, settled);
    // A tab that joins sends its interests, which leads to a commit; so a leader that knows of none need not speak.
    else if (adding.length > 0 || (request.commit && this.#interests.size > 0))
      this.#tabs!.post({ type: "stored", last: news.last });
    await screen.whenIdle(() => this.#show(news, adding));
    if (cameOnline && cameOnline === this.#cameOnline && !this.#leading && !this.ended)
      this.#showConnection(cameOnline);
    // A session knows only its own commits. After another leader's, it would send writes by a state that is out of date.
    if (news.conflict || news.state.commits !== (request.commit?.state.commits ?? commits)) this.#resign();
    if (this.#session) this.#session.stored(news.state);
    else if (electing) await screen.whenIdle(() => this.#startSession(news));
    else if (this.#leading && !this.ended) this.wake();
    if (this.#storage !== this.#device) return;
    const told = screen.heard.splice(0);
    for (const [n, { status }] of news.outcomes) if (status !== "saved" && (news.untold?.has(n) ?? true)) told.push(n);
    if (told.length > 0) await screen.whenIdle(() => this.#device!.markTold(told, screen.missed));
  }

  #noteQueue(queued: boolean): void {
    if (this.#storage === this.#device && this.ended !== loggedOut) this.#backlog.note(queued);
  }

  #show(news: News, added: readonly PendingWrite[]): void {
    const { screen } = this;
    const { state, last } = news;
    const durable = this.#storage === this.#device;
    added.forEach((write, i) => {
      write.number = last - added.length + 1 + i;
      if (write.number <= state.sent) write.sentAs = state.client;
      write.promises?.queued(durable);
    });
    this.#last = last;
    for (const [number, [json, logged]] of news.untold ?? []) {
      if (screen.pending.some((write) => write.number === number)) continue;
      screen.reportMissed(number, this.#read(number, json).body, news.outcomes.get(number) as Failure, logged);
    }
    if (news.writes.size > 0) {
      const place = (write: PendingWrite) => write.number ?? last + 1;
      const inherited = screen.status.current.storage === "loading";
      const theirs = Array.from(news.writes, ([number, json]) => ({ ...this.#read(number, json), inherited }));
      screen.pending = [...screen.pending, ...theirs].sort((a, b) => place(a) - place(b));
      screen.rebase();
    }
    const outcome = ({ number }: PendingWrite): Settlement =>
      news.outcomes.get(number!) ??
      (number! > state.settled - OUTCOMES_KEPT
        ? { status: "saved" }
        : { status: "unknown", code: "storage", message: "the outcome is no longer stored" });
    screen.settle(screen.pending.filter((write) => write.number! <= state.settled).length, outcome);
    if (!screen.advance(state, news.changes) || news.damaged) this.#repair();
    screen.status.set({ storage: durable ? "device" : "memory" });
    screen.show();
  }

  #read(number: number, json: string | undefined): PendingWrite {
    return readWrite((this.#fromSql ??= reversed(this.#config.schema)), number, json);
  }

  #repair(): void {
    const { status } = this.screen;
    const storageError = { code: "storage", message: "the stored data was damaged, and is being synced anew" } as const;
    if (!status.current.storageError) status.set({ storageError });
    const { step } = this.screen.state.position;
    if (!this.#session && this.#askedForRowsAt !== step) this.#tabs?.post({ type: "damaged" });
    this.#askedForRowsAt = step;
  }

  /** Takes this tab off the device. Returns whether its session goes on in memory, and sends the device's writes first. */
  async #fallBack(error: unknown): Promise<boolean> {
    const { state } = this.screen;
    this.screen.status.set(failedStatus(error));
    this.#tabs!.mute();
    this.#left = new Leftovers(this.#device!, state, this.#last, this.screen.pending);
    if (!isFull(error)) await this.#left.dropRows();
    const session = this.#session;
    // With no stored id, origins keep a later start from repeating the writes, but do not tell it the ids of their rows.
    const anyIdWillDo = !this.#config.driver!.sharedByTabs && !session?.awaitsIds;
    if (!session || (state.client ? state.client !== session.client : !anyIdWillDo)) return false;
    this.#storage = new MemoryStorage(state);
    session.retire(this.#last);
    return true;
  }

  /** Without the group's id, a new session gives up the stored writes: they are left to the other tabs, or a reload. */
  #goAlone(queued: boolean): void {
    this.#backlog.leave(queued, this.#device!, this.#left!.last);
    this.#resign();
    this.#leaveTabs();
    // The writes that were made since the failure are this tab's alone, and it has sent none of them.
    const { state } = this.screen;
    const sent = Math.max(this.#left!.last, state.settled);
    this.#storage = new MemoryStorage({ ...state, client: "", inserts: undefined, sent, offset: state.settled });
    this.#leading = true;
  }

  /** Before news from memory is shown, takes off the device what it outdates, so that a reload cannot bring that back. */
  async #leaveDevice({ state, changes }: News, settledBefore: number): Promise<void> {
    const left = this.#left;
    if (!left) return;
    if (changes.length > 0) await left.dropRows();
    if (!this.#tabs) return;
    if (state.settled > settledBefore) await left.dropWrites(state);
    if (state.settled < left.last) return;
    if (await left.hasUnread(this.#tabs.lastHeard)) this.#backlog.leaveUnread(this.#device!, left.last);
    else this.#backlog.note(false);
    this.#leaveTabs();
  }

  #leaveTabs(): void {
    this.#tabs?.close();
    this.#tabs = undefined;
  }

  #lead(leading: boolean): void {
    this.#leading = leading;
    this.#cameOnline = undefined;
    if (!leading) {
      this.#nextToken.current = undefined;
      this.#resign();
      this.#tabs?.post({ type: "ask" });
    }
    this.wake();
  }

  #resign(): void {
    this.#session?.stop();
    this.#session = undefined;
  }

  #startSession({ state, queries = [] }: News): void {
    if (this.ended || !this.#leading) return;
    const { screen } = this;
    this.#session = new Session(this.#config, {
      state,
      replica: screen.sound ? screen.replica : undefined,
      queries,
      writes: {
        last: () => this.#last,
        lastOnDevice: () => this.#left?.last ?? (this.#storage === this.#device ? this.#last : 0),
        pending: () => screen.pending,
        held: () => screen.pending.some((w) => w.number && !w.body.barrier) && this.#backlog.holds(() => this.wake()),
      },
      offline: this.#offline,
      wake: () => this.wake(),
      report: (connection) => {
        // A retiring session would now have the ledger forget outcomes that the other tabs could learn nowhere else.
        if (connection.error?.code === "write_gap" && this.#session?.retiring && this.#interests.size > 0)
          return this.#lead(false);
        if (!differ(this.#connection, connection)) return;
        this.#tabs?.post({ type: "connection", connection });
        this.#showConnection(connection);
      },
    });
    this.#tabs?.post({ type: "elected" });
    this.#announceInterests();
    this.#session.start(this.#nextToken.handOver());
  }

  #announceInterests(): void {
    const own = this.screen.watches.interests;
    if (this.#session) this.#session.setInterests(this.#left ? own : [own, ...this.#interests.values()].flat());
    else this.#tabs?.post({ type: "interests", tab: this.#tab, interests: own });
  }

  #hear(message: TabMessage): void {
    if (this.ended) return;
    switch (message.type) {
      case "stored":
        return this.#look();
      case "offline":
        if (message.at <= (this.#choice?.at ?? 0)) return;
        this.#choice = message;
        this.#offline = message.offline;
        return this.#session?.setOffline(message.offline);
      case "damaged":
        return this.#session?.rewriteRows();
      case "ask":
        if (!this.#leading) return;
        this.#session?.runOverdueTimer();
        this.#tabs?.post({ type: "connection", connection: this.#connection });
        return this.#look();
      case "elected":
        this.#askedForRowsAt = undefined;
        this.#look(); // the last leader may have died between a commit and telling of it
        return this.#announceInterests();
      case "interests":
        return this.#session && this.#takeInterests(message.tab, message.interests);
      case "connection":
        if (this.#leading) return; // from a tab that has not yet learned that it lost the lead
        this.#look(); // a tab that was paused may have missed every hint
        this.#announceInterests(); // likewise the leader
        if (this.#choice) this.#tabs?.post(this.#choice);
        if (message.connection.connection !== "online" || this.#connection.connection === "online")
          return this.#showConnection(message.connection);
        this.#cameOnline = message.connection;
    }
  }

  #takeInterests(tab: string, interests: readonly Interest[]): void {
    if (JSON.stringify(this.#interests.get(tab)) === JSON.stringify(interests)) return;
    if (!this.#interests.has(tab)) {
      this.#tabs!.onDeath(tab, () => {
        this.#interests.delete(tab);
        this.#announceInterests();
        this.#look(); // it may have stored a write without living to tell of it
      });
    }
    this.#interests.set(tab, interests);
    this.#hinted = true;
    this.#announceInterests();
  }

  #showConnection(connection: Connection): void {
    const { status } = this.screen;
    this.#connection = connection;
    this.#cameOnline = undefined;
    if (connection.connection !== "stopped") this.#offline = connection.connection === "offline";
    status.set({ error: undefined, ...connection });
    if (connection.error?.code === "old_protocol") status.set({ outdated: connection.error });
    status.tell();
  }
}
