/**
 * A tab's trade with storage: it hands over the tab's new writes, and the session's commit if this tab leads, and shows
 * whatever has been stored since it last looked. So nothing is shown, sent or reported that the death of any tab could
 * contradict. When storage fails, a tab with no queue goes on in memory, and one with a queue stays and tries again.
 */
import type { Problem, Status } from "../api.ts";
import type { WriteBody } from "../write/guess.ts";
import { givenSpans, noSpans, noteSpans, shareSpans } from "../write/ids.ts";
import { repeatsFormerDefault } from "../write/omitted.ts";
import { reversed, sqlWrite } from "../query/names.ts";
import { fromText } from "../replica/bytes.ts";
import { MAX_WRITE_BYTES } from "../sync/limits.ts";
import type { Schema } from "../query/schema.ts";
import type { PendingWrite, Screen } from "../view/screen.ts";
import { readNews } from "./news.ts";
import { cleared, isFull } from "../storage/device.ts";
import { superseded } from "../storage/drain.ts";
import { basisOf, type Commit, type News, type Request } from "../storage/storage.ts";
import { RETRY_MS, type Home } from "../storage/home.ts";
import type { StorageDriver } from "../storage/driver.ts";
import type { Lead } from "./lead.ts";
import { isLeaderless } from "./tabs.ts";

const problem = (message: string): Problem => ({ code: "storage", message });
const overtakes = problem(
  "the device's storage failed, and earlier writes may wait there that would undo this one: make room or reload, or delete the storage if it is damaged",
);
const paused = problem("sync waits for the device's storage, which has queued writes: make room or reload");
const stranding = problem(
  "the device's storage failed, and still lists the write: make room or reload, and retry it then",
);
const tooLarge: Problem = { code: "too_large", message: "with the keys of its files, the write has over 2 MiB" };
const damaged = problem("the stored data was damaged, and is being synced anew");

/** What the app is told when the device has failed with this error. */
export function failedStatus(error: unknown): Partial<Status> {
  const storageError = problem(`the device's storage failed, so new writes are not kept on it: ${error}`);
  if ((error as Error | undefined)?.name !== "VersionError") return { storageError };
  return { storageError, outdated: { code: "old_storage", message: "update the app: a later version has run here" } };
}

function amend(write: PendingWrite, fields: WriteBody): void {
  write.json = JSON.stringify({ ...JSON.parse(write.json!), ...fields });
  Object.assign(write, { body: { ...write.body, ...fields } });
}

/** `wake` asks for another trade. */
export function newTrader(
  config: { name: string; schema: Schema; driver: StorageDriver | undefined },
  screen: Screen,
  home: Home,
  lead: Lead,
  wake: (look?: boolean) => void,
) {
  const { status } = screen;
  /** Whether this tab has tried to read its storage. It stores nothing before, so that a full disk is still read. */
  let begun = false;
  /** The page's temporary ids, as this tab last stored them. */
  let given = noSpans;
  /** The commit that storage refused. It is offered again with no session, so that waiting costs a node nothing. */
  let owed: Commit | undefined;
  /** The session whose commit is the last that this tab has read. */
  let committer: object | undefined;
  /** The number of the last stored write that is on the screen, or was. */
  let last = 0;
  /** The same, after the first trade. */
  let inherited = 0;
  let wasPaused = false;
  /** Set for a while after a failure. Until then, what was refused is offered only together with a new write. */
  let retry: ReturnType<typeof setTimeout> | undefined;

  function stop(): void {
    clearTimeout(retry);
    retry = undefined;
  }

  /** One runs at a time. With `look`, another tab may have stored something. */
  async function trade(look: boolean): Promise<void> {
    const first = !begun;
    begun = true;
    const hasNew = screen.unstored().length > 0 || (home.where === "device" && given !== givenSpans());
    if (lead.stopped && !hasNew) return;
    if (first && hasNew) wake();
    const adding = first || !hasNew ? [] : await admit();
    const request = requestFor(adding, look, first);
    if (home.where === "memory" && request.listing) screen.files.edit(request.listing);
    const traded = lead.beginTrade();
    const [news, error] = await home.exchange(request, lead.leading ? screen.state : undefined);
    owed = news ? undefined : request.commit;
    report(error, adding.length > 0);
    if (home.wasCleared()) screen.files.loseBytes();
    if (!error) given = request.given ?? given;
    if (news) {
      if (first) inherited = news.last;
      await take(request, news);
      traded(home.where === "device");
    } else if (first) {
      await home.neverRead(error);
      lead.leave();
      return trade(look);
    }
    if (!lead.stopped && (error || home.where === "draining")) await cope(adding, error, !news);
  }

  function hasQueue(): boolean {
    return screen.pending.some((write) => write.number! > screen.state.settled);
  }

  /** Returns the new writes that are to be stored now, and rejects those that never will be. */
  async function admit(): Promise<PendingWrite[]> {
    const fresh = screen.unstored();
    if (retry && !lead.stopped && fresh.every(({ waits }) => waits)) return [];
    const blocked = fresh.some(({ body }) => !body.barrier) && (await home.behind());
    // With no tab to send the queue, a write that waited for it would wait until it was lost.
    const stranded = blocked && fresh[0]!.waits && config.driver!.sharedByTabs && (await isLeaderless(config.name));
    const sizes = fresh.map(giveFiles);
    const ofFiles = await screen.files.handler?.object(fresh);
    const reasons = await Promise.all(
      fresh.map(async ({ body, waits, objection, takes }, i) => {
        if (takes && (await home.strands(takes))) return stranding;
        return blocked && !body.barrier && (!waits || stranded) ? overtakes : (sizes[i] ?? ofFiles?.[i] ?? objection);
      }),
    );
    await reject(fresh, reasons);
    if (fresh.some(({ open }) => open)) await screen.idle(() => fresh.forEach((write) => (write.open = false)));
    const admitted = fresh.filter((_, i) => !reasons[i]);
    for (const write of admitted) giveBasis(write);
    if (!blocked || admitted.every(({ body }) => body.barrier)) return admitted;
    retryLater();
    return [];
  }

  /** A write that was made before the tab showed any rows gets the stored ones' basis. One that was offered must stay as it is. */
  function giveBasis(write: PendingWrite): void {
    const basis = !write.body.basis && !write.waits && (basisOf(screen.state) ?? screen.basis);
    if (basis) amend(write, { basis });
  }

  /** A write that is made at the start may name a listed file, so this is done only now. Returns why the write is refused. */
  function giveFiles(write: PendingWrite): Problem | undefined {
    const files = write.waits ? [] : screen.files.keysFor(write);
    if (files.length === 0) return undefined;
    amend(write, { files });
    return fromText(write.json!).length > MAX_WRITE_BYTES ? tooLarge : undefined;
  }

  async function reject(writes: readonly PendingWrite[], reasons: readonly (Problem | undefined)[]): Promise<void> {
    if (!reasons.some(Boolean)) return;
    await screen.idle(() => {
      writes.forEach((write, i) => (write.outcome = reasons[i] && { status: "rejected", ...reasons[i] }));
      screen.settle((write) => (write.number === undefined ? write.outcome : undefined));
      screen.show();
    });
  }

  function requestFor(adding: readonly PendingWrite[], look: boolean, first: boolean): Request {
    const { leading, session } = lead;
    const resting = first || (retry && adding.length === 0);
    if (first || given !== givenSpans()) shareSpans();
    const { commits, settled } = screen.state;
    const commit = leading ? (owed ?? session?.take(adding.length)) : undefined;
    return {
      seen: { commits: screen.sound ? commits : 0, settled, last },
      adds: adding.map((write) => write.json!),
      takes: new Map(adding.flatMap(({ json, takes }) => (takes ? [[json!, takes]] : []))),
      listed: { writes: screen.kept.all(), stamp: screen.kept.stamp },
      given: resting || given === givenSpans() ? undefined : givenSpans(),
      commit,
      // Only a transaction that reads can add to the list, or give it back its stamp.
      look: look || !session || !!commit?.kept[0] || (!!screen.kept.all()[0] && !screen.kept.stamp),
      // A new leader starts from what it reads after it has won, since the last one may have committed until then.
      wantQueries: leading && !session,
      files: screen.files.list,
      listing: screen.files.listing(adding),
      marking: commit?.kept[0] && marking(commit),
      jsonOf: (number) => screen.pending.find((write) => write.number === number)?.json,
    };
  }

  function marking({ kept }: Commit): Request["marking"] {
    const numbers = new Set<number | undefined>(kept.map(({ number }) => number));
    for (const write of screen.pending) if (numbers.has(write.number)) screen.marks.noteFailed(write);
    return screen.marks.hasUnstored ? screen.marks.storing() : undefined;
  }

  /** The app is told of a failure until the device has done what it had refused. */
  function report(error: unknown, added: boolean): void {
    const { storageError } = status.current;
    if (error) {
      if (!storageError || storageError === damaged || (error as Error).name === "VersionError")
        status.set(failedStatus(error));
    } else if ((added || wasPaused) && home.where === "device" && storageError && storageError !== damaged) {
      status.set({ storageError: undefined });
    }
    wasPaused = false;
  }

  /** Shows the news, and lets the session act on it. */
  async function take({ adds, commit, wantQueries }: Request, news: News): Promise<void> {
    const { commits } = screen.state;
    const added = adds.length > 0 && news.writes.size > 0;
    if (news.given) noteSpans(config.name, news.given);
    if (home.where === "device" && (added || commit)) lead.stored(added ? "writes" : "commit");
    const changes = await screen.prepare(news.changes);
    await screen.idle(() => show({ ...news, changes }));
    // A session knows only its own commits. After another leader's, it would send writes by a state that is out of date.
    if (news.conflict || news.state.commits !== (commit?.state.commits ?? commits)) {
      if (lead.session && lead.session === committer) lead.overtaken();
      lead.hangUp();
    } else if (commit) committer = lead.session;
    if (lead.session) lead.session.stored(news.state);
    else if (wantQueries) await screen.idle(() => startSession(news));
    else if (lead.leading && !lead.stopped) wake();
    if (home.where !== "device") return;
    const told = screen.heard.splice(0);
    for (const [n, { status }] of news.outcomes) if (status !== "saved" && (news.untold?.has(n) ?? true)) told.push(n);
    if (added || told.length > 0 || screen.marks.hasUnstored)
      await screen.idle(() => home.tidy(added, told, screen.missed));
  }

  function show(news: News): void {
    const [onDevice, hadQueue] = [home.where === "device", hasQueue()];
    last = news.last;
    if (!readNews(screen, config.schema, news, onDevice, lead.drained)) {
      // An empty log is no damage: rows are deleted on purpose, as by another name's logout.
      if (!status.current.storageError && (news.damaged || news.changes[0])) status.set({ storageError: damaged });
      lead.askForRows();
    }
    if (status.current.storage === "loading") screen.layEarlyWritesAnew();
    const waiting = screen.unstored()[0]?.waits;
    if (waiting && hadQueue && !hasQueue()) retryNow();
    status.set({ storage: onDevice && !waiting ? "device" : "memory" });
    screen.show();
  }

  function startSession(news: News): void {
    lead.startSession(news, {
      last: () => last,
      inherited,
      kept: screen.kept.all,
      firstUnkept: home.firstUnkept,
      isGone: home.isGone,
      onDevice: home.where !== "memory",
      pending: () => screen.pending,
      files: screen.files,
      misassumes: (ops) =>
        sqlWrite(reversed(config.schema), { ops }).ops.some((op) => repeatsFormerDefault(screen.replica, op)),
    });
  }

  /** The device has refused the writes that were `offered`. If the tab is `stalled`, it has refused all else too. */
  async function cope(offered: readonly PendingWrite[], error: unknown, stalled: boolean): Promise<void> {
    const refused = offered.filter((write) => write.number === undefined);
    const draining = home.where === "draining";
    if (!stalled && !draining && refused.length === 0) return retryLater();
    const sentByOthers = !owed && !((await home.hasQueue()) ?? !heardOfEnd());
    const inDoubt = screen.unstored().some(({ json }) => home.doubts(json!));
    if (error === superseded || (!inDoubt && (!hasQueue() || (stalled && sentByOthers))))
      return leave(hasQueue() && !sentByOthers);
    // A write may wait in memory for a queue that is on its way out. Behind any other, it would wait until it was lost.
    const awaitsLeader = stalled && !lead.leading && home.noted() === false;
    const moving =
      awaitsLeader || (!stalled && (lead.leading ? draining || error === cleared || isFull(error) : sentByOthers));
    if (awaitsLeader) lead.ask();
    for (const write of refused) {
      write.waits ||= (moving && !write.takes) || write.body.barrier || home.doubts(write.json!);
      write.promises?.queued(false);
    }
    if (refused.some(({ waits }) => waits)) status.set({ storage: "memory" });
    wasPaused = stalled;
    if (stalled) lead.pause(paused);
    await reject(
      refused,
      refused.map(({ waits, takes }) => (waits ? undefined : takes ? stranding : overtakes)),
    );
    status.tell();
    if (stalled || !draining) retryLater();
  }

  /** Whether a leader has said that this tab's queue is settled. One that drains says so before it deletes, and then clears the note. */
  function heardOfEnd(): boolean {
    const drained = ({ number, body }: PendingWrite) => !number || lead.drained.has(body.name);
    return lead.settled >= last || (home.noted() === false && screen.pending.every(drained));
  }

  async function leave(unsettled: boolean): Promise<void> {
    owed = undefined;
    // The tab that took over the queue may have gone, so no write can count on that queue's being sent.
    for (const write of screen.unstored()) write.waits &&= !unsettled;
    lead.hangUp();
    const hadDevice = home.where !== "memory";
    await home.leave(screen.state, last, unsettled);
    if (hadDevice) screen.files.leaveDevice();
    lead.leave();
    retryNow();
  }

  function retryLater(): void {
    retry ??= setTimeout(retryNow, RETRY_MS);
  }

  function retryNow(): void {
    stop();
    wake(true);
  }

  return { trade, stop };
}
