/** Lets Drizzle, Kysely, Prisma and any other library that takes a `pg.Pool` work inside a mutator's transaction. */
import { EventEmitter } from "node:events";
import type { Schema, Transaction } from "@levada/client";
import pg from "pg";
import type { QueryConfig, QueryResult } from "./session.ts";
import { isolationLevels, onBackend, type PostgresTransaction } from "./transaction.ts";

const begins = /^\s*(begin|start\s+transaction|set\s+transaction)\b[^;]*;?\s*$/i;
const commits = /^\s*(commit|end)(\s+(work|transaction))?\s*;?\s*$/i;
const rollsBack = /^\s*(rollback|abort)(\s+(work|transaction))?\s*;?\s*$/i;

/**
 * A library's own transactions join the mutator's: only the handler may begin or end that one, since the write must commit
 * together with its entry in the ledger. They are not made savepoints, because two that ran at once on the one connection
 * could then undo each other's work unnoticed.
 */
async function run(tx: PostgresTransaction, query: string | QueryConfig, values?: unknown[]): Promise<QueryResult> {
  if (typeof query === "object" && "submit" in query) throw new TypeError("a mutator cannot use a cursor or a stream");
  const text = typeof query === "string" ? query : query.text;
  if (begins.test(text)) checkIsolation(tx, text);
  else if (rollsBack.test(text)) tx.setRollbackOnly();
  else if (!commits.test(text)) return tx.query(query, values);
  return { command: "", rowCount: null, rows: [] };
}

function checkIsolation({ isolation }: PostgresTransaction, begin: string): void {
  const asked = isolationLevels.findLastIndex((level) => begin.toLowerCase().includes(level));
  if (asked <= isolationLevels.indexOf(isolation)) return;
  const level = isolationLevels[asked];
  throw new TypeError(`a mutator runs at ${isolation}: give createMutatorHandler the option isolation: "${level}"`);
}

/**
 * Returns a pool that runs every statement in this mutator's transaction, and none after the mutator has returned.
 * It opens no connection, and need not be ended.
 *
 *     const db = drizzle(poolOf(tx), { schema: tables });
 */
export function poolOf(tx: Pick<Transaction<Schema>, "location">): pg.Pool {
  const transaction = onBackend(tx, "poolOf");
  const query = (query: string | QueryConfig, values?: unknown[]) => run(transaction, query, values);
  const connect = async () => Object.assign(new EventEmitter(), { query, release() {} });
  // Drizzle and Prisma tell a pool from their other options by its class.
  return Object.assign(new pg.Pool(), { query, connect });
}
