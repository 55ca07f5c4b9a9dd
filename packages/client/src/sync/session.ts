/**
 * The group's conversation with a node, held by the leading tab. It checks what the node sends and turns it into commits
 * for storage. It shows nothing itself: every tab, this one too, shows only what has been stored.
 */
import type { Problem, Status } from "../api.ts";
import { fromArray } from "../replica/bytes.ts";
import type { Change } from "../replica/layout.ts";
import type { Replica } from "../replica/replica.ts";
import type { Schema } from "../query/schema.ts";
import type { Commit, GroupState } from "../storage/storage.ts";
import { Compaction } from "./compaction.ts";
import { Held } from "./held.ts";
import { Link } from "./link.ts";
import { Outbox, type StoredWrites } from "./outbox.ts";
import { decodePatch, type Patch } from "./patch.ts";
import { SyncedQueries, type Interest } from "./queries.ts";
import { Tokens, claimsOf, claimsText, type TokenSource } from "./token.ts";
import { canDeflate } from "./wire.ts";

// A browser cannot stop reading a socket, so past this backlog for storage the session hangs up.
const MAX_UNSTORED_BYTES = 64 << 20;
// Each commit makes every tab replay all pending writes, and a node may send a patch for each write. So while a long queue
// drains, a patch that settles a write waits for others: a millisecond for each write in the queue, or until the node has
// settled all that it was sent. The longest wait leaves half of the second in which a commit is to be shown.
const LONG_QUEUE = 64;
const LONGEST_GATHER_MS = 500;
// A leader that wakes may read that it was replaced before it learns that another tab leads, and may even replace that
// one. So the first time, a session only waits. It stops if that happens again soon, as it does between two copies.
const REPLACED_WAIT_MS = 1000;
const REPLACED_AGAIN_MS = 60_000;

export type Connection = Pick<Status, "connection" | "error" | "behindMs">;

export interface SessionConfig {
  readonly urls: readonly string[];
  readonly Socket: typeof WebSocket;
  readonly user: string;
  readonly token: TokenSource;
  readonly schema: Schema;
}

export interface SessionStart {
  readonly state: GroupState;
  /** Unset if there are no rows to trust. */
  readonly replica: Replica | undefined;
  readonly queries: readonly string[];
  readonly writes: StoredWrites;
  readonly offline: boolean;
  /** There is something for `take`. */
  wake(): void;
  report(connection: Connection): void;
}

interface Welcome {
  readonly client: string;
  readonly epoch: string;
  readonly history: string;
  /** Postgres has lost the version that the hello named, so the first patch may go back. */
  readonly rewound?: boolean;
  readonly schema_id: string;
  readonly schema?: object;
  readonly beat_ms: number;
  readonly quick_beat_ms?: number;
  readonly former?: Readonly<Record<string, number>>;
}

interface NodeError extends Problem {
  readonly action: "retry" | "resync" | "stop";
  readonly retry_ms: number;
  readonly try?: string;
  readonly lost_from?: number;
  readonly resend_from?: number;
}

type NodeMessage =
  | ({ type: "welcome" } & Welcome)
  | ({ type: "schema" } & Pick<Welcome, "schema_id" | "schema">)
  | { type: "need_content" }
  | { type: "verify"; kept: string; sum?: string; digest?: number }
  | { type: "stored"; step: number }
  | { type: "beat"; behind_ms: number; idle?: boolean }
  | { type: "large"; bytes: number }
  | { type: "move"; try?: string }
  | ({ type: "error" } & NodeError);

const clamp = (ms: number, low: number, high: number) => Math.min(Math.max(ms || 0, low), high);

export class Session {
  readonly #user: string;
  readonly #host: Pick<SessionStart, "wake" | "report">;
  readonly #link: Link;
  readonly #tokens: Tokens;
  readonly #queries: SyncedQueries;
  readonly #outbox: Outbox;
  readonly #compaction: Compaction;

  /** Runs ahead of `#stored`, by what `#changes` and the commit in flight hold. */
  readonly #state: GroupState;
  #stored: GroupState;
  #changes: Change[] = [];
  #unstoredBytes = 0;
  #dirty = false;
  #gathering: ReturnType<typeof setTimeout> | undefined;
  /** Unset if the rows cannot be trusted, which asks for a reset. */
  #held: Held | undefined;
  /** Until the first patch, the verdicts of the session before still describe the rows. */
  #patched = false;
  /** The commit that has the socket's first patch. The app is told `online` only once it has been shown that. */
  #onlineFrom = 0;

  #welcome: Welcome | undefined;
  #beat: { behindMs: number; at: number } | undefined;
  /**
   * No other token is offered until a patch follows this one, since a patch does not say which it follows. A busy node may
   * take longer than the token lasts, so newer ones extend it. `latest` is the last that was sent in either way.
   */
  #offered = { token: "", latest: "", answered: false };
  #offline: boolean;
  #stopped = false;
  #replacedAt = -Infinity;
  #error: Problem | undefined;

  constructor(config: SessionConfig, start: SessionStart) {
    this.#user = config.user;
    this.#host = { wake: start.wake, report: start.report };
    this.#offline = start.offline;
    this.#stored = start.state;
    this.#state = { ...start.state };
    this.#queries = new SyncedQueries(start.queries, () => this.#flush());
    this.#outbox = new Outbox(this.#state, start.writes, config.schema);
    this.#compaction = new Compaction(this.#state, () => this.#touch());
    if (start.replica) {
      const held = (this.#held = new Held(start.replica.layout, start.state.position.step));
      start.replica.forEachConfirmed((table, row) => held.put(table, row));
    }
    if (!start.state.client && start.state.sent > start.state.settled) {
      const message = "storage failed while this write was pending; it may have been sent, or may be after a reload";
      this.#newGroup({ code: "storage", message });
    }
    if (!start.state.client) this.#outbox.skipDeleted();
    this.#link = new Link(config.urls, config.Socket, {
      wanted: () =>
        !this.#offline && !this.#stopped && !!this.#tokens.current && this.#unstoredBytes <= MAX_UNSTORED_BYTES,
      earlyHello: canDeflate(),
      hello: () => this.#hello(),
      prepare: () => this.#introduce({ type: "prepare", token: this.#tokens.current }, this.#queries.list()),
      received: (frame) => this.#receive(frame),
      ended: (reason) => this.#ended(reason),
    });
    this.#tokens = new Tokens(config.token, (error) => this.#tokenChanged(error));
  }

  /** A token that the tab has just been given serves until the app gives the next. */
  start(token?: string): void {
    this.#tokens.current = token;
    if (token) this.#tokenChanged(undefined);
    void this.#tokens.refresh();
    this.#report();
  }

  stop(): void {
    this.#stopped = true;
    clearTimeout(this.#gathering);
    this.#link.stop();
    this.#tokens.stop();
    this.#queries.stop();
    this.#compaction.stop();
  }

  setInterests(interests: readonly Interest[]): void {
    this.#queries.set(interests);
    this.#flush();
    this.#touch();
  }

  setOffline(offline: boolean): void {
    if (offline === this.#offline) return;
    this.#offline = offline;
    if (offline) this.#link.hangUp(this.#stopped ? this.#error : undefined);
    else this.retryNow();
    this.#report();
  }

  retryNow(): void {
    this.#link.dial(true);
  }

  runOverdueTimer(): void {
    this.#link.runOverdueTimer();
  }

  refreshToken(): void {
    if (!this.#stopped) return void this.#tokens.refresh();
    this.#stopped = false;
    this.#tokens.discard();
    this.#report();
  }

  /** Has the next commit replace the stored rows, which another tab could not read. */
  rewriteRows(): void {
    this.#compaction.demand();
  }

  /** Returns what is to be stored, together with so many new writes. `stored` must be called before the next. */
  take(adding: number): Commit | undefined {
    clearTimeout(this.#gathering);
    this.#gathering = undefined;
    const reserved = this.#link.live && this.#outbox.reserve(adding);
    if (!reserved && !this.#dirty) return undefined;
    const state = this.#state;
    const queries = this.#queries.takeChanged();
    if (queries && this.#patched) state.verdicts = this.#queries.verdicts();
    const snapshot = this.#compaction.snapshotFor(this.#changes, this.#held);
    state.commits++;
    const commit = { state: { ...state }, changes: this.#changes, snapshot, outcomes: this.#outbox.outcomes, queries };
    this.#changes = [];
    this.#outbox.outcomes = new Map();
    this.#unstoredBytes = 0;
    this.#dirty = false;
    return commit;
  }

  /** Storage has this state, and perhaps new writes. */
  stored(state: GroupState): void {
    this.#stored = state;
    this.#compaction.stored(state);
    this.#flush();
    this.#link.dial();
    if (this.#link.live && this.#outbox.waiting) this.#wake();
    if (state.commits === this.#onlineFrom && !this.#stopped) this.#report();
  }

  #touch(): void {
    this.#dirty = true;
    this.#wake();
  }

  #wake(): void {
    const queued = this.#state.settled > this.#stored.settled ? this.#outbox.draining : 0;
    if (queued > LONG_QUEUE) this.#gathering ??= setTimeout(this.#host.wake, Math.min(queued, LONGEST_GATHER_MS));
    else this.#host.wake();
  }

  #report(): void {
    const connection = this.#stopped
      ? "stopped"
      : this.#offline
        ? "offline"
        : this.#link.online && this.#stored.commits >= this.#onlineFrom
          ? "online"
          : "connecting";
    // A node that has caught up and is busy sends no beat to say so, so an old one no longer counts.
    const behindMs = this.#beat && performance.now() - this.#beat.at <= this.#link.patienceMs ? this.#beat.behindMs : 0;
    this.#host.report({ connection, error: this.#error, behindMs });
  }

  #send(message: object): void {
    this.#link.send(JSON.stringify(message));
  }

  #offerToken(): string {
    const token = this.#tokens.current!;
    this.#offered = { token, latest: token, answered: false };
    return token;
  }

  #tokenChanged(error: unknown): void {
    const token = this.#tokens.current;
    if (error !== undefined) {
      if (!token) this.#ended({ code: "unauthorized", message: `the app gave no token: ${error}` });
    } else if (String(claimsOf(token!)!.sub ?? "") !== this.#user) {
      this.#stopped = true;
      this.#link.hangUp({ code: "wrong_user", message: `the token is not for the user ${this.#user}` });
    } else {
      this.#flush();
      this.#link.dial();
    }
  }

  #hello(): string {
    this.#welcome = this.#beat = undefined;
    const hello = { type: "hello", token: this.#offerToken(), ...this.#held?.offer(this.#link.brief(false)) };
    return this.#introduce(hello, this.#queries.forHello());
  }

  /** Completes a hello or a prepare message. The token comes before any list, as a node under attack asks. */
  #introduce(message: object, queries: string): string {
    const { client, position, schemaId } = this.#state;
    const text = JSON.stringify({
      ...message,
      protocol: 1,
      client: client || undefined,
      schema: this.#held && schemaId,
      position,
      settled: this.#outbox.acknowledged(this.#stored),
      former: this.#outbox.former,
      movable: this.#link.movable || undefined,
      deflate: canDeflate() || undefined,
    });
    return `${text.slice(0, -1)},"queries":${queries}}`;
  }

  #flush(): void {
    const token = this.#tokens.current;
    const offered = this.#offered;
    if (this.#welcome && token && token !== offered.token) {
      if (offered.answered) this.#send({ type: "token", token: this.#offerToken() });
      else if (token !== offered.latest) this.#send({ type: "token", token: (offered.latest = token), extend: true });
    }
    if (!this.#link.live) return;
    for (const message of [...this.#queries.flush(), ...this.#outbox.flush(this.#stored)]) this.#link.send(message);
  }

  #ended(reason: Problem | undefined): void {
    this.#welcome = undefined;
    this.#error = reason;
    this.#beat = undefined;
    this.#report();
  }

  #receive(frame: string | ArrayBuffer): void {
    try {
      if (typeof frame === "string") this.#receiveMessage(JSON.parse(frame));
      else this.#receivePatch(decodePatch(fromArray(new Uint8Array(frame))));
    } catch (error) {
      const text = typeof frame === "string";
      if (!text) this.#held = undefined;
      this.#link.hangUp({ code: text ? "bad_message" : "bad_patch", message: `from the node: ${error}` }, text);
    }
    this.#report();
  }

  #receiveMessage(message: NodeMessage): void {
    switch (message.type) {
      case "welcome":
        return this.#receiveWelcome(message);
      case "schema":
        this.#welcome &&= { ...this.#welcome, schema_id: message.schema_id, schema: message.schema };
        return;
      case "need_content":
        return this.#send({ type: "have", content: this.#held?.content(this.#link.brief(true)) });
      case "verify":
        if (this.#held?.verify(atob(message.kept), message.digest ?? atob(message.sum!)))
          return this.#send({ type: "verified" });
        this.#held?.forgetRecord(this.#state.position.step);
        return this.#link.mistaken();
      case "stored":
        return message.step <= this.#state.position.step ? this.#held?.recordStored(message.step) : undefined;
      case "beat":
        this.#beat = { behindMs: message.behind_ms, at: performance.now() };
        return message.idle ? this.#link.markIdle() : undefined;
      case "large":
        return this.#link.markLarge(message.bytes);
      case "move":
        return this.#link.move(message.try);
      case "error":
        return this.#receiveError(message);
    }
  }

  /** The epoch and the schema wait for the first patch: until then the old rows are still shown. */
  #receiveWelcome(welcome: Welcome): void {
    const state = this.#state;
    if (this.#welcome || !welcome.client || (state.client && state.client !== welcome.client)) {
      throw new Error("a welcome out of turn, or for another group");
    }
    this.#welcome = welcome;
    if (welcome.beat_ms) this.#link.beatMs = clamp(welcome.beat_ms, 10, 3_600_000);
    this.#link.quickBeatMs = clamp(welcome.quick_beat_ms ?? 0, 0, this.#link.beatMs);
    this.#flush();
    const named = !state.client;
    state.client = welcome.client;
    if (this.#outbox.hearOfFormer(welcome.former) || named) this.#touch();
  }

  #receiveError({ code, message, action, retry_ms, try: suggested, lost_from, resend_from }: NodeError): void {
    const error = { code, message };
    let elsewhere = false;
    const recent = (at: number) => performance.now() - at <= REPLACED_AGAIN_MS;
    if (code === "replaced" && (!recent(this.#replacedAt) || recent(this.#link.strayAt))) {
      this.#replacedAt = performance.now();
      return this.#link.hangUp(error, false, REPLACED_WAIT_MS);
    }
    if (code === "new_epoch") this.#held?.forgetRecord(this.#state.position.step);
    if (code === "ledger_behind" || code === "client_expired") this.#outbox.distrustRealIds(lost_from);
    if (code === "token_expired" || (code === "unauthorized" && action === "retry")) this.#tokens.discard();
    else if (error.code === "ledger_behind") this.#newGroup();
    else if (error.code === "client_expired") this.#newGroup(error, resend_from);
    else if (action === "resync") this.#held = undefined;
    else if (action === "stop") this.#stopped = true;
    else elsewhere = error.code !== "slow" && error.code !== "write_gap";
    this.#link.hangUp(error, elsewhere, clamp(retry_ms, 0, 60_000), suggested);
  }

  /** With a reason, the writes that may have been applied are given up. */
  #newGroup(reason?: Problem, resendFrom = 0): void {
    const { sent, settled, offset } = this.#state;
    const unsure = offset + resendFrom > settled ? Math.min(sent, offset + resendFrom - 1) : sent;
    if (reason) this.#outbox.abandon(unsure, reason);
    this.#outbox.renumber();
    this.#held?.forgetRecord(this.#state.position.step);
    this.#touch();
  }

  #receivePatch(patch: Patch): void {
    const state = this.#state;
    const welcome = this.#welcome;
    const change = this.#applyRows(patch);
    state.position = {
      epoch: welcome!.epoch,
      history: welcome!.history,
      version: patch.version,
      step: patch.fromStep + 1,
    };
    state.schemaId = welcome!.schema_id;
    state.digest = patch.digest;
    const bytes = change.puts.length + change.deletes.length;
    if (change.layout) this.#changes = [change];
    else if (bytes > 0) this.#changes.push(change);
    if (patch.first) {
      if (!this.#link.online) this.#onlineFrom = state.commits + 1;
      this.#link.markLive();
      this.#outbox.restart();
      this.#patched = true;
      this.#error = undefined;
    }
    if (patch.first || patch.claims) {
      state.claims = claimsText(this.#offered.token);
      this.#offered.answered = true;
    }
    this.#queries.receive(patch);
    if (patch.ledger) this.#outbox.settle(patch.ledger);
    this.#touch();
    this.#unstoredBytes += bytes;
    if (this.#unstoredBytes > MAX_UNSTORED_BYTES) this.#link.hangUp({ code: "slow", message: "storage is behind" });
    this.#flush();
  }

  /** Throws unless the patch fits. */
  #applyRows({ first, reset, fromVersion, fromStep, version, digest, kept, brief, deletes, puts }: Patch): Change {
    const { position: at, schemaId } = this.#state;
    const welcome = this.#welcome;
    if (!welcome || first === this.#link.live) throw new Error("a patch out of turn");
    if (fromVersion !== at.version || fromStep !== at.step) throw new Error("a patch from another position");
    if (welcome.epoch === at.epoch && version < at.version && !(first && welcome.rewound))
      throw new Error("a patch that goes back");
    const trusted = kept !== undefined ? first : welcome.epoch === at.epoch && welcome.history === at.history;
    if (!reset && (!this.#held || !trusted)) throw new Error("a patch that keeps another history's rows");
    if (!reset && welcome.schema_id !== schemaId) {
      // What is stored and shown is all the rows, as after a reset, so that no tab needs the old layout to read them.
      const [old, layout, step] = [this.#held!, JSON.stringify(welcome.schema), fromStep + 1];
      const held = (this.#held =
        kept === undefined ? old.migrate(layout, step) : old.carryOver(kept, brief, layout, step));
      held.apply({ deletes, puts }, step, digest);
      return held.snapshot();
    }
    const layout = !reset ? undefined : welcome.schema ? JSON.stringify(welcome.schema) : this.#held!.layout;
    if (layout) this.#held = new Held(layout, fromStep + 1);
    const change = { layout, deletes: kept === undefined ? deletes : this.#held!.deletesFor(kept, brief, puts), puts };
    this.#held!.apply(change, fromStep + 1, digest);
    return change;
  }
}
