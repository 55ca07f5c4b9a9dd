/** Lays a pending write on the replica. A guess that fails shows nothing and settles nothing: only the ledger does. */
import type { WriteContents } from "../api.ts";
import { attempt } from "../attempt.ts";
import { fieldOf, mapValues, own, withFields } from "../query/ast.ts";
import { noteLaid, type Showing, type Shows } from "./beneath.ts";
import { fitted } from "./fitted.ts";
import type { Hints } from "./hints.ts";
import { followInserts } from "./inserts.ts";
import type { GuessedRow } from "./labels.ts";
import { decodeArgs, type Claims, type Mutators, type Transaction } from "./mutators.ts";
import { lacksZone, leftOut } from "./omitted.ts";
import { tableOf, type Op, type Verb } from "./op.ts";
import { changesMeaning, converted } from "./types.ts";
import { onReplica, relatedFields, sqlTable } from "../query/names.ts";
import { cell, splitCells } from "../replica/bytes.ts";
import { needsOf, serialColumn, withRealIds, type NewId, type SettledIds } from "./ids.ts";
import { storedIn, type Sortable } from "../replica/decode.ts";
import { longNumber, parseJson, plainLiteral } from "../replica/json.ts";
import type { Replica } from "../replica/replica.ts";
import { parseLiteral, writtenLiteral } from "../replica/literal.ts";
import type { Row, Table, Unknown } from "../replica/table.ts";
import { labelOf, markedType, unconverted } from "../replica/retyped.ts";
import type { Report } from "../report.ts";
import type { ColumnType, Json, Schema, TableSchema } from "../query/schema.ts";
import { refuseShadowing, shadowedFields } from "../replica/shadowed.ts";
import { holdsJson, originOf } from "../replica/stored.ts";
import { respelled, unseenWrite } from "../replica/unknown.ts";
import { noteRead, planRead } from "../view/reads.ts";
import { View } from "../view/view.ts";

export interface WriteBody {
  readonly ops?: readonly Op[];
  readonly mutator?: string;
  readonly args?: Json;
  readonly hints?: Hints | undefined;
  readonly barrier?: boolean;
  /** The block of its temporary ids, if it may have any. */
  readonly block?: number;
  /** The tables in which its mutator can make ids, as Postgres names them. */
  readonly tables?: readonly string[];
  /** The rows with temporary ids that its mutator first showed. */
  readonly guessed?: readonly GuessedRow[];
  /** The names of the blocks of other writes whose ids it uses. It does not run unless their real ids are known. */
  readonly uses?: readonly number[];
  /** Its `origin` in the protocol. */
  readonly name?: string;
  /** What conditions call it. A retry keeps this. */
  readonly as?: string | undefined;
  /** Only a write that an earlier release stored has these: see storage/nameless.ts. */
  readonly follows?: readonly string[] | undefined;
  readonly retryOps?: readonly Op[] | undefined;
  /** The basis of a server's snapshot that the page showed, or of a form's row from before a restore. */
  readonly rendered?: string | undefined;
  /** It is never sent from a device without that origin, as an earlier release's write may have been. */
  readonly traced?: boolean | undefined;
  /** Only an earlier release stored this: the defaults that it may have copied from pending rows. */
  readonly assumed?: { readonly ops: readonly Op[] } | undefined;
  /** Names the rows that the tab showed when the write was made. */
  readonly basis?: string | undefined;
  /** If it is a retry, the number that its first try had in the queue. */
  readonly place?: number;
  /** The keys of the files that are uploaded before it is sent. */
  readonly files?: readonly string[] | undefined;
  /** Only an earlier release stored this: its file was not uploaded, so it is queued only to be rejected. */
  readonly refused?: true | undefined;
  /** Set if it is the retry of a held write, which had this origin, and may have been saved if it is `unsure`. */
  readonly again?: { readonly origin?: string | undefined; readonly unsure?: boolean | undefined } | undefined;
}

/** A write as the app is shown it. */
export const contentsOf = ({ ops, mutator, args }: WriteBody): WriteContents =>
  mutator ? { mutator, args: decodeArgs(args) } : { ops: ops?.map(plainOp) };

function plainOp({ keep: _keep, same: _same, types: _types, after: _after, confirmed: _confirmed, ...op }: Op) {
  return { ...op, row: mapValues(op.row, plainLiteral) };
}

/** Says what a write does, without its values: the mutator's name, or the like of "insert todo, update list". */
export function nameOf({ ops = [], mutator }: WriteContents): string {
  return mutator ?? ([...new Set(ops.map((op) => Object.entries(op!)[0]!.join(" ")))].join(", ") || "catchUp");
}

export interface Guessable extends Shows {
  readonly body: WriteBody;
  /** Stands in for `now()` in a default, and stays the same from one replay to the next. */
  readonly seenAt: Date;
  /** Its mutator waited for something other than the replica, and is not run again. */
  stuck?: boolean;
  /** Its mutator has been run, so any further run is a replay. */
  ran?: boolean;
  /** Is told what its mutator returned, after each run. */
  readonly guessed?: (value: unknown) => void;
}

export interface Scene {
  readonly replica: Replica;
  readonly claims: Claims;
  readonly schema: Schema;
  readonly mutators: Mutators<Schema>;
  readonly ids?: SettledIds | undefined;
  readonly report: Report;
  /** Is told of the rows that a mutator has inserted, if its write has none as `guessed`. */
  readonly keepGuessed?: (rows: GuessedRow[]) => void;
  readonly marks?: { noteFormerGuess(write: Guessable, former: readonly Showing[]): void };
}

/** An app may pass a whole result row, with its related rows and generated columns, and for a delete with more than its key. */
export function writtenFields(table: TableSchema | undefined, verb: string, row: object): [string, unknown][] {
  const names = new Set([...Object.keys(row), ...Object.keys(table?.columns ?? {})]);
  for (const name of shadowedFields(row)) names.delete(name);
  if (verb !== "delete") refuseShadowing(row, (name) => names.has(name) && !!own(table?.columns, name));
  return Array.from(names, (name): [string, unknown] => [name, fieldOf(row, name)]).filter(([name, value]) => {
    const column = own(table?.columns, name);
    const computed = column ? column.generated : own(table?.relations, name) || relatedFields.get(table!)?.has(name);
    return value !== undefined && !computed && (verb !== "delete" || table?.key.includes(name));
  });
}

/** Makes an operation of some of a row's fields. */
export function operation(
  schema: Schema,
  replica: Replica,
  verb: string,
  table: string,
  row: object,
  given = writtenFields(own(schema, table), verb, row),
): Op {
  const columns = own(schema, table)?.columns;
  const known = replica.find(table);
  let keep: string[] | undefined;
  const labels: [string, string][] = [];
  const literals = given.map(([column, value]) => {
    const at = attempt(() => known!.column(column))!;
    // A column may be newer than the app's schema. Its rows have it all the same, and `{...row}` writes it.
    const knownType = known?.types[at];
    const type =
      markedType(row, column, value) ?? known?.readAs(row, column, value) ?? own(columns, column) ?? knownType;
    if (type) labels.push([column, labelOf(type)]);
    const json = holdsJson(type);
    // The row may have no key yet, or not fit the replica. A node will say if that is wrong.
    const before =
      originOf(row, column) ??
      (json ? attempt(() => storedIn(knownType!, known!.lastKnown(known!.idIn(row), at))) : undefined);
    if (json && !before && verb !== "insert" && verb !== "expect") (keep ??= []).push(column);
    return [column, writtenLiteral(type, value, before)];
  });
  return { [verb]: table, row: Object.fromEntries(literals), ...(keep && { keep }), types: Object.fromEntries(labels) };
}

/**
 * The four row operations, each of which hands its `Op` to `run`, with any label. `newId` gives a temporary id for a table as Postgres names it.
 */
export function rowWriter<Returns>(
  schema: Schema,
  replica: Replica,
  newId: NewId,
  run: (op: () => Op, label: unknown) => Returns,
): Record<Verb, (table: string, row: object, label?: unknown) => Returns> {
  const verb = (name: string) => (table: string, row: object, label?: unknown) =>
    run(() => {
      const op = operation(schema, replica, name, table, row);
      const serial = name === "insert" ? serialColumn(schema, table) : undefined;
      if (serial === undefined || Object.hasOwn(op.row, serial)) return op;
      const withId = withFields<Json>(op.row, [[serial, newId(sqlTable(schema, table))]]);
      return { insert: table, row: withId, serial, types: op.types! };
    }, label);
  return { insert: verb("insert"), update: verb("update"), upsert: verb("upsert"), delete: verb("delete") };
}

/** The id of the row that an operation inserts, if it is an insert and its table has a serial column. */
export function insertedId(schema: Schema, { insert = "", row }: Op): number | bigint | undefined {
  const column = serialColumn(schema, insert);
  if (column === undefined) return undefined;
  return (schema[insert]!.columns[column]!.name === "int8" ? BigInt : Number)(row[column] as string);
}

/** The row of each insert that has been shown. It depends on no other row, and a long queue is replayed often. */
const inserted = new WeakMap<Op, [Table, Sortable, Row]>();

/**
 * An update of a row that is not held shows nothing, and is no error: the row may well exist outside the replica.
 * `types` are those that the write has named for the table so far.
 */
function applyOp({ replica, schema }: Scene, op: Op, write: Guessable, types = op.types): void {
  const name = tableOf(op);
  const table = replica.find(name);
  if (!table || op.expect) return; // a tab with a later version of the app may have made the write
  const shown = inserted.get(op);
  const { key, columns } = table.layout;
  const show = (id: Sortable, row: Row, unseen?: Unknown[]) => {
    const serial = key.find((at) => columns[at]!.name === op.serial);
    if (serial !== undefined) table.temporary.set(id, serial);
    replica.guess(table, id, row, unseen);
  };
  if (shown?.[0] === table && !table.forGuess(shown[1])) return show(shown[1], shown[2]);
  const literalOf = (column: string, type: ColumnType) => converted(type, own(types, column), op.row[column]!);
  const zoneless = columns.map((column) => lacksZone(column.type, own(op.row, column.name)));
  const given = new Map(
    // The app may be ahead of the replica, as when Postgres was migrated while the device was offline.
    columns.flatMap((column, at) =>
      Object.hasOwn(op.row, column.name) && !zoneless[at]
        ? [[at, fitted(column, literalOf(column.name, column.type))] as const]
        : [],
    ),
  );
  if (key.some((column) => given.get(column) == null)) return;
  const id = table.idOfKey(key.map((column) => cell(given.get(column)!)).join(""));
  const old = table.forGuess(id);
  if (old && op.insert) throw new Error(`${name} already has a row with this key`);
  const isSeen = op.insert || (old ? table.held(old.bytes) === table.families : table.beneath.get(id));
  const named = isSeen ? [] : columns.flatMap(({ name: column }, at) => (Object.hasOwn(op.row, column) ? at : []));
  const unseen = isSeen ? [] : unseenWrite(table, !!(op.update || (op.upsert && old)), given, named, old);
  unseen.push(...respelled(table, given, old));
  if (op.delete || (!old && op.update)) return replica.guess(table, id, undefined, unseen);
  // An equal key can be spelled differently, and the row keeps its own.
  if (old) for (const column of key) given.delete(column);
  const before = old && splitCells(old.bytes);
  const declared = own(schema, name)?.columns;
  const changes = (source: string) => {
    const at = table.column(source);
    return zoneless[at] || (given.has(at) && given.get(at) !== before![at]);
  };
  const absent: number[] = [];
  const omitted = old?.omitted?.filter((at) => !given.has(at) && !zoneless[at]) ?? [];
  const cells = columns.map((column, at) => {
    if (given.has(at)) return given.get(at)!;
    if (zoneless[at]) {
      absent.push(at);
      return parseLiteral({ ...column.type, name: "timestamp" }, op.row[column.name]!); // as if it were in UTC
    }
    if (before) {
      if (old.absent?.includes(at) || column.sources?.some(changes)) absent.push(at);
      return before[at]!;
    }
    const left = leftOut(column, own(declared, column.name), write.seenAt);
    // An upsert's row may exist outside the replica, with any values.
    if (op.upsert || left.absent) absent.push(at);
    else if (column.name) omitted.push(at);
    return fitted(column, left.value);
  });
  if (table.families && !old) cells[cells.length - 1] = String.fromCharCode(table.families);
  const lacks = absent.some((at) => columns[at]!.name);
  const row = table.parse(
    cells.map(cell).join(""),
    lacks ? absent : undefined,
    omitted.length > 0 ? omitted : undefined,
  );
  const asGiven = columns.flatMap(({ name: column, type }, at) => {
    if (!given.has(at)) return unconverted.get(old!)?.includes(at) ? at : [];
    const label = own(types, column);
    return label && label !== labelOf(type) && changesMeaning(type, label, op.row[column]!) ? at : [];
  });
  if (asGiven.length > 0) unconverted.set(row, asGiven);
  if (op.insert && !unseen[0]) inserted.set(op, [table, id, row]);
  show(id, row, unseen);
}

/** The replica shares its values with all queries. A mutator gets its own, which it may change, as on the backend. */
function copyOf(value: unknown): unknown {
  if (value instanceof Uint8Array) return value.slice();
  if (Array.isArray(value)) return value.map(copyOf);
  if (!value || typeof value !== "object") return value;
  const digits = longNumber(value);
  return digits
    ? parseJson(digits)
    : withFields(value, Object.entries(mapValues(value as Record<string, unknown>, copyOf))); // with its marks
}

/** Returns a promise, which never rejects, if the guess is not done at once. Nothing else may edit the replica till then. */
export function guess(scene: Scene, write: Guessable): Promise<void> | undefined {
  const { replica, claims } = scene;
  const mark = replica.mark;
  // A write that uses the id of a row that was not saved is going to be rejected, and shows nothing.
  const body: WriteBody =
    needsOf(write).length > 0 ? JSON.parse(withRealIds(JSON.stringify(write.body), scene.ids) ?? "{}") : write.body;
  const mutator = own(scene.mutators, body.mutator ?? "");
  if (!mutator || write.stuck) {
    try {
      const types = new Map<string, Op["types"]>();
      for (const made of body.ops ?? []) {
        const op = onReplica(replica, made);
        if (op.types) types.set(tableOf(op), { ...types.get(tableOf(op)), ...op.types });
        applyOp(scene, op, write, types.get(tableOf(op)));
      }
    } catch {
      replica.rewind(mark);
    }
    noteLaid(replica, mark, body, write);
    write.guessed?.(undefined);
    return undefined;
  }
  let over = false;
  const during = async <T>(action: () => T) => {
    if (over) throw new Error("a mutator may wait for nothing but its transaction");
    return action();
  };
  const inserts = followInserts(scene.schema, body, scene.ids);
  const apply = (op: Op) => {
    applyOp(scene, op, write);
    return insertedId(scene.schema, op) as never;
  };
  const tx: Transaction<Schema> = {
    ...rowWriter(
      scene.schema,
      replica,
      () => 0,
      (op, label) => during(() => apply(inserts.identify(op(), label))),
    ),
    location: "client",
    claims: copyOf(claims) as Claims,
    read: (query) =>
      during(() => {
        const view = new View(planRead(replica, query.ast, claims));
        noteRead(view);
        return copyOf(view.answer) as never;
      }),
  };
  // Only the tab that made the write reports a failed guess, and only the first: a replay may fail because the rows changed.
  const reports = write.guessed && !write.ran;
  write.ran = true;
  return new Promise((resolve) => {
    const end = (value: unknown, failure?: string) => {
      if (over) return;
      over = true;
      clearTimeout(timer);
      if (failure !== undefined) {
        replica.rewind(mark);
        if (reports)
          scene.report(`the write "${body.mutator}" is not shown yet`, { code: "no_guess", message: failure });
      } else if (inserts.rows[0]) scene.keepGuessed?.(inserts.rows);
      const former = noteLaid(replica, mark, body, write);
      if (former) scene.marks?.noteFormerGuess(write, former);
      resolve(); // first, so that whoever awaits the guess finds it shown
      write.guessed?.(value);
    };
    // A mutator that waits only for `tx` is done before any timer can fire.
    const timer = setTimeout(() => {
      write.stuck = true;
      end(undefined, "its mutator waits for something other than tx");
    });
    during(() => mutator(tx, decodeArgs(body.args) as never)).then(
      (value) => end(value),
      (error) => end(undefined, `its mutator threw ${error}`),
    );
  });
}
