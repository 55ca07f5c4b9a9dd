/** Lets Drizzle, Kysely, Prisma and any other library that takes a `pg.Pool` work inside a mutator's transaction. */
import { EventEmitter } from "node:events";
import type { Schema, Transaction } from "@levada/client";
import pg from "pg";
import type { QueryConfig } from "./session.ts";
import { onBackend, type Borrower } from "./transaction.ts";

/** A library that takes the pool for `pg`'s options calls this in place of connecting, as the option `Client` or `stream`. */
function refuseToConnect(): never {
  throw new TypeError(
    "a library took poolOf(tx) for connection options, as Prisma does if your app has two copies of pg: " +
      "run `npm ls pg`, and install the version that the library uses",
  );
}

/**
 * Returns a pool that runs every statement in this mutator's transaction, and none after the mutator has returned.
 * It opens no connection, and need not be ended.
 *
 *     const db = drizzle(poolOf(tx), { schema: tables });
 */
export function poolOf(tx: Pick<Transaction<Schema>, "location">): pg.Pool {
  const transaction = onBackend(tx, "poolOf");
  const queryOf = (borrower?: Borrower) => (query: string | QueryConfig, values?: unknown[]) => {
    try {
      return transaction.query(query, values, borrower);
    } catch (error) {
      return Promise.reject(error); // as a driver does
    }
  };
  const connect = async () => Object.assign(new EventEmitter(), { query: queryOf({}), release() {} });
  // Drizzle and Prisma tell a pool from their other options by its class.
  return Object.assign(new pg.Pool(), { query: queryOf(), connect, Client: refuseToConnect, stream: refuseToConnect });
}
