/** An old tab's generated schema knows nothing of later migrations, so a pending row follows what the node says of its table. */
import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test("an app that is older than a default or a trigger neither shows nor saves the outdated value", async () => {
  const fill = "FOR EACH ROW EXECUTE FUNCTION fill()";
  /** By table: the column's type, the migration, and what a pending row then shows. Postgres always stores "new". */
  const cases: Record<string, [type: string, migration: string, shown: string | undefined]> = {
    changed: ["text NOT NULL DEFAULT 'old'", "ALTER TABLE changed ALTER state SET DEFAULT 'new'", "new"],
    added: ["varchar(9)", "ALTER TABLE added ALTER state SET DEFAULT 'new'", "new"],
    typed: ["word", "ALTER DOMAIN word SET DEFAULT 'new'", "new"],
    computed: ["text DEFAULT 'old'", "ALTER TABLE computed ALTER state SET DEFAULT lower('NEW')", undefined],
    filled: ["text", `CREATE TRIGGER fill BEFORE INSERT ON filled ${fill}`, undefined],
  };
  const tables = Object.keys(cases);
  const sql = `CREATE DOMAIN word AS text DEFAULT 'old';
    CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.state := 'new'; RETURN NEW; END $$;
    ${tables.map((table) => `CREATE TABLE ${table} (id int PRIMARY KEY, state ${cases[table]![0]});`).join("")}`;
  const { rig, q, connect } = await startWorld(sql, tables);
  const client = connect();
  for (const [table, [, migration, shown]] of Object.entries(cases)) {
    await client.fetch(q[table]);
    await rig.sql(migration);
    await client.catchUp();
    client.insert(table, { id: 1 });
    const row = client.watch(q[table].one()).current.data;
    await client.update(table, row).outcome;
    expect.soft([row.state, ...(await rig.saved(`SELECT state FROM ${table}`))], table).toEqual([shown, "new"]);
    expect.soft(client.status.current.outdated?.code, table).toBe(shown ? undefined : "old_schema");
  }
});

test("a constant default that JavaScript cannot hold exactly is left to Postgres", async () => {
  const sql = `CREATE TABLE doc (id int PRIMARY KEY, nothing jsonb DEFAULT 'null', price jsonb DEFAULT '[19.90]',
    long jsonb DEFAULT '9007199254740993')`;
  const { rig, q, connect } = await startWorld(sql, ["doc"]);
  const client = connect();
  client.insert("doc", { id: 1 });
  await client.update("doc", client.watch(q.doc.one()).current.data).outcome;
  expect(await rig.saved("SELECT concat_ws(' ', nothing, price, long) FROM doc")).toEqual([
    "null [19.90] 9007199254740993",
  ]);
});

test("a generated column is undefined while a change of one of its sources is pending", async () => {
  const sql = `CREATE TABLE line (id int PRIMARY KEY, note text, price int, total int GENERATED ALWAYS AS (2 * price) STORED);
    INSERT INTO line VALUES (1, '', 5)`;
  const { q, connect } = await startWorld(sql, ["line"]);
  const client = connect();
  await client.fetch(q.line);
  const read = () => client.watch(q.line).current.data[0];
  client.update("line", { ...read(), note: "edited" });
  expect(read().total).toBe(10);
  const write = client.update("line", { ...read(), price: 6 });
  expect(read()).toStrictEqual({ id: 1, note: "edited", price: 6 });
  await write.outcome;
  expect(read().total).toBe(12);
});

test("a time with no offset is undefined while its write is pending", async () => {
  const { q, connect } = await startWorld("CREATE TABLE event (id int PRIMARY KEY, at timestamptz)", ["event"]);
  const client = connect();
  const read = () => client.watch(q.event).current.data;
  client.insert("event", { id: 1, at: "2026-02-01T09:00" });
  expect(read()).toStrictEqual([{ id: 1 }]);
  client.update("event", { id: 1, at: "2026-02-01T09:00:00Z" });
  client.update("event", { id: 1, at: "2026-02-02" });
  expect(read()).toStrictEqual([{ id: 1 }]);
});

test("a value that the app spells out is saved, though a pending row shows it as its default", async () => {
  const sql =
    "CREATE TABLE pref (id int PRIMARY KEY, loud bool NOT NULL DEFAULT false); INSERT INTO pref VALUES (1, true)";
  const { rig, connect } = await startWorld(sql, ["pref"]);
  const client = connect();
  client.insert("pref", { id: 1 }); // it is rejected, since the row is there
  await client.update("pref", { id: 1, loud: false }).outcome;
  expect(await rig.saved("SELECT loud::text FROM pref")).toEqual(["false"]);
});
