/** Lets Drizzle, Kysely, Prisma and any other library that takes a `pg.Pool` work inside a mutator's transaction. */
import { EventEmitter } from "node:events";
import pg from "pg";
import type { Calls } from "./calls.ts";
import type { Borrower } from "./nested.ts";
import type { QueryConfig } from "./session.ts";
import { onBackend, type Trusted } from "./transaction.ts";

/** A library that takes the pool for `pg`'s options calls this in place of connecting, as the option `Client` or `stream`. */
function refuseToConnect(): never {
  throw new TypeError(
    "a library took a mutator's pool for connection options, as Prisma does if your app has two copies of pg: " +
      "run `npm ls pg`, and install the version that the library uses",
  );
}

function newPool(calls: Calls, borrow: () => Borrower): pg.Pool {
  /** Whoever gives a callback looks at no promise, and would wait until the time is up. */
  const refuse = (callback: Function) =>
    queueMicrotask(() => callback(calls.mistake("a mutator's pool takes no callback: await its promises")));
  const queryOf = (borrower?: Borrower) => (query: string | QueryConfig, values?: unknown[], last?: unknown) => {
    const callback = last ?? values;
    if (typeof callback === "function") return refuse(callback);
    try {
      return calls.query(query, values, borrower);
    } catch (error) {
      return Promise.reject(error); // as a driver does
    }
  };
  const lend = async () => Object.assign(new EventEmitter(), { query: queryOf(borrow()), release() {} });
  const connect = (callback?: Function) => (callback ? refuse(callback) : lend());
  // Drizzle and Prisma tell a pool from their other options by its class.
  return Object.assign(new pg.Pool(), { query: queryOf(), connect, Client: refuseToConnect, stream: refuseToConnect });
}

/**
 * Returns a pool that runs every statement in this mutator's transaction, and none after the mutator has returned.
 * It opens no connection, and need not be ended. For an ORM, use `ormOf`.
 */
export function poolOf(tx: Trusted): pg.Pool {
  return newPool(onBackend(tx, "poolOf"), () => ({}));
}

type Method = (...args: any[]) => any;
type Orm = Record<string, Method | undefined>;

/** Replaces a method of this one object, if it has that method. */
function wrap(object: Orm, name: string, around: (call: Method, ...args: any[]) => unknown): Orm {
  const method = object[name];
  if (typeof method === "function")
    object[name] = function (this: unknown, ...args) {
      return around(method.bind(this), ...args);
    };
  return object;
}

/** Prisma's, Kysely's and Drizzle's methods that give another object for the same database. */
const deriving = ["$extends", "withSchema", "withPlugin", "withoutPlugins", "withTables"];

/** Has each transaction that is a single call run in a turn of its own. */
function adopt(calls: Calls, orm: Orm): Orm {
  const inTurn = (call: Method, ...args: unknown[]) => calls.takeTurn(async () => await call(...args));
  // Kysely takes the callback at the end of a chain of options.
  const adoptBuilder = (builder: Orm): Orm => {
    for (const name of ["setIsolationLevel", "setAccessMode"])
      wrap(builder, name, (call, mode) => adoptBuilder(call(mode)));
    return wrap(builder, "execute", inTurn);
  };
  // Drizzle gives its callback an object whose own transactions are savepoints.
  wrap(orm, "transaction", (call, work, ...options) =>
    typeof work === "function"
      ? inTurn(call, (inner: Orm) => work(adopt(calls, inner)), ...options)
      : adoptBuilder(call(work, ...options)),
  );
  wrap(orm, "$transaction", inTurn);
  for (const name of deriving) wrap(orm, name, (call, ...args) => adopt(calls, call(...args)));
  // People take one of Kysely's connections to have a session's settings and locks to themselves.
  if ("withPlugin" in orm)
    wrap(orm, "connection", (call) =>
      wrap(call(), "execute", (execute, work) => inTurn(execute, (own: Orm) => work(adopt(calls, own)))),
    );
  return orm;
}

/**
 * Prisma collects the calls of one tick, and sends them all from the context of the first. So a call could end up inside another
 * part's transaction, or outside its own. It has no option against that, and gets one collector for each turn instead.
 */
function batchByTurn(calls: Calls, { _requestHandler: handler }: { _requestHandler?: { dataloader?: any } }): void {
  if (!handler?.dataloader) return;
  const { constructor: Loader, options } = handler.dataloader;
  const loaders = new Map<object, unknown>();
  const get = () => loaders.get(calls.turn) ?? loaders.set(calls.turn, new Loader(options)).get(calls.turn);
  Object.defineProperty(handler, "dataloader", { get });
}

/** Drizzle leaves out of a row, without a word, each field that its table lacks. That may be a column which is newer. */
function watchFields(calls: Calls, { dialect }: { dialect?: Orm }): void {
  if (!dialect) return;
  function note(table: Record<symbol, any>, rows: object[]): void {
    const [name, columns] = [table[Symbol.for("drizzle:OriginalName")], table[Symbol.for("drizzle:Columns")]];
    for (const [field, value] of rows.flatMap(Object.entries))
      if (!Object.hasOwn(columns, field) && value?.value !== undefined) calls.noteLeftOut(name, field);
  }
  wrap(dialect, "buildUpdateSet", (call, table, row) => (note(table, [row]), call(table, row)));
  wrap(dialect, "buildInsertQuery", (call, insert) => {
    if (Array.isArray(insert.values)) note(insert.table, insert.values);
    return call(insert);
  });
}

/**
 * Makes a Drizzle, Kysely or Prisma object that runs every statement in this mutator's transaction. Whatever the callback of one of
 * its transactions calls is inside that transaction, even through `tx` or the outer object. The mutator's other parts wait meanwhile.
 *
 *     const db = ormOf(tx.trusted, (pool) => drizzle(pool, { schema: tables }));
 */
export function ormOf<T extends object>(tx: Trusted, make: (pool: pg.Pool) => T): T {
  const calls = onBackend(tx, "ormOf");
  let accounted = false;
  const orm = make(newPool(calls, () => ({ accounted })));
  // Prisma also begins transactions by itself, as for a nested write. None of those awaits the app's code.
  accounted = "$transaction" in orm;
  if (!accounted && !("transaction" in orm))
    throw calls.mistake("the function that is given to ormOf must return the ORM's object itself");
  batchByTurn(calls, orm as object);
  watchFields(calls, orm);
  return adopt(calls, orm as Orm) as T;
}
