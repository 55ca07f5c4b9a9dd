/**
 * A tab's trade with storage: it hands over the tab's new writes, and the session's commit if this tab leads, and shows
 * whatever has been stored since it last looked. So nothing is shown, sent or reported that the death of any tab could
 * contradict. When storage fails, a tab with no queue goes on in memory, and one with a queue stays and tries again.
 */
import type { Problem, Status } from "../api.ts";
import { givenSpans, noSpans, noteSpans, shareSpansWithTab } from "../write/ids.ts";
import type { Schema } from "../query/schema.ts";
import type { PendingWrite, Screen } from "../view/screen.ts";
import { cleared, isFull } from "../storage/device.ts";
import { superseded } from "../storage/drain.ts";
import { RETRY_MS, type Home } from "../storage/home.ts";
import type { Commit, News, Request } from "../storage/storage.ts";
import type { Lead } from "./lead.ts";
import { NewsReader } from "./news.ts";

const problem = (message: string): Problem => ({ code: "storage", message });
const overtakes = problem(
  "the device's storage has failed, and earlier writes may wait there that would undo this one: make room or reload, or delete the storage if it is damaged",
);
const paused = problem(
  "sync waits for the device's storage, which has queued writes: make room on the device, or reload",
);
const damaged = problem("the stored data was damaged, and is being synced anew");

/** What the app is told when the device has failed with this error. */
export function failedStatus(error: unknown): Partial<Status> {
  const storageError = problem(`the device's storage failed, so new writes are not kept on it: ${error}`);
  if ((error as Error | undefined)?.name !== "VersionError") return { storageError };
  return { storageError, outdated: { code: "old_storage", message: "update the app: a later version has run here" } };
}

export interface TradeHost {
  readonly screen: Screen;
  readonly ended: Problem | undefined;
  /** Asks for another trade. */
  wake(look?: boolean): void;
}

export class Trader {
  readonly #name: string;
  readonly #host: TradeHost;
  readonly #screen: Screen;
  readonly #home: Home;
  readonly #lead: Lead;
  readonly #reader: NewsReader;
  /** Whether this tab has tried to read its storage. It stores nothing before, so that a full disk is still read. */
  #begun = false;
  /** The page's temporary ids, as this tab last stored them. */
  #given = noSpans;
  /** The commit that storage refused. It is offered again with no session, so that waiting costs a node nothing. */
  #owed: Commit | undefined;
  /** The session whose commit is the last that this tab has read. */
  #committer: object | undefined;
  #paused = false;
  /** Set for a while after a failure. Until then, what was refused is offered only together with a new write. */
  #retry: ReturnType<typeof setTimeout> | undefined;

  constructor(config: { name: string; schema: Schema }, host: TradeHost, home: Home, lead: Lead) {
    this.#name = config.name;
    this.#host = host;
    this.#screen = host.screen;
    this.#home = home;
    this.#lead = lead;
    this.#reader = new NewsReader(host.screen, config.schema);
  }

  stop(): void {
    clearTimeout(this.#retry);
    this.#retry = undefined;
  }

  /** One runs at a time. With `look`, another tab may have stored something. */
  async trade(look: boolean): Promise<void> {
    const [screen, home, lead] = [this.#screen, this.#home, this.#lead];
    const first = !this.#begun;
    this.#begun = true;
    const unstored = this.#unstored().length > 0 || (home.where === "device" && this.#given !== givenSpans());
    if (this.#host.ended && !unstored) return;
    if (first && unstored) this.#host.wake();
    if (home.where === "draining" && !lead.leading) await this.#leave(this.#hasQueue);
    const adding = first || !unstored ? [] : await this.#admit();
    const request = this.#request(adding, look, first);
    const traded = lead.beginTrade();
    const { news, error } = await home.exchange(request, lead.leading ? screen.state : undefined);
    this.#owed = news ? undefined : request.commit;
    this.#report(error, adding.length > 0);
    if (!error) this.#given = request.given ?? this.#given;
    if (news) {
      await this.#take(request, news);
      traded(home.where === "device");
    } else if (first) {
      await home.neverRead(error);
      lead.leave();
      return this.trade(look);
    }
    if (!this.#host.ended && (error || home.where === "draining")) await this.#cope(adding, error, !news);
  }

  #unstored(): PendingWrite[] {
    return this.#screen.pending.filter((write) => write.number === undefined);
  }

  get #hasQueue(): boolean {
    return this.#screen.pending[0]?.number !== undefined;
  }

  /** Returns the new writes that are to be stored now, and rejects those that never will be. */
  async #admit(): Promise<PendingWrite[]> {
    const fresh = this.#unstored();
    if (this.#retry && !this.#host.ended && fresh.every(({ waits }) => waits)) return [];
    const blocked = fresh.some(({ body }) => !body.barrier) && (await this.#home.wouldOvertake());
    const reasons = await Promise.all(
      fresh.map(({ body, waits, objection }) => (blocked && !body.barrier && !waits ? overtakes : objection)),
    );
    await this.#reject(fresh, reasons);
    const admitted = fresh.filter((_, i) => !reasons[i]);
    if (!blocked || admitted.every(({ body }) => body.barrier)) return admitted;
    this.#retryLater();
    return [];
  }

  async #reject(writes: readonly PendingWrite[], reasons: readonly (Problem | undefined)[]): Promise<void> {
    if (!reasons.some(Boolean)) return;
    await this.#screen.whenIdle(() => {
      writes.forEach((write, i) => reasons[i] && this.#screen.withdraw(write, reasons[i]));
      this.#screen.show();
    });
  }

  #request(adding: readonly PendingWrite[], look: boolean, first: boolean): Request {
    const [screen, { leading, session }] = [this.#screen, this.#lead];
    const resting = first || (this.#retry && adding.length === 0);
    if (first || this.#given !== givenSpans()) shareSpansWithTab();
    const { commits, settled } = screen.state;
    return {
      seen: { commits: screen.sound ? commits : 0, settled, last: this.#reader.last },
      adds: adding.map((write) => write.json!),
      given: resting || this.#given === givenSpans() ? undefined : givenSpans(),
      commit: leading ? (this.#owed ?? session?.take(adding.length)) : undefined,
      look: look || !session,
      // A new leader starts from what it reads after it has won, since the last one may have committed until then.
      wantQueries: leading && !session,
      jsonOf: (number) => screen.pending.find((write) => write.number === number)?.json,
    };
  }

  /** The app is told of a failure until the device has done what it had refused. */
  #report(error: unknown, added: boolean): void {
    const { status } = this.#screen;
    const { storageError } = status.current;
    if (error) {
      if (!storageError || storageError === damaged || (error as Error).name === "VersionError")
        status.set(failedStatus(error));
    } else if ((added || this.#paused) && this.#home.where === "device" && storageError && storageError !== damaged) {
      status.set({ storageError: undefined });
    }
    this.#paused = false;
  }

  /** Shows the news, and lets the session act on it. */
  async #take({ adds, commit, wantQueries }: Request, news: News): Promise<void> {
    const [screen, home, lead] = [this.#screen, this.#home, this.#lead];
    const { commits } = screen.state;
    const added = adds.length > 0 && news.writes.size > 0;
    if (news.given) noteSpans(this.#name, news.given);
    if (home.where === "device" && (added || commit)) lead.announceStored(added ? "writes" : "commit");
    await screen.whenIdle(() => this.#show(news));
    // A session knows only its own commits. After another leader's, it would send writes by a state that is out of date.
    if (news.conflict || news.state.commits !== (commit?.state.commits ?? commits)) {
      if (lead.session && lead.session === this.#committer) lead.overtaken();
      lead.endSession();
    } else if (commit) this.#committer = lead.session;
    if (lead.session) lead.session.stored(news.state);
    else if (wantQueries) await screen.whenIdle(() => this.#startSession(news));
    else if (lead.leading && !this.#host.ended) this.#host.wake();
    if (home.where !== "device") return;
    const told = screen.heard.splice(0);
    for (const [n, { status }] of news.outcomes) if (status !== "saved" && (news.untold?.has(n) ?? true)) told.push(n);
    if (added || told.length > 0) await screen.whenIdle(() => home.tidy(added, told, screen.missed));
  }

  #show(news: News): void {
    const { status } = this.#screen;
    const [onDevice, hadQueue] = [this.#home.where === "device", this.#hasQueue];
    if (!this.#reader.read(news, onDevice)) {
      if (!status.current.storageError) status.set({ storageError: damaged });
      this.#lead.askForRows();
    }
    const waiting = this.#unstored()[0]?.waits;
    if (waiting && hadQueue && !this.#hasQueue) this.#retryNow();
    status.set({ storage: onDevice && !waiting ? "device" : "memory" });
    this.#screen.show();
  }

  #startSession(news: News): void {
    this.#lead.startSession(news, {
      last: () => this.#reader.last,
      onDevice: this.#home.where !== "memory",
      pending: () => this.#screen.pending,
      forgettable: () => this.#home.forgettable,
    });
  }

  /** The device has refused the writes that were `offered`. If the tab is `stalled`, it has refused all else too. */
  async #cope(offered: readonly PendingWrite[], error: unknown, stalled: boolean): Promise<void> {
    const [{ status }, home, lead] = [this.#screen, this.#home, this.#lead];
    const refused = offered.filter((write) => write.number === undefined);
    const draining = home.where === "draining";
    if (!stalled && !draining && refused.length === 0) return this.#retryLater();
    const sentByOthers = !this.#owed && !((await home.hasQueue()) ?? !(lead.heardSettled >= this.#reader.last));
    const inDoubt = this.#unstored().some(({ json }) => home.doubts(json!));
    if (error === superseded || (!inDoubt && (!this.#hasQueue || (stalled && sentByOthers))))
      return this.#leave(this.#hasQueue && !sentByOthers);
    // A write may wait in memory for a queue that is on its way out. Behind any other, it would wait until it was lost.
    const moving = !stalled && (lead.leading ? draining || error === cleared || isFull(error) : sentByOthers);
    for (const write of refused) {
      write.waits ||= moving || write.body.barrier || home.doubts(write.json!);
      write.promises?.queued(false);
    }
    if (refused.some(({ waits }) => waits)) status.set({ storage: "memory" });
    this.#paused = stalled;
    if (stalled) lead.pause(paused);
    await this.#reject(
      refused,
      refused.map(({ waits }) => (waits ? undefined : overtakes)),
    );
    status.tell();
    if (stalled || !draining) this.#retryLater();
  }

  async #leave(unsettled: boolean): Promise<void> {
    this.#owed = undefined;
    this.#lead.endSession();
    await this.#home.leave(this.#screen.state, this.#reader.last, unsettled);
    this.#lead.leave();
    this.#retryNow();
  }

  #retryLater(): void {
    this.#retry ??= setTimeout(() => this.#retryNow(), RETRY_MS);
  }

  #retryNow(): void {
    this.stop();
    this.#host.wake(true);
  }
}
