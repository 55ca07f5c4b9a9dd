/** The queries that this tab has open. */
import type { InspectedQuery, Live, Problem, Result } from "../api.ts";
import { attempt } from "../attempt.ts";
import { own, queryKey, type QueryAst, type WireQuery } from "../query/ast.ts";
import { callEach, listen } from "../live.ts";
import type { Claims } from "../write/mutators.ts";
import { toWire } from "../query/names.ts";
import type { Schema } from "../query/schema.ts";
import { fromText } from "../replica/bytes.ts";
import { claimAt } from "../replica/literal.ts";
import type { Moves, Replica } from "../replica/replica.ts";
import type { App } from "./app.ts";
import type { Verdict } from "../sync/patch.ts";
import { MAX_BODY_BYTES } from "../sync/limits.ts";
import { bodyOf, isOverloaded, type Interest } from "../sync/queries.ts";
import { isInDoubt } from "./doubt.ts";
import { showsUnasked } from "./hidden.ts";
import { Plan, extensions } from "./plan.ts";
import { toPreview } from "./preview.ts";
import { hasUncertainRead } from "./reads.ts";
import { View, noAnswer, type Level } from "./view.ts";

/** Long enough for a component to mount after rendering, or to mount again, without its query closing in between. */
const LINGER_MS = 3000;

/** All that answers depend on, but for the rows that move within the replica. */
export interface Shown {
  readonly replica: Replica;
  readonly claims: Claims;
  readonly verdicts: Readonly<Record<string, Verdict>>;
  /** The client has ended, and must leave no timer behind. */
  readonly ended?: boolean;
}

export interface Watched<T> extends Live<Result<T>> {
  /** The node has sent all its rows. It may still be `partial`, if a pending write leaves its answer in doubt. */
  hasAllRows?: boolean;
}

interface Watch extends Watched<unknown> {
  readonly key: string;
  readonly ast: QueryAst;
  wire(): WireQuery;
  readonly answered: boolean;
  readonly listeners: ReadonlySet<(value: Result<unknown>) => void>;
  priority?: number | undefined;
  /** Unset while it is closed. */
  handle?: string | undefined;
  timer?: ReturnType<typeof setTimeout> | undefined;
  /** Set if it is too large to send. */
  readonly refusal: Verdict | undefined;
  /** A pending write has put its answer in doubt since its last update, or has ended that doubt. */
  readonly doubtTurned: boolean;
  /** Without moves, it starts anew. Returns whether the result changed. */
  update(shown: Shown, moves?: Moves): boolean;
  /** Unset while it has no answer. */
  view?: View | undefined;
  inspect(): InspectedQuery;
  close(): void;
}

/** A doubt that cannot be judged stands. It ends with the pending writes, and holds up no other query. */
const unlessSure = (isDoubted: () => boolean): boolean => attempt(isDoubted) ?? true;

/** A whole row is not complete without a column that the app knows, and that the nodes are reading anew. */
function awaitedColumn(schema: Schema, { plan, below }: Level): Problem | undefined {
  const { name, lacks } = plan.table.layout;
  const isWhole = lacks && !plan.select && !plan.aggregate;
  const column = isWhole && Object.keys(lacks).find((column) => own(own(schema, name)?.columns, column));
  if (column) return { code: "migrating", message: `${name}.${column} is being backfilled` };
  return below.reduce<Problem | undefined>((found, level) => found ?? awaitedColumn(schema, level), undefined);
}

/** A preload is not `answered`: it has a status but no answer. */
function newWatch(owner: Watches, key: string, ast: QueryAst, answered: boolean): Watch {
  /** A local query seldom needs it. */
  let wire: WireQuery | undefined;
  const wired = () => (wire ??= toWire(owner.app.schema, ast));
  const aggregates = key.includes('"aggregate":[');
  const listeners = new Set<(value: Result<unknown>) => void>();
  /** It has been complete since it was last refused. Meanwhile, an aggregate or assertion that the node sends nothing for has no rows. */
  let wasCounted = false;
  /** The view threw, and is made anew at the next update. */
  let failed = false;
  let result: Result<unknown> = { data: noAnswer(ast), status: "partial" };
  const madeAt = performance.now();
  let waitedMs: number | undefined;
  let computeMs = 0;
  let changes = 0;
  const doubts = ({ root: { level }, plan }: View) =>
    owner.uncertain || unlessSure(() => isInDoubt(level) || (plan.replica.mark > 0 && showsUnasked(level, plan)));

  let refusal: Verdict | undefined;
  if (!ast.local && fromText(bodyOf(wired())).length > MAX_BODY_BYTES - 32)
    refusal = { code: "too_large", message: "the query is over 1 MiB" };
  if (aggregates && !extensions.aggregate)
    refusal = { code: "bad_query", message: "make aggregates with @levada/client/aggregates" };
  if (key.includes('{"expr":') && key.includes('"computed":{') && !extensions.computed)
    refusal = { code: "bad_query", message: "make expressions with @levada/client/expressions" };

  const watch: Watch = {
    key,
    ast,
    wire: wired,
    answered,
    listeners,
    refusal,

    get current(): Result<unknown> {
      if (!watch.handle) owner.open(watch);
      return result;
    },

    get doubtTurned(): boolean {
      return !!watch.hasAllRows && !result.reason && doubts(watch.view!) === (result.status === "complete");
    },

    subscribe(listener) {
      if (!watch.handle) owner.open(watch);
      const stop = listen(listeners, listener);
      return () => {
        stop();
        owner.linger(watch);
      };
    },

    update({ replica, claims, verdicts }: Shown, moves?: Moves): boolean {
      const started = performance.now();
      let verdict = refusal ?? verdicts[watch.handle!];
      const counted = verdict ? verdict === true : wasCounted;
      if (counted !== wasCounted && aggregates) moves = undefined;
      wasCounted = counted;
      try {
        const accepted = verdict === true;
        if (moves && !failed && (watch.view || !accepted)) watch.view?.update(moves, counted);
        else
          watch.view =
            answered && (replica.queries?.includes(key) ?? true)
              ? compile(replica, ast, claims, counted, accepted, watch.view)
              : undefined;
        failed = false;
      } catch (error) {
        failed = true;
        watch.view = undefined;
        verdict = { code: "bad_query", message: `this device cannot answer it on its present rows: ${error}` };
      }
      computeMs += performance.now() - started;
      const was = result;
      const awaited =
        verdict === true && watch.view ? awaitedColumn(owner.app.schema, watch.view.root.level) : undefined;
      const reason = typeof verdict === "object" ? verdict : awaited;
      const refused = reason && !awaited && !isOverloaded(reason);
      const known = verdict === true && !awaited && !(watch.view && doubts(watch.view));
      const status = refused ? "refused" : known ? "complete" : ast.local ? "local" : "partial";
      const data = watch.view && !refused ? watch.view.answer : noAnswer(ast);
      const same = status === was.status && !watch.hasAllRows === (verdict !== true);
      watch.hasAllRows = verdict === true;
      if (same && data === was.data && reason?.message === was.reason?.message) return false;
      result = reason ? { data, status, reason } : { data, status };
      if (was.status === "complete" && data !== was.data) changes++;
      if (status === "complete") waitedMs ??= started - madeAt;
      if (reason && reason.code !== was.reason?.code) {
        owner.app.report(`a query of ${ast.from} ${refused ? "was refused" : "waits"}`, reason, wired().text);
      }
      return true;
    },

    inspect(): InspectedQuery {
      return {
        table: ast.from,
        ...wired(),
        ...result,
        preload: !answered,
        subscribers: listeners.size,
        waitedMs,
        computeMs,
        changes,
      };
    },

    close(): void {
      watch.handle = watch.view = undefined;
      wasCounted = false;
    },
  };
  return watch;
}

/** A query that does not fit the replica has no rows here, and the node will say why. If the node has accepted it, this throws. */
function compile(replica: Replica, ast: QueryAst, claims: Claims, complete: boolean, accepted: boolean, former?: View) {
  let plan: Plan;
  try {
    plan = new Plan(replica, ast, claims, undefined, [ast, "", complete]);
  } catch (error) {
    if (accepted) throw error;
    return undefined;
  }
  return replica.shown(() => new View(plan, former?.plan.replica.queries && former));
}

function usesChangedClaim({ key }: Watch, before: Claims, after: Claims): boolean {
  if (before === after) return false;
  return [...key.matchAll(/"auth":("(?:\\.|[^"\\])*")/g)].some(([, json]) => {
    const name = JSON.parse(json!);
    return JSON.stringify(claimAt(before, name)) !== JSON.stringify(claimAt(after, name));
  });
}

export type Watches = ReturnType<typeof newWatches>;

export function newWatches(tab: string, shown: Shown, interestsChanged: () => void, app: App) {
  const all = new Set<Watch>();
  const byKey = new Map<string, Watch>();
  let openings = 0;
  /** The replica's, at the last update. */
  let layout = "";
  let padding = "";
  let probeHandle = "";
  let announcing = false;

  /** Queries that open together are announced together, and so complete in one patch. */
  function announce(watch?: Watch): void {
    if (announcing || watch?.ast.local) return;
    announcing = true;
    queueMicrotask(() => {
      announcing = false;
      interestsChanged();
    });
  }

  const completeQueries = () => [...all].flatMap(({ ast, handle }) => (shown.verdicts[handle!] === true ? ast : []));

  const watches = {
    app,
    all,
    /** A pending mutator has read what the device may lack, so every answer is in doubt. */
    uncertain: false,

    get(ast: QueryAst, answered: boolean): Live<Result<unknown>> {
      const key = answered + queryKey(ast);
      const watch = byKey.get(key) ?? newWatch(watches, key, ast, answered);
      watch.priority = ast.priority ?? watch.priority;
      if (watch.handle) watches.linger(watch);
      else watches.open(watch);
      return watch;
    },

    get replica(): Replica {
      return shown.replica;
    },

    /** A list's rows without the pending writes, and with only the related rows that it is ordered by. */
    confirmed(ast: QueryAst): readonly object[] {
      const { replica } = shown;
      const view = replica.confirmed(() => new View(Plan.ownRowsOf(replica, ast)));
      return view.answer as readonly object[];
    },

    open(watch: Watch): void {
      watch.handle = `${tab}.${++openings}`;
      watch.update(shown);
      // Nothing would ever close it, and on a server a client that has ended may be asked for queries for ever.
      if (shown.ended) return;
      all.add(watch);
      if (!byKey.has(watch.key)) byKey.set(watch.key, watch);
      watches.linger(watch);
      announce(watch);
    },

    /** Closes the query soon, unless it has a subscriber by then. */
    linger(watch: Watch): void {
      if (watch.listeners.size > 0 || shown.ended) return;
      clearTimeout(watch.timer);
      watch.timer = setTimeout(() => {
        if (watch.listeners.size > 0) return;
        watch.close();
        all.delete(watch);
        if (byKey.get(watch.key) === watch) byKey.delete(watch.key);
        announce(watch);
      }, LINGER_MS);
    },

    shown: () => toPreview(all),

    get interests(): Interest[] {
      const synced = [...all].filter((watch) => !watch.refusal && !watch.ast.local);
      const interests = synced.map((watch): Interest => [watch.handle!, watch.wire(), !watch.answered, watch.priority]);
      const wire = padding && synced[0]?.wire();
      if (wire) interests.push([probeHandle, { ...wire, params: wire.params + padding }]);
      return interests;
    },

    /**
     * Has the node send a patch, whichever tab leads, by opening one query again with other white space. That resends no row.
     * Each probe has the next number, and 0 closes the last. Returns its handle.
     */
    probe(number: number): string {
      padding = " ".repeat(number && 1 + (number % 16));
      announce();
      return (probeHandle = `${tab}.${++openings}`);
    },

    /** Brings every result up to date, and returns the function that then tells their listeners. */
    update(next: Shown): () => void {
      const moves = next.replica.takeMoves();
      const anew = next.replica !== shown.replica;
      const { claims } = shown;
      const newVerdicts = next.verdicts !== shown.verdicts;
      const newLayout = next.replica.layout !== layout;
      const newStatements = moves.has(next.replica.table(0));
      shown = next;
      next.replica.completeQueries = completeQueries;
      next.replica.claims = next.claims;
      watches.uncertain = unlessSure(() => hasUncertainRead(next.replica));
      layout = next.replica.layout;
      const changed = [...all].filter((watch) => {
        if (shown.ended) clearTimeout(watch.timer);
        const isStale = (newLayout || newStatements) && (watch.view?.plan.stale ?? newLayout);
        if (anew || usesChangedClaim(watch, claims, next.claims) || isStale) return watch.update(shown);
        return (newVerdicts || !watch.view?.plan.misses(moves) || watch.doubtTurned) && watch.update(shown, moves);
      });
      return () => changed.forEach((watch) => callEach(watch.listeners, () => watch.current));
    },
  };
  return watches;
}
