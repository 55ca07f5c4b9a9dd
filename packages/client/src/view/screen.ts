/**
 * What a tab shows: the stored rows, its pending writes replayed on top, and the queries over both. Mutators are
 * asynchronous, so a replay can take several microtasks; the app sees nothing of it until all is done, in one step.
 */
import type { FailedWrite, Problem, Status } from "../api.ts";
import type { App } from "./app.ts";
import { contentsOf, guess, nameOf, type Guessable, type WriteBody } from "../write/guess.ts";
import { callEach, differ, firstToHear, listen, liveRecord } from "../live.ts";
import { appOf, isOf } from "../sync/compare.ts";
import { findMisfit, guessLayout, type Change } from "../replica/layout.ts";
import type { Claims } from "../write/mutators.ts";
import { parseClaims } from "../replica/literal.ts";
import { fromText } from "../replica/bytes.ts";
import { MAX_WRITE_BYTES } from "../sync/limits.ts";
import { newFiles } from "../write/files.ts";
import { forgetSpans, idsIn } from "../write/ids.ts";
import { guessedTable, type GuessedRow } from "../write/labels.ts";
import { newLaunch } from "../write/launch.ts";
import { Replica } from "../replica/replica.ts";
import { newFormerRows } from "./former.ts";
import { newKeptWrites } from "./kept.ts";
import { newSettledWrites } from "../write/copies.ts";
import { DeviceMarks } from "../write/marks.ts";
import { newWrittenRows } from "./written.ts";
import { notKept, type Failure } from "../storage/kept.ts";
import { newWatches, type Shown, type Watches } from "./watches.ts";
import { reportStatus } from "../report.ts";
import { inSlices } from "../slices.ts";
import { floors, newFloor } from "./floor.ts";
import {
  OUTCOMES_KEPT,
  basisOf,
  firstState,
  type GroupState,
  type Preview,
  type Settlement,
} from "../storage/storage.ts";

export interface PendingWrite extends Guessable {
  /** The body as JSON; unset if its stored form is damaged. */
  json: string | undefined;
  /** Its mutator's guess may yet be added to it, since it has not been offered to storage. */
  open?: boolean;
  /** Reads its conditions again. It was made during a replay, and so did not see all the writes before it. */
  restate?: ((write: PendingWrite) => void) | undefined;
  /** It was made before storage was read, and does so only then. */
  early?: boolean | undefined;
  /** Storage has refused it, and it waits in this tab for its turn. */
  waits?: boolean;
  /** If it is this tab's retry, the number of the kept write that storage is to take off the list. */
  readonly takes?: number;
  /** Unset until it is in the queue. */
  number?: number;
  /** Set once it is settled, which may be before it can be reported. */
  outcome?: Settlement;
  /** The step at which it was settled, if it waits for the next patch. */
  step?: number;
  /** Set if the write may yet be withdrawn. It is stored only once this has given no reason for that. */
  readonly objection?: Promise<Problem | undefined> | undefined;
  /** Set if this tab made the write. */
  readonly promises?: { queued(durable: boolean | Promise<boolean>): void; outcome(outcome: Settlement): void };
}

/** A write that an earlier release has stored has no `guessed`, and gets it in memory. Rows that do not fit match none. */
function addGuessed(write: PendingWrite, rows: GuessedRow[]): void {
  if (!write.open && write.body.guessed) return;
  for (const guessed of [rows, rows.map((row) => [guessedTable(row), null])]) {
    const json = JSON.stringify({ ...write.body, guessed });
    if (fromText(json).length + 4 * idsIn(json).length <= MAX_WRITE_BYTES)
      return void Object.assign(write, { json, body: JSON.parse(json) });
  }
}

const undeclared: Problem = { code: "undeclared", message: "update the app: one of its queries is not declared" };

/** With a `replica`, that has the rows already. */
type Prepared = Change & { readonly replica?: Replica };

export class Screen {
  readonly signedOut: boolean;
  readonly status = liveRecord<Status>({
    connection: "connecting",
    behindMs: 0,
    pendingWrites: 0,
    storage: "loading",
  });
  readonly watches: Watches;
  replica!: Replica;
  /** The replica holds just the rows of `state`. Otherwise it holds none, or those of an earlier state. */
  sound = false;
  state: GroupState = firstState;
  /** Names the stored rows that the replica holds. */
  basis: string | undefined;
  /** Those that are stored, in order, and then this tab's that are not yet. */
  pending: PendingWrite[] = [];
  readonly files = newFiles();
  readonly kept = newKeptWrites();
  readonly written = newWrittenRows();
  readonly settled = newSettledWrites();
  readonly marks = new DeviceMarks();
  readonly former = newFormerRows();
  /** The epoch of `basis`. */
  #epoch: string | undefined;
  ended = false;
  readonly #app: App;
  /** How the rows' layout fits the app. */
  #fit: { subset?: boolean; misfit?: string | undefined } = {};
  #firstStep: number | undefined;
  /** The key of a query that was refused as undeclared, by these verdicts or earlier ones. */
  #undeclared: { verdicts?: object; key?: string | undefined } = {};
  readonly #floor = newFloor(this);
  readonly page = this.#floor.page;
  /** Gives the next write its `as`. */
  readonly nameWrite = newLaunch().name;
  readonly #failureListeners = new Set<(write: FailedWrite) => void>();
  #hadListener = false;
  /** Failed writes, by number, which wait for the page's next listener. */
  readonly missed = new Map<number, FailedWrite>();
  /** Those of them that a listener has heard of, which storage has yet to mark. */
  readonly heard: number[] = [];
  #claims: Claims;
  /** The real ids that guesses use. A saved row that is still shown as a guess keeps its temporary id. */
  #ids: GroupState["ids"];
  /** The same, without the failed first tries of the retries that have been laid. */
  #laidIds: GroupState["ids"];
  /** Set while a mutator is running. */
  #replay: Promise<void> | undefined;
  /** The state that the app was last shown. */
  #shownState: GroupState | undefined;
  #outcomes: (readonly [PendingWrite, Settlement])[] = [];

  constructor(app: App, tab: string, interestsChanged: () => void) {
    this.#app = app;
    this.signedOut = app.user === "";
    this.#claims = this.signedOut ? ({} as Claims) : { sub: app.user };
    this.#empty();
    this.replica.takeMoves();
    this.watches = newWatches(
      tab,
      { replica: this.replica, claims: this.#claims, verdicts: {} },
      interestsChanged,
      app,
    );
    floors.set(this.status, this.#floor);
    reportStatus(this.status, app.report);
  }

  add(write: PendingWrite): void {
    this.pending.push(write);
    this.show();
  }

  get replaying(): boolean {
    return !!this.#replay;
  }

  /** This tab's writes that are on their way into the queue. */
  unstored(): PendingWrite[] {
    return this.pending.filter((write) => write.number === undefined);
  }

  /** Runs `action` when no mutator is running; it may then use `advance`, and must end with `show`. */
  async idle<T>(action: () => T): Promise<T> {
    while (this.#replay) await this.#replay;
    return action();
  }

  /** Answers a few queries from some of the stored rows, until the next `advance`. */
  preview(rows: Preview, claims: string): void {
    this.#apply(rows);
    this.advance({ ...firstState, claims }, []);
    this.replica.queries = rows.queries;
    this.show();
  }

  /** Reads a first load in slices, into a replica that nothing sees until `advance` is given the result. */
  async prepare(changes: readonly Change[]): Promise<readonly Prepared[]> {
    try {
      if (!this.sound && changes.findLastIndex((change) => change.layout) === 0) {
        const replica = new Replica(changes[0]!.layout!, this.#app.schema);
        await inSlices(replica.applying(changes));
        return [{ ...changes[0]!, replica }];
      }
    } catch {
      // They are damaged, as `advance` will find.
    }
    return changes;
  }

  /** Moves to a later state. If its stored rows are damaged or deleted, it keeps those that it shows, and returns false. */
  advance(state: GroupState, changes: readonly Prepared[]): boolean {
    const preview = this.replica.queries && this.replica;
    if (preview) this.#empty();
    if (state.claims && state.claims !== this.state.claims) {
      this.#claims = parseClaims(state.claims);
      this.replica.rebase();
    }
    this.state = state;
    if (!state.schemaId) {
      this.sound = false;
      return true;
    }
    let { replica } = this;
    const undo = replica.undoer();
    const noteLost = this.basis && this.#epoch !== state.position.epoch && this.former.before(replica, this.basis);
    for (const change of changes) {
      try {
        this.#apply(change);
      } catch {
        this.#empty(); // until a later change has all the rows
        replica = this.replica;
      }
    }
    if (this.sound && this.replica.digest === state.digest) {
      if (noteLost) noteLost(this.replica);
      [this.basis, this.#epoch] = [basisOf(state), state.position.epoch];
      this.#showMisfit();
      if (preview) this.replica.adopt(preview);
      return true;
    }
    undo();
    this.replica = replica;
    return (this.sound = false);
  }

  #showMisfit(): void {
    const [{ comparison }, { outdated }] = [this.state, this.status.current];
    const ofOthers = this.#fit.subset && comparison?.misfit && isOf(this.#app.schema, comparison) && comparison.misfit;
    // Stored rows may be older than the app, until a node has updated them during this run or for this build.
    this.#firstStep ??= this.state.position.step;
    const isCurrent = () =>
      this.state.position.step !== this.#firstStep || this.state.syncedBy === appOf(this.#app.schema);
    const misfit = (this.#fit.misfit && isCurrent() && this.#fit.misfit) || ofOthers;
    const message = `update the app: ${misfit}`;
    if (misfit && outdated?.message !== message) this.status.set({ outdated: { code: "old_schema", message } });
    else if (!misfit && outdated?.code === "old_schema") this.status.set({ outdated: undefined });
  }

  /** A query that the node does not have makes the app outdated, until the node answers that query. */
  #showUndeclared(verdicts: Shown["verdicts"]): void {
    if (verdicts === this.#undeclared.verdicts) return;
    let { key } = this.#undeclared;
    const all = [...this.watches.all];
    if (all.some((watch) => watch.key === key && verdicts[watch.handle!] === true)) key = undefined;
    key ??= all.find((watch) => Object(verdicts[watch.handle!]).code === "undeclared")?.key;
    this.#undeclared = { verdicts, key };
    const { outdated } = this.status.current;
    if (key && !outdated) this.status.set({ outdated: undeclared });
    else if (!key && outdated === undeclared) this.status.set({ outdated: undefined });
  }

  #apply(change: Prepared): void {
    if (change.layout && (!this.sound || change.layout !== this.replica.layout)) {
      if (!this.sound || !this.replica.extend(change.layout))
        this.replica = change.replica ?? new Replica(change.layout, this.#app.schema);
      this.sound = true;
      const [tables, { subset }] = [this.replica.tables.map((table) => table.layout), JSON.parse(change.layout)];
      this.#fit = { subset, misfit: findMisfit(this.#app.schema, tables, subset) };
    }
    if (this.sound && !change.replica) this.replica.apply(change);
  }

  #empty(): void {
    this.replica = new Replica(guessLayout(this.#app.schema));
    this.sound = false;
  }

  /** Removes the pending writes that have outcomes. Those are reported once queries no longer show the guesses. */
  settle(outcomeOf: (write: PendingWrite) => Settlement | undefined): void {
    const rest = this.pending.filter((write) => {
      const outcome = outcomeOf(write);
      if (outcome) {
        write.promises?.queued(false); // unless it was stored
        this.#outcomes.push([write, outcome]);
        this.settled.add(write, outcome.status === "saved");
        if (outcome.status === "saved") this.marks.noteSaved(write);
        else this.marks.noteFailed(write);
      }
      return !outcome;
    });
    if (rest.length < this.pending.length) this.replica.rebase();
    this.pending = rest;
  }

  end(reason: Problem, wipe: boolean): void {
    this.ended = true;
    this.marks.stop();
    this.settle(() => ({ status: "unknown", ...reason }));
    this.#failureListeners.clear();
    if (wipe) this.#empty();
    if (wipe) this.kept.clear();
    if (wipe) forgetSpans();
    this.settled.clear();
    this.former.clear();
    this.status.set({ connection: "stopped", error: reason, progress: undefined });
    this.show();
  }

  /** Follows the first reading of storage. */
  layEarlyWritesAnew(): void {
    for (const write of this.pending.filter(({ early }) => early)) {
      write.firstShown = write.lastShown = write.shownBetween = undefined; // or a copy might wait for its own write
      this.replica.rebase();
    }
  }

  /** On another state, a condition without `seen` might take in another user's change. An early write keeps those as they are. */
  #restate(write: PendingWrite): void {
    if (write.early && this.status.current.storage === "loading") return;
    if (write.early ? write.open : this.state === this.#shownState) write.restate?.(write);
    write.restate = write.early = undefined;
  }

  show(): void {
    const { replica } = this;
    const claims = this.#claims;
    const { ids } = this.state;
    if (!this.pending[0]?.outcome) {
      if (replica.laid && differ({ ids }, { ids: this.#ids })) replica.rebase();
      this.#ids = ids;
    }
    if (this.files.cancelsChanged()) replica.rebase();
    if (!replica.laid) this.#laidIds = this.#ids;
    while (!this.#replay && replica.laid < this.pending.length) {
      const write = this.pending[replica.laid++]!;
      if (write.number && this.files.isCancelled(write.body)) continue;
      // Set first, since a mutator's first statements run at once and could make another write.
      this.#replay = Promise.resolve();
      if (this.#laidIds?.[write.body.block!] === null) {
        const { [write.body.block!]: _failed, ...rest } = this.#laidIds;
        this.#laidIds = rest;
      }
      this.#restate(write);
      const keepGuessed = (rows: GuessedRow[]) => addGuessed(write, rows);
      const scene = { ...this.#app, replica, claims, ids: this.#laidIds, keepGuessed, marks: this.marks };
      this.#replay = guess(scene, write)?.then(() => {
        this.#replay = undefined;
        this.show();
      });
    }
    if (this.#replay) return;
    this.#shownState = this.state;
    const verdicts = this.#floor.admit(this.sound ? this.state.verdicts : {});
    const tell = this.watches.update({ replica, claims, verdicts, ended: this.ended });
    this.#showUndeclared(verdicts);
    const outcomes = this.#outcomes.splice(0);
    this.status.set({ pendingWrites: this.pending.length, waitingFor: this.files.waitingFor(this.pending) });
    this.files.handler?.changed();
    this.kept.update();
    this.written.update(replica, ids);
    callEach(firstToHear, () => {});
    tell();
    this.status.tell();
    this.kept.tell();
    this.written.tell();
    for (const [{ promises, body, number }, outcome] of outcomes) {
      promises?.outcome(outcome);
      // When the client ends, its pending writes have not failed: they stay on the device, or go with the user's data.
      if (outcome.status === "saved" || outcome === notKept || this.ended) continue;
      // An app that has never listened here learns of this page's own writes by their outcomes.
      if (number && (!promises || this.#hadListener)) this.miss(number, body, outcome);
      else this.report(body, outcome);
    }
  }

  /** Calls `wake` if failures were waiting for a listener, since storage must then learn of `heard`. */
  onFailedWrite(listener: (write: FailedWrite) => void, wake: () => void): () => void {
    this.#hadListener = true;
    queueMicrotask(() => {
      if (this.#failureListeners.size === 0) return;
      for (const [number, write] of this.missed) {
        this.missed.delete(number);
        this.heard.push(number);
        callEach(this.#failureListeners, () => write);
        wake();
      }
    });
    return listen(this.#failureListeners, listener);
  }

  /** Reports a failure, and keeps it if this page has no listener just now. */
  miss(number: number, body: WriteBody, failure: Failure, logged?: boolean): void {
    if (this.#failureListeners.size === 0) this.missed.set(number, { ...failure, ...contentsOf(body) });
    if (this.missed.size > OUTCOMES_KEPT) this.missed.delete(this.missed.keys().next().value!);
    this.report(body, failure, logged);
  }

  report(body: WriteBody, failure: Failure, logged?: boolean): void {
    const unknown = failure.code === "held" ? "was held" : "may not have been saved";
    const what = failure.status === "rejected" ? "was rejected" : unknown;
    if (!logged) this.#app.report(`the write "${nameOf(body)}" ${what}`, failure);
    callEach(this.#failureListeners, () => ({ ...failure, ...contentsOf(body) }));
  }
}
