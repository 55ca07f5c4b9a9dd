/** Puts the app's face on a group. */
import { contentsOf, insertedId, rowWriter, type WriteBody } from "./write/guess.ts";
import {
  LevadaError,
  type Client,
  type ClientOptions,
  type Live,
  type Outcome,
  type Problem,
  type Result,
  type Write,
} from "./api.ts";
import { attempt } from "./attempt.ts";
import { mapValues } from "./query/ast.ts";
import { refuseShadowing } from "./replica/shadowed.ts";
import { hintsFor } from "./write/hints.ts";
import { groups, joinGroup, type Group, type GroupConfig } from "./tabs/group.ts";
import type { Op } from "./write/op.ts";
import { conditionIn, conditionOps, formerBasis, type Condition } from "./write/conditions.ts";
import {
  blockName,
  blockOf,
  idsIn,
  idsOf,
  newBlock,
  serialColumn,
  shareSpans,
  wasGiven,
  withRealIds,
} from "./write/ids.ts";
import { decodeArgs, encodeArgs, type WriteConditions, type Mutators } from "./write/mutators.ts";
import { withSame } from "./write/same.ts";
import { withoutRepeatedTypes } from "./write/types.ts";
import { sqlTable, sqlWrite } from "./query/names.ts";
import { FORMAT } from "./storage/idb.ts";
import { indexedDBStorage } from "./storage/indexeddb.ts";
import { keptWritesOf, queueFull } from "./keeping.ts";
import { databaseName } from "./storage/place.ts";
import { newPagedList } from "./view/pages.ts";
import { isServer, onServer } from "./platform.ts";
import { fromText } from "./replica/bytes.ts";
import type { Schema } from "./query/schema.ts";
import type { PendingWrite } from "./view/screen.ts";
import type { StorageDriver } from "./storage/driver.ts";
import { reporter } from "./report.ts";
import type { Settlement } from "./storage/storage.ts";
import { MAX_WRITE_BYTES } from "./sync/limits.ts";
import { SIGNED_OUT } from "./sync/token.ts";

/**
 * Work that waits for no I/O comes to its first operation within so many microtasks. A timer would wait for more, but
 * may never fire in a page that is being closed, or an app in the background.
 */
const LATE_MICROTASKS = 256;

const late: Problem = {
  code: "late_operation",
  message: "client.write needs all its operations at once: await before the call, or use a mutator",
};

function driverOf({ storage }: Pick<ClientOptions<Schema>, "storage">): StorageDriver | undefined {
  if (typeof storage === "object") return storage;
  const inBrowser = !isServer() && "location" in globalThis;
  return storage === "device" || (!storage && inBrowser) ? indexedDBStorage : undefined;
}

function startGroup(options: ClientOptions<Schema, Mutators<Schema>> & Pick<GroupConfig, "once">): Group {
  const urls = [options.url].flat();
  const Socket = (options.WebSocket ?? globalThis.WebSocket) as typeof WebSocket;
  const { schema, mutators = {} } = options;
  const token = options.user === null ? SIGNED_OUT : options.token;
  if (token === undefined) throw new TypeError("give a token, or user: null for a signed-out client");
  const user = String(options.user ?? "");
  const database = databaseName({ app: options.app ?? "", user, name: options.name ?? "" });
  const config = {
    urls,
    Socket,
    fetch: options.fetch || (options.fetch === false || options.WebSocket ? undefined : globalThis.fetch),
    database,
    // A tab of an earlier format may still hold its own locks.
    name: `${database} ${FORMAT}`,
    driver: driverOf(options),
    schema,
    token,
    mutators,
    user,
    once: options.once,
    report: reporter(options.log),
  };
  if (isServer() && !options.connectOnServer) {
    // A group that is closed in the turn in which it was made never asks for a token or opens a socket.
    const group = joinGroup({ ...config, driver: undefined });
    void group.close(onServer);
    return group;
  }
  if (urls.length === 0) throw new TypeError("the option url needs at least one address");
  if (!Socket) throw new TypeError('there is no WebSocket here; pass the one from the package "ws" as an option');
  return joinGroup(config);
}

function refusal(group: Group, json: string): Problem | undefined {
  if (group.screen.signedOut) return { code: "forbidden", message: "a signed-out client cannot write" };
  // A real id can be four characters longer than the temporary one.
  if (
    json.length > MAX_WRITE_BYTES ||
    fromText(json).length + 4 * idsIn(json, group.screen.state.ids).length > MAX_WRITE_BYTES
  )
    return { code: "too_large", message: "a write may have 1 MiB of bytes, or 2 MiB of text: attach larger files" };
  return queueFull(group) ?? group.ended;
}

interface Submission {
  readonly body: WriteBody;
  /** What the outcome has besides its status, if the write is saved. */
  readonly saved?: (settlement: Extract<Settlement, { status: "saved" }>) => object | undefined;
  readonly guessed?: (value: unknown) => void;
  readonly objection?: PendingWrite["objection"];
  /** Why the device rejects it without asking. */
  readonly invalid?: Problem | undefined;
  /** Gives the operations again, with the conditions that the replica has now. */
  readonly restated?: (() => Op[]) | undefined;
  readonly early?: boolean;
}

/** The blocks whose ids a write uses. This is known now; later, a forgotten id would pass for any other number. */
function usesOf({ screen }: Group, body: WriteBody): number[] | undefined {
  const uses = new Set<number>();
  let pending: Set<number | undefined> | undefined;
  let hasAsked = false;
  for (const id of idsIn(JSON.stringify(body), screen.state.ids)) {
    const block = blockOf(id);
    if (block === body.block) continue;
    pending ??= new Set(screen.pending.map((write) => write.body.block));
    const isKnown = () => wasGiven(Number(id)) || pending!.has(block) || screen.state.ids?.[block];
    if (!isKnown() && !hasAsked) {
      shareSpans();
      hasAsked = true;
    }
    if (isKnown()) uses.add(blockName(block));
  }
  return uses.size > 0 ? [...uses] : undefined;
}

function submit(
  group: Group,
  schema: Schema,
  { body, saved, guessed, objection, restated, early, invalid }: Submission,
): Write {
  if (body.ops?.length === 0 && !body.barrier) {
    const outcome = Promise.resolve(objection).then((reason): Outcome => {
      if (!reason) return { status: "saved" };
      group.screen.report(body, { status: "rejected", ...reason });
      return { status: "rejected", ...reason };
    });
    return { queued: outcome.then(({ status }) => status === "saved"), outcome };
  }
  if (body.ops) body = { ...body, ops: withoutRepeatedTypes(body.ops) };
  if (!body.barrier)
    body = { ...body, as: group.screen.nameWrite(), rendered: body.rendered ?? group.screen.page.basis() };
  const name = group.nextName();
  body = { ...body, uses: usesOf(group, body), name, traced: !!name || undefined, basis: group.screen.basis };
  const json = JSON.stringify(sqlWrite(schema, body));
  // The copy keeps the guess from following objects that the app goes on to change.
  const copy: WriteBody = JSON.parse(JSON.stringify(body));
  // Only the backend gets the real ids, which a schema may accept where it refuses the temporary ones.
  const refused = (body.uses ? undefined : invalid) ?? refusal(group, json);
  if (refused) {
    const outcome = { status: "rejected", ...refused } as const;
    guessed?.(undefined);
    group.wake(); // to store that its ids were given out
    queueMicrotask(() => group.screen.report(copy, outcome));
    return { queued: Promise.resolve(false), outcome: Promise.resolve(outcome) };
  }
  const promises = {} as NonNullable<PendingWrite["promises"]>;
  const write: Write = {
    queued: new Promise((resolve) => (promises.queued = resolve)),
    outcome: new Promise<Outcome>((resolve) => {
      promises.outcome = (settlement) => {
        guessed?.(undefined); // the client may have ended before the mutator had its turn
        resolve(settlement.status === "saved" ? { status: "saved", ...saved?.(settlement) } : settlement);
      };
    }),
  };
  function restate(pending: PendingWrite): void {
    const ops = attempt(restated!);
    if (!ops) return;
    pending.json = JSON.stringify(sqlWrite(schema, { ...pending.body, ops: withoutRepeatedTypes(ops) }));
    Object.assign(pending, { body: { ...pending.body, ops: JSON.parse(JSON.stringify(withoutRepeatedTypes(ops))) } });
  }
  const open = !!(body.guessed || restated);
  group.screen.add({
    json,
    body: copy,
    seenAt: new Date(),
    promises,
    guessed,
    objection,
    open,
    restate: restated && restate,
    early,
  });
  group.wake();
  return write;
}

/** A real id has the temporary one's type, unless a number would round it, as after its column was widened, or it is a text. */
function inPlaceOfId(id: number | bigint, real = String(id)): number | bigint {
  if (real[0] === '"') return JSON.parse(real);
  return typeof id === "bigint" || Math.abs(+real) >= 2 ** 53 ? BigInt(real) : Number(real);
}

/** The methods of a client that make writes. */
function writer(group: Group, schema: Schema, mutators: Mutators<Schema>) {
  const tables = Object.keys(schema).flatMap((table) => (serialColumn(schema, table) ? sqlTable(schema, table) : []));
  /** Returns the write of the row operations that `operations` makes. `tooLate` hears of any that comes after that. */
  function collect(operations: (rows: ReturnType<typeof rowWriter>) => unknown, tooLate?: () => void) {
    const [ops, conditions, block] = [[] as Op[], [] as Condition[], newBlock(group.screen.pending)];
    let over = false;
    const { replica } = group.screen;
    const rows = rowWriter(schema, replica, idsOf({ block }), (make, options) => {
      if (over) {
        tooLate?.();
        throw new TypeError(late.message);
      }
      const op = replica.shown(() => withSame(replica, group.screen.state.ids, make()));
      const condition = conditionIn(options, op);
      if (condition) conditions.push(condition);
      ops.push(op);
      return insertedId(schema, op);
    });
    try {
      const returned = [operations(rows)].flat() as (Partial<Promise<unknown>> | undefined)[];
      if (returned.some((value) => typeof value?.then === "function")) {
        void Promise.allSettled(returned); // its later operations throw the same error
        throw new TypeError(late.message);
      }
    } finally {
      over = true;
    }
    const stated = conditions[0] ? replica.shown(() => conditionOps(schema, group.screen, conditions)) : [];
    const body = {
      ops: [...ops, ...stated.flat()],
      block: ops.some((op) => op.serial) ? block : undefined,
      rendered: conditions[0] && replica.shown(() => formerBasis(schema, group.screen, conditions)),
    };
    // Only storage knows which writes a copy from an earlier launch may have shown.
    const early = group.screen.status.current.storage === "loading" && conditions.some(({ seen }) => seen);
    if (!early && !(conditions[0] && group.screen.replaying)) return { body };
    const copies: Op[][] = JSON.parse(JSON.stringify([ops, ...stated]));
    const later = early ? conditions.map((one) => ({ ...one, seen: one.seen && { ...one.seen } })) : conditions;
    const restate = (one: Condition, i: number) =>
      early && !one.seen ? copies[i + 1]! : conditionOps(schema, group.screen, [one], true)[0]!;
    return { body, early, restated: () => [...copies[0]!, ...later.flatMap(restate)] };
  }
  const change = (verb: "update" | "upsert" | "delete") => (table: string, row: object, conditions?: WriteConditions) =>
    submit(
      group,
      schema,
      collect((rows) => rows[verb](table, row, conditions)),
    );
  return {
    write(operations: Parameters<typeof collect>[0]) {
      let reason: Problem | undefined;
      const collected = collect(operations, () => (reason = late));
      async function awaitLateOperations() {
        for (let i = 0; i < LATE_MICROTASKS; i++) await Promise.resolve();
        return reason;
      }
      return submit(group, schema, { ...collected, objection: awaitLateOperations() });
    },
    update: change("update"),
    upsert: change("upsert"),
    delete: change("delete"),
    insert(table: string, row: object) {
      const { body } = collect((rows) => rows.insert(table, row));
      const id = insertedId(schema, body.ops[0]!);
      const saved: Submission["saved"] = ({ ids }) =>
        id === undefined ? undefined : { id: inPlaceOfId(id, ids?.[String(id)]) };
      return { ...submit(group, schema, { body, saved }), id };
    },
    mutate: mapValues(mutators, (run, mutator) => (given: unknown) => {
      let guessed!: (value: unknown) => void;
      const guess = new Promise((resolve) => (guessed = resolve));
      const args = encodeArgs(given, refuseShadowing);
      const hints = hintsFor(schema, group.screen.replica, args);
      const body = {
        mutator,
        args,
        hints,
        ...(tables.length > 0 && { block: newBlock(group.screen.pending), tables, guessed: [] }),
      };
      const saved: Submission["saved"] = ({ value }) =>
        value === undefined ? undefined : { value: decodeArgs(value) };
      const message = attempt(() => (run as { objection?(args: unknown): string }).objection?.(decodeArgs(args)));
      const invalid = message ? { code: "mutator", message } : undefined;
      return { ...submit(group, schema, { body, saved, guessed, invalid }), guess };
    }),
    realId: (id: number | bigint) => inPlaceOfId(id, withRealIds(String(id), group.screen.state.ids)),
    async catchUp() {
      const outcome = await submit(group, schema, { body: { ops: [], barrier: true } }).outcome;
      if (outcome.status !== "saved") throw new LevadaError(outcome);
    },
  };
}

/** Keeps a query open. `decided` gives its result once that is not partial, or nothing more will come. */
function hold(group: Group, live: Live<Result<unknown>>) {
  let release = () => {};
  const decided = new Promise<Result<unknown>>((resolve) => {
    const check = () => (live.current.status !== "partial" || group.ended) && resolve(live.current);
    const stops = [live.subscribe(check), group.screen.status.subscribe(check)];
    release = () => {
      resolve(live.current);
      for (const stop of stops) stop();
    };
    check();
  });
  return { decided, release };
}

/** Starts a client for one user. Make one for each tab, outside any component, and a new one when the user changes. */
export function createClient<S extends Schema, M extends Mutators<S> = {}>(options: ClientOptions<S, M>): Client<S, M> {
  const { schema } = options;
  const group = startGroup(options as never);
  const { screen } = group;
  const keptWrites = keptWritesOf(group);
  const client: Client<Schema, object> = {
    user: group.config.user,
    watch: (query) => screen.watches.get(query.ast, true) as never,
    async fetch(query) {
      if (query.ast.local) await group.loaded;
      const { decided, release } = hold(group, client.watch(query));
      const { data, status, reason } = await decided.finally(release);
      if (status !== "complete" && status !== "local") throw new LevadaError(reason ?? group.ended!);
      return data as never;
    },
    preload(query) {
      const { decided, release } = hold(group, screen.watches.get(query.ast, false));
      return { complete: decided.then(({ status }) => status === "complete"), release };
    },
    pages: (query) => newPagedList(schema, query.ast, screen.watches) as never,

    ...(writer(group, schema, (options.mutators ?? {}) as never) as never as Pick<
      Client,
      keyof ReturnType<typeof writer>
    >),
    onFailedWrite: (listener) => screen.onFailedWrite(listener, () => group.ended ?? group.wake()),
    get keptWrites() {
      return keptWrites();
    },
    onKeptWritesChange: screen.kept.subscribe,
    isPending: screen.written.has,
    onPendingChange: screen.written.subscribe,

    status: screen.status,
    loaded: group.loaded,
    inspect: () => ({
      position: screen.state.position,
      rows: screen.replica.size,
      leader: group.lead.leading,
      queries: Array.from(screen.watches.all, (watch) => watch.inspect()),
      tables: screen.replica.tables
        .filter((table) => table.layout.id || table.rows.size)
        .map((table) => ({
          name: table.layout.name,
          rows: table.rows.size,
          read: (limit) => [...table.rows.values()].slice(0, limit).map((row) => table.valueOf(row)),
        })),
      writes: screen.pending.map(({ body }) => contentsOf(body)),
    }),
    setOffline: group.lead.setOffline,
    refreshToken: group.lead.refreshToken,
    close: () => group.close({ code: "closed", message: "the client was closed" }),
    logout: group.logout,
  };
  groups.set(client.close, group).set(client.status, group);
  return client as never;
}
