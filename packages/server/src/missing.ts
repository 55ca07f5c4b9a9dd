/**
 * Between a migration and the backend's next release, its schema can have columns that Postgres has dropped or renamed.
 * A read lists every column, so it fails, and its transaction with it. The mutator is then run again without those columns.
 * Nothing is remembered beyond the one write, since the next migration may bring a column back.
 */
import { ColumnMissing, isUndefinedColumn } from "./failure.ts";
import type { Missing } from "./select.ts";
import type { Session } from "./session.ts";
import { quote, type Source } from "./statement.ts";

/** Throws the error of a read. If that is the write's first for a missing column, the run will be repeated. */
export function failRead(session: Session, error: unknown): never {
  if (isUndefinedColumn(error) && !session.lacksColumns) {
    session.lacksColumns = true;
    session.trouble ??= new ColumnMissing((error as Error).message);
  }
  throw error;
}

export async function findMissing(session: Session, sources: readonly Source[]): Promise<Missing> {
  const { rows } = await session.query(
    `SELECT relation, attname::text FROM unnest($1::text[]) AS relation
     JOIN pg_catalog.pg_attribute ON attrelid = to_regclass(relation) AND NOT attisdropped`,
    [sources.map((source) => source.relation)],
  );
  const present = new Set(rows.map((row) => `${row.relation}.${quote(row.attname as string)}`));
  const missingFrom = (source: Source) =>
    Object.keys(source.table.columns).filter((column) => !present.has(`${source.relation}.${source.bare(column)}`));
  return new Map(sources.map((source) => [source.name, missingFrom(source)]));
}
