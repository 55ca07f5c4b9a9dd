/**
 * The group's conversation with a node, led by the leading tab. It checks what the node sends and turns it into commits
 * for storage. It shows nothing itself: every tab, this one too, shows only what has been stored.
 */
import type { Problem } from "../api.ts";
import { fromArray, type Bytes } from "../replica/bytes.ts";
import { guessLayout, type Change } from "../replica/layout.ts";
import type { Replica } from "../replica/replica.ts";
import type { Commit, GroupState } from "../storage/storage.ts";
import { inSlices } from "../slices.ts";
import { Ahead } from "./ahead.ts";
import { applyRows } from "./apply.ts";
import { appOf, comparisonOf, digestsOf, isOf } from "./compare.ts";
import { newLink } from "./link.ts";
import type { NodeError, NodeMessage, Welcome } from "./messages.ts";
import { newOutbox } from "./outbox.ts";
import { decodePatch, ledgerAhead, type Patch } from "./patch.ts";
import { newSyncedQueries, type Interest } from "./queries.ts";
import { formerClients, hearOfFormer, hearOfLoss } from "./realids.ts";
import { SyncedRows } from "./rows.ts";
import { newCompaction } from "./compaction.ts";
import { claimsOf, claimsText, newTokens } from "./token.ts";
import type { SessionConfig, SessionStart } from "./start.ts";
import type { Uplink } from "./uplink.ts";
import { canDeflate } from "./wire.ts";
import { LONGEST_GATHER_MS, LONG_QUEUE, MAX_UNSTORED_BYTES, REFUSALS_PER_TOKEN } from "./limits.ts";

export type Session = ReturnType<typeof newSession>;

export function newSession(config: SessionConfig, start: SessionStart) {
  const { user } = config;
  /** Runs ahead of `stored`, by what `changes` and the commit in flight hold. */
  const state = { ...start.state };
  // The session outlives the replica that it started from, and must not keep that alive.
  const host = { ...start, replica: undefined };
  const link = newLink(config.urls, config, {
    wanted: () => !loading && !offline && !stopped && !!tokens.current && unstoredBytes <= MAX_UNSTORED_BYTES,
    earlyHello: canDeflate(),
    hello,
    prepare: () => introduce({ type: "prepare", token: tokens.current }, queries.list()),
    token: () => tokens.current,
    awaits: () => state.sent > state.settled || queries.awaited,
    received: receive,
    ended(reason) {
      // First, since the app may ask for a dial as soon as it hears, and no patch may come while rows are described.
      if (!loading) void inSlices(describing()).then(() => link.dial());
      ended(reason);
    },
  });
  link.startIn(state.place);
  const tokens = newTokens(config.token, tokenChanged);
  const queries = newSyncedQueries(start.queries, flush);
  const outbox = newOutbox(state, start.writes, config.schema);
  outbox.noteFormerTypes(start.replica?.layout);
  const ahead = new Ahead();
  const compaction = newCompaction(state, touch);

  let stored = start.state;
  let changes: Change[] = [];
  let unstoredBytes = 0;
  let dirty = false;
  let gathering: ReturnType<typeof setTimeout> | undefined;
  /** Unset if the rows cannot be trusted, which asks for a reset. */
  let synced: SyncedRows | undefined;
  /** `synced` is still being made of the stored rows, or described. */
  let loading = !!start.replica;
  /** Until the first patch, the verdicts of the session before still describe the rows. */
  let patched = false;
  /** The commit that has the socket's first patch. The app is told `online` only once it has been shown that. */
  let onlineFrom = 0;

  let welcome: Welcome | undefined;
  let uplink: Uplink | undefined;
  /**
   * Writes are `sent` before this socket's first patch, whose ledger has come ahead of it. A node may end a socket for a write,
   * as when the ledger has no room for its outcome. They are then `refused` until a first patch, which could otherwise never come.
   */
  let earlyWrites: "sent" | "refused" | undefined;
  const sendsWrites = () => link.live || (!!welcome && earlyWrites === "sent");
  let beat: { behindMs: number; at: number } | undefined;
  /**
   * No other token is offered until a patch follows this one, since a patch does not say which it follows. A busy node may
   * take longer than the token lasts, so newer ones extend it. `latest` is the last that was sent in either way.
   */
  let offered = { token: "", latest: "", answered: false };
  let offline = start.offline;
  let stopped = false;
  /** Its first place has come before a welcome, so the node is about to send it there. */
  let sentHome = false;
  let problem: Problem | undefined;
  /** How often a token was refused since the client was last live. */
  let refusals = 0;

  function touch(): void {
    dirty = true;
    wake();
  }

  function wake(): void {
    const queued = state.settled > stored.settled ? outbox.draining : 0;
    if (queued > LONG_QUEUE) gathering ??= setTimeout(host.wake, Math.min(queued, LONGEST_GATHER_MS));
    else host.wake();
  }

  function report(): void {
    const online = link.online && stored.commits >= onlineFrom;
    const connection = stopped ? "stopped" : offline ? "offline" : online ? "online" : "connecting";
    // A node that has caught up and is busy sends no beat to say so, so an old one no longer counts.
    const behindMs = beat && performance.now() - beat.at <= link.patienceMs ? beat.behindMs : 0;
    host.report({ connection, error: problem, behindMs, progress: ahead.progress });
  }

  /** Before the first patch the node reads only what it has asked for, so it owes no receipt for anything else. */
  const send = (message: object) => (link.live ? uplink!.sendAhead : link.send)(JSON.stringify(message));
  const answer = (message: object) => uplink!.answer(JSON.stringify(message));

  function tellSeatsLive(): void {
    host.toSeats({ type: "live", presence: welcome!.presence });
  }

  function offerToken(): string {
    const token = tokens.current!;
    offered = { token, latest: token, answered: false };
    return token;
  }

  function tokenChanged(error: unknown): void {
    const token = tokens.current;
    if (error !== undefined) {
      if (!token) ended({ code: "no_token", message: `the app gave no token: ${error}` });
    } else if (String(claimsOf(token!)!.sub ?? "") !== user) {
      stopped = true;
      link.hangUp({ code: "wrong_user", message: `the token is not for the user ${user}` });
    } else {
      flush();
      link.dial();
    }
  }

  function hello(): string {
    welcome = beat = undefined;
    const hello = { type: "hello", token: offerToken(), ...synced?.offer(link.brief(false)), ahead: ahead.offer() };
    return introduce(hello, queries.forHello(!state.schemaId, synced?.haveRows()));
  }

  /** Completes a hello or a prepare message. The token comes before any list, as a node under attack asks. */
  function introduce(message: object, list: string): string {
    const { client, position, schemaId } = state;
    const text = JSON.stringify({
      ...message,
      protocol: 1,
      subset: true,
      edits: true,
      holds: true,
      parts: true,
      once: config.once,
      client: client || undefined,
      schema: synced && schemaId,
      position,
      line: state.line,
      settled: outbox.acknowledged(stored),
      former: formerClients(state),
      held_runs: outbox.heldRuns(),
      movable: link.movable || undefined,
      places: !config.once || undefined,
      spare: (!config.once && link.keepsSpare) || undefined,
      placed: link.place.placed || undefined,
      deflate: canDeflate() || undefined,
    });
    return `${text.slice(0, -1)},"queries":${list}}`;
  }

  function flush(): void {
    const token = tokens.current;
    if (welcome && token && token !== offered.token) {
      if (offered.answered) send({ type: "token", token: offerToken() });
      else if (token !== offered.latest) send({ type: "token", token: (offered.latest = token), extend: true });
    }
    if (!sendsWrites()) return;
    // A write that overtook the latest token would run under former claims.
    const writes = token === offered.token ? outbox.flush(stored, !link.live) : [];
    for (const message of [...(link.live ? queries.flush() : []), ...writes]) uplink!.send(message);
  }

  function ended(reason: Problem | undefined): void {
    sentHome = false;
    welcome = beat = undefined;
    // An app may be asking its user to sign in, and a node that is out of reach or busy says nothing about that.
    if (problem?.code !== "unauthorized" || stopped || offline || reason?.code === "unauthorized") problem = reason;
    report();
  }

  function receive(frame: string | ArrayBuffer): void {
    try {
      if (typeof frame === "string") receiveMessage(JSON.parse(frame));
      else receiveBinary(fromArray(new Uint8Array(frame)));
    } catch (error) {
      const text = typeof frame === "string";
      if (!text) distrust();
      link.hangUp({ code: text ? "bad_message" : "bad_patch", message: `from the node: ${error}` }, text);
    }
    report();
  }

  function receiveBinary(frame: Bytes): void {
    if (ahead.add(frame, (rows) => send({ type: "got", rows }))) return link.markMidway();
    const ledger = ledgerAhead(frame);
    if (ledger) {
      if (welcome && !link.live && !earlyWrites && outbox.foresee(ledger)) earlyWrites = "sent";
      flush();
      return wake();
    }
    const patch = decodePatch(frame);
    const taken = ahead.take();
    receivePatch(taken ? { ...patch, puts: patch.puts + taken } : patch);
  }

  /** The next hello asks for a reset. */
  function distrust(): void {
    synced = undefined;
    ahead.forget();
  }

  function receiveMessage(message: NodeMessage): void {
    switch (message.type) {
      case "welcome":
        return receiveWelcome(message);
      case "schema":
        welcome &&= { ...welcome, schema_id: message.schema_id, schema: message.schema };
        return;
      case "whole":
        if (config.once || (state.comparison?.whole === message.id && isOf(config.schema, state.comparison))) return;
        return send({ type: "compare", tables: digestsOf(config.schema) });
      case "compared":
        state.comparison = comparisonOf(config.schema, message);
        return touch();
      case "line":
        welcome &&= { ...welcome, line: message.line };
        return;
      case "need_content":
        return answer({ type: "have", content: synced?.content(link.brief(true)) });
      case "verify":
        if (synced?.verify(atob(message.kept), message.digest ?? atob(message.sum!)))
          return answer({ type: "verified" });
        synced?.forget(state.position.step);
        return link.mistaken();
      case "stored":
        return message.step <= state.position.step ? synced?.recordStored(message.step) : undefined;
      case "beat":
        beat = { behindMs: message.behind_ms, at: performance.now() };
        return link.markBeat(message.idle, message.rest_ms);
      case "got":
        return uplink!.got(message.parts);
      case "invite":
        return link.invited();
      case "place":
        sentHome = !welcome && !link.place.placed;
        link.takePlace(message);
        if (!state.place && !link.place.toKeep) return;
        state.place = link.place.toKeep;
        return touch();
      case "move":
        return link.move(message.try, message.spare);
      case "error":
        if (message.no_session) forgetRows();
        return receiveError(message);
      default:
        return host.toSeats(message);
    }
  }

  /** The epoch and the schema wait for the first patch: until then the old rows are still shown. */
  function receiveWelcome(message: Welcome): void {
    if (welcome || !message.client || (state.client && state.client !== message.client)) {
      throw new Error("a welcome out of turn, or for another group");
    }
    welcome = message;
    if (earlyWrites === "sent") earlyWrites = undefined;
    uplink = link.welcomed(welcome);
    flush();
    if (synced) void inSlices(synced.keying());
    const named = !state.client;
    state.client = welcome.client;
    if (hearOfFormer(state, message.former) || named) touch();
    if (outbox.hearOfTries(message.tried)) touch();
  }

  function receiveError(received: NodeError): void {
    const { code, message, action, retry_ms, try: suggested, lost_from } = received;
    const error = { code, message };
    if (welcome && earlyWrites) earlyWrites = "refused";
    if (sentHome) return link.goHome(suggested);
    let elsewhere = false;
    if (code === "replaced" && link.comeBack(error)) return;
    if (code === "new_epoch") synced?.forget(state.position.step);
    if (code === "ledger_behind" || code === "client_expired") hearOfLoss(state, lost_from);
    if (code === "client_expired") outbox.expire();
    if (code === "unauthorized" && retry_ms) {
      elsewhere = true;
      if (++refusals <= 2 || refusals % REFUSALS_PER_TOKEN === 0) tokens.discard();
    } else if (code === "token_expired") tokens.discard();
    else if (code === "ledger_behind" || code === "client_expired") newGroup();
    else if (action === "resync") distrust();
    else if (action === "stop") stopped = true;
    else elsewhere = code !== "slow" && code !== "write_gap";
    link.hangUp(error, elsewhere, retry_ms, suggested);
  }

  /** Empties the replica, in storage and in every tab, and leaves its position and the pending writes. */
  function forgetRows(): void {
    ahead.forget();
    if (!state.schemaId || synced?.bytes === 0) return;
    // Rows that cannot be trusted are still shown. Their layout is not known here, so the next node must send its own.
    if (!synced) state.schemaId = "unknown";
    synced = new SyncedRows(synced?.layout ?? guessLayout(config.schema), state.position.step);
    changes = [synced.snapshot()];
    state.digest = 0;
    touch();
  }

  function newGroup(): void {
    outbox.renumber();
    synced?.forget(state.position.step);
    touch();
  }

  function receivePatch(patch: Patch): void {
    if (!welcome || patch.first === link.live) throw new Error("a patch out of turn");
    const { rows, change } = applyRows(patch, welcome, state, synced);
    synced = rows;
    state.line = welcome!.line;
    state.position = {
      epoch: welcome!.epoch,
      history: welcome!.history,
      version: patch.version,
      step: patch.fromStep + 1,
    };
    state.schemaId = welcome!.schema_id;
    state.digest = patch.digest;
    const bytes = change.puts.length + change.deletes.length;
    if (change.layout) changes = [change];
    else if (bytes > 0) changes.push(change);
    if (patch.first) {
      if (!link.online) onlineFrom = state.commits + 1;
      if (!config.once) state.syncedBy = appOf(config.schema);
      link.markLive();
      tellSeatsLive();
      if (earlyWrites !== "sent") outbox.restart();
      earlyWrites = undefined;
      patched = true;
      problem = undefined;
      refusals = 0;
    }
    if (patch.first || patch.claims) {
      state.claims = claimsText(offered.token);
      offered.answered = true;
    }
    queries.receive(patch);
    if (patch.ledger && !outbox.settle(patch.ledger)) {
      newGroup();
      link.hangUp(undefined);
    }
    unstoredBytes += bytes;
    if (unstoredBytes > MAX_UNSTORED_BYTES) link.hangUp({ code: "slow", message: "storage is behind" });
    flush();
    touch(); // only now, since `wake` gathers patches if the node has writes to work on, which may have waited for an id
  }

  /** Makes the next hello's content ahead of the dial. For a small replica, that is done before `inSlices` returns. */
  function* describing() {
    loading = true;
    if (synced && !synced.recorded) yield* synced.describing(link.brief(false));
    yield* ahead.describing();
    loading = false;
  }

  function* syncing(replica: Replica) {
    const loaded = new SyncedRows(replica.layout, state.position.step, replica.digest);
    yield* replica.visitingConfirmed((table, row) => loaded.put(table, row));
    synced = loaded;
    yield* describing();
  }

  // It dials once that commit is stored, in a task of its own.
  if (start.replica) void inSlices(syncing(start.replica)).then(touch);
  if (!state.client && outbox.startWithoutId()) newGroup();

  return {
    /** A token that the tab has just been given serves until the app gives the next. */
    start(token?: string): void {
      tokens.current = token;
      if (token) tokenChanged(undefined);
      void tokens.refresh();
      report();
    },

    stop(): void {
      stopped = true;
      clearTimeout(gathering);
      link.stop();
      tokens.stop();
      queries.stop();
      compaction.stop();
    },

    setInterests(interests: readonly Interest[]): void {
      queries.set(interests);
      flush();
      touch();
    },

    setOffline(wanted: boolean): void {
      if (offline === wanted) return;
      offline = wanted;
      if (offline) link.hangUp(stopped ? problem : undefined);
      else link.dial(true);
      report();
    },

    /** Presence is never queued: each seat enters again when it hears of the next socket. */
    forSeat(message: object): void {
      if (link.live) (welcome!.presence ? send : tellSeatsLive)(message);
    },

    retryNow: () => (link.dial(true), link.check()),
    check: link.check,
    runOverdue: link.runOverdue,

    refreshToken(): void {
      if (!stopped) return void tokens.refresh();
      stopped = false;
      tokens.discard();
      report();
    },

    /** Has the next commit replace the stored rows, which another tab could not read. */
    rewrite: compaction.demand,

    /** Returns what is to be stored, together with so many new writes. `stored` must be called before the next. */
    take(adding: number): Commit | undefined {
      clearTimeout(gathering);
      gathering = undefined;
      const reserved = sendsWrites() && outbox.reserve(adding);
      if (!reserved && !dirty) return undefined;
      const open = queries.take();
      if (open && patched) state.verdicts = queries.verdicts();
      const queued = host.writes.last() + adding > state.settled;
      const queueAtRisk = queued && host.evictable;
      const purges = compaction.purges(queueAtRisk);
      const snapshot = compaction.snapshotFor(changes, synced, queueAtRisk);
      state.commits++;
      outbox.forgetOldIds();
      const preview = compaction.previewFor(changes, patched && !queued ? synced : undefined, host.shown);
      const { outcomes, kept } = outbox;
      const commit = { state: { ...state }, changes, snapshot, purges, preview, outcomes, kept, queries: open };
      changes = [];
      outbox.outcomes = new Map();
      outbox.kept = [];
      unstoredBytes = 0;
      dirty = false;
      return commit;
    },

    /** Storage has this state, and perhaps new writes. */
    stored(latest: GroupState): void {
      stored = latest;
      compaction.stored(stored);
      flush();
      link.dial();
      if (sendsWrites() && outbox.waiting) wake();
      if (stored.commits === onlineFrom && !stopped) report();
    },
  };
}
