// A scene's history. Triggers write it, or else a slot of the check's own keeps the WAL, which Postgres decodes once the run is over.
const INTEGERS = [20, 21, 23];

/** The commits, each with its changes of the scene's tables. */
export async function historyOf(db, tables) {
  await db.query("analyze oracle.commit, oracle.change");
  const { rows } = await db.query(
    `select lsn::float8, coalesce(changes, '[]') changes from oracle.commit left join
    (select xid, jsonb_agg(jsonb_build_array(tbl, old, new) order by ord) changes from oracle.change where tbl = any($1) group by xid) h using (xid) order by seq`,
    [tables],
  );
  return rows;
}

/** From now on, the changes of these tables are kept. They must be empty, and their key must be `id`. */
export async function keepWal(c, tables) {
  await c.sql(`create publication oracle for table ${tables}`);
  await c.sql("select pg_create_logical_replication_slot('oracle', 'pgoutput')");
}

/** Reads the fields of one message of pgoutput. */
function reader(bytes) {
  let at = 0;
  const take = (n) => bytes.subarray(at, (at += n)),
    int = (n) => take(n).readUIntBE(0, n),
    letter = () => `${take(1)}`;
  const name = () => `${take(bytes.indexOf(0, at) + 1 - at)}`.slice(0, -1);
  const list = (read) => Array.from({ length: int(2) }, read);
  return { take, int, letter, name, list, tuple: () => list(() => (letter() === "t" ? `${take(int(4))}` : null)) };
}

/** The commits, as `historyOf` has them. Each is `exact`: a version has it if it is past its `lsn`. */
export async function walHistory(db) {
  const { rows } = await db.query(
    "select data from pg_logical_slot_peek_binary_changes('oracle', null, null, 'proto_version', '1', 'publication_names', 'oracle')",
  );
  const commits = [{ lsn: 0, exact: true, changes: [] }],
    relations = new Map(),
    stored = new Map();
  for (const { data } of rows) {
    const { take, int, letter, name, list, tuple } = reader(data),
      kind = letter();
    if (kind === "B") commits.push({ lsn: Number(take(8).readBigUInt64BE()), exact: true, changes: [] });
    if (kind === "R")
      relations.set(int(4), {
        schema: name(),
        table: name(),
        identity: letter(),
        columns: list(() => ({ flags: int(1), name: name(), type: int(4), modifier: int(4) })),
      });
    if (!"IUD".includes(kind)) continue;
    const { table, columns } = relations.get(int(4));
    if (letter() !== "N" && kind === "U") (tuple(), letter());
    const texts = tuple(),
      row = Object.fromEntries(
        columns.map(({ name, type }, i) => [
          name,
          texts[i] !== null && INTEGERS.includes(type) ? Number(texts[i]) : texts[i],
        ]),
      );
    row._ = `(${texts.map((text) => (text === null ? "" : `"${text.replace(/["\\]/g, "\\$&")}"`))})`;
    const key = `${table} ${row.id}`,
      next = kind === "D" ? null : row;
    commits.at(-1).changes.push([table, stored.get(key) ?? null, next]);
    stored.set(key, next);
  }
  return commits;
}
