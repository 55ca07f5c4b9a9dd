/**
 * Finds the connections on which a PL/pgSQL variable may have the `%TYPE` that its column had before a migration. A session
 * copies that type once, and only a new connection has the present one. internal/write/stale.go does the same for a node.
 */
import type { Pool, Session } from "./session.ts";

/** `types` names the present versions of the columns of each table from which a function takes a `%TYPE`, or is null. */
const question = `
  WITH named AS (
    SELECT DISTINCT btrim(part[1], '"') AS name FROM pg_catalog.pg_proc, regexp_matches(prosrc, $1::text, 'gi') part
    WHERE oid >= 16384 AND prosrc ~* $2::text)
  SELECT sum(hashtextextended(concat_ws(' ', attrelid, attnum, xmin), 0))::text AS types,
    extract(epoch FROM clock_timestamp())::text AS now,
    (SELECT extract(epoch FROM backend_start)::text FROM pg_catalog.pg_stat_activity WHERE pid = pg_backend_pid()) AS began
  FROM pg_catalog.pg_attribute WHERE attnum > 0 AND attrelid = ANY (ARRAY(
    SELECT oid FROM pg_catalog.pg_class WHERE relpersistence <> 't'
      AND relname = ANY (ARRAY(SELECT name FROM named UNION SELECT lower(name) FROM named)::name[])))`;

const identifier = String.raw`("[^"]+"|(?:[\w$]|[^[:ascii:]])+)`;
const type = String.raw`%\s*type`;
const patterns = [String.raw`${identifier}\s*\.\s*${identifier}\s*${type}`, type];

/** The write must run on another connection, and this one be closed. */
export class StaleConnection extends Error {}

/** For each pool, when its present types were first seen, and the starts of the sessions that have been given up since. */
const seenBy = new WeakMap<Pool, { readonly types: unknown; readonly since: number; readonly closed: Set<unknown> }>();

/** Throws for a connection that may be older than the types, but only once: a pooler may keep its session open. */
export async function expectFresh(pool: Pool, session: Session): Promise<void> {
  const answer = await session.forApp(question, patterns).catch(() => undefined); // the role may lack a privilege
  if (session.trouble) throw session.trouble;
  const { types, now, began } = answer?.rows[0] ?? {};
  if (!types || !began) return;
  if (seenBy.get(pool)?.types !== types) seenBy.set(pool, { types, since: Number(now), closed: new Set() });
  const { since, closed } = seenBy.get(pool)!;
  if (Number(began) > since || closed.has(began)) return;
  closed.add(began);
  throw new StaleConnection();
}
