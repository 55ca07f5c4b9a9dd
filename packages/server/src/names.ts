/**
 * The backend's schema has only what is synced. For other names, the catalogue as this backend first found it tells a migration from a
 * mistake in the code. A table that is gone does not count: it may have been one tenant's, and then no release would end the wait.
 */
import { OutOfStep } from "./failure.ts";
import type { Pool, Session } from "./session.ts";

/** One table stands for its namesakes, of which there may be one for each tenant. */
const someTables = `SELECT min(oid) FROM pg_catalog.pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'f')
  AND NOT relispartition AND relpersistence <> 't' AND relnamespace::regnamespace::text <> 'levada' GROUP BY relname`;

const namesOf = (tables: string) => `SELECT oid::text, to_json(relname || ARRAY(
    SELECT attname FROM pg_catalog.pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped))::text AS names
  FROM pg_catalog.pg_class c WHERE oid IN (${tables})`;

/** For each table's id, its name and then its columns'. */
type Names = Map<unknown, string[]>;

const firstNames = new WeakMap<Pool, Names>();

async function read(session: Session, tables: string, values?: unknown[]): Promise<Names> {
  const { rows } = await session.query(namesOf(tables), values);
  return new Map(rows.map(({ oid, names }) => [oid, JSON.parse(names as string)]));
}

export async function noteNames(pool: Pool, session: Session): Promise<void> {
  if (firstNames.has(pool)) return;
  const names = await read(session, someTables);
  if (!firstNames.has(pool)) firstNames.set(pool, names);
}

/** Throws if Postgres has missed a name that one of those tables has lost since. */
export async function expectNoLostName(pool: Pool, session: Session, reason: unknown): Promise<void> {
  const [first, { code, message }] = [firstNames.get(pool), Object(reason)];
  if (!first || (code !== "42703" && code !== "42P01")) return;
  const wanted = (names: string[]) => (code === "42P01" ? names.slice(0, 1) : names.slice(1));
  const words = ` ${message.replace(/["«».]/g, " ")} `;
  for (const [table, names] of await read(session, "SELECT unnest($1::oid[])", [[...first.keys()]]))
    if (wanted(first.get(table)!).some((name) => !wanted(names).includes(name) && words.includes(` ${name} `)))
      throw new OutOfStep(`${message}: a migration has changed that, so the write waits for the backend's release`);
}
