/** A restored sequence gives out the ids of lost rows again. */
import { execFileSync } from "node:child_process";
import { DatabaseSync } from "@photostructure/sqlite";
import { expect, test } from "vitest";
import { binary } from "../../testing/dev.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { startWorld } from "./world.ts";

test.for(["serial", "bigserial"])(
  "after a restore, no queued write reaches a new row by a lost row's %s id",
  async (type) => {
    const sql = `CREATE TABLE memo (id ${type} PRIMARY KEY, name text); CREATE TABLE tag (id serial PRIMARY KEY, name text);
    INSERT INTO tag VALUES (9, 'tag')`;
    const { rig, connect } = await startWorld(sql, ["memo", "tag"]);
    const db = new DatabaseSync(":memory:");
    const load = () => connect({ storage: sqliteStorage((text, params) => db.prepare(text).all(...params)) });
    const before = load();
    const kept = await before.insert("memo", { name: "kept" }).outcome;
    const lost = await before.insert("memo", { name: "lost" }).outcome;
    before.setOffline(true);
    before.delete("memo", { id: lost.id });
    before.update("memo", { id: kept.id, name: "kept, and changed" });
    before.update("tag", { id: 9, name: "of another table" });
    await rig.sql(`LOCK levada.ledger; UPDATE levada.ledger SET last = 1, rejected = '[]'; DELETE FROM memo WHERE id > 1;
    ALTER SEQUENCE memo_id_seq RESTART 2; INSERT INTO memo (name) VALUES ('second'), ('third')`);
    await connect().catchUp();
    before.status.subscribe(({ error }: any) => error?.code === "ledger_behind" && before.setOffline(true));
    before.setOffline(false);
    await expect.poll(() => before.status.current.connection).toBe("offline");
    // It has heard of the restore, but still has the old rows.
    before.upsert("memo", { id: lost.id, name: "lost, and put back" });
    before.update("memo", { id: before.insert("memo", { name: "new" }).id, name: "new, and changed" });
    await before.close();

    const [after, failed] = [load(), [] as string[]];
    after.onFailedWrite(({ status, code }: any) => failed.push(`${status} ${code}`));
    await after.catchUp();
    const names = "SELECT name FROM (TABLE memo UNION ALL TABLE tag) rows ORDER BY id";
    expect(await rig.saved(names)).toEqual([
      "kept, and changed",
      "second",
      "third",
      "new, and changed",
      "of another table",
    ]);
    expect(failed).toEqual(["rejected missing_id", "rejected missing_id"]);
    expect(await after.delete("memo", { id: lost.id }).outcome).toEqual({ status: "saved" });
  },
);

test.for([1, 2, -1])(
  "after a restore, only the rows of lost inserts are refused, with ids that step by %i",
  async (step) => {
    const sql = `CREATE TABLE memo (id serial PRIMARY KEY, name text); ALTER SEQUENCE memo_id_seq INCREMENT ${step} RESTART 10;
    INSERT INTO memo SELECT id, 'old' FROM generate_series(5, 15) id WHERE id NOT IN (10, 10 + ${step}, 10 + 2 * ${step})`;
    const { rig, connect } = await startWorld(sql, ["memo"]);
    const client = connect();
    await client.write((rows: any) => [1, 2, 3].forEach(() => rows.insert("memo", { name: "lost" }))).outcome;
    client.setOffline(true);
    const writes = Array.from({ length: 11 }, (_, i) => client.update("memo", { id: 5 + i, name: "changed" }));
    await rig.sql(
      "LOCK levada.ledger; UPDATE levada.ledger SET last = 0, rejected = '[]'; UPDATE memo SET name = 'new' WHERE name = 'lost'",
    );
    await connect().catchUp();
    client.setOffline(false);
    await Promise.all(writes.map(({ outcome }) => outcome));
    expect(await rig.saved("SELECT name || ' ' || count(*) FROM memo GROUP BY name ORDER BY name")).toEqual([
      "changed 8",
      "new 3",
    ]);
  },
);

test("after a restore, a lost row is known though its write alternated between tables 260 times", async () => {
  const sql =
    "CREATE TABLE memo (id serial PRIMARY KEY, name text); CREATE TABLE tag (id serial PRIMARY KEY, name text)";
  const { rig, connect } = await startWorld(sql, ["memo", "tag"]);
  const client = connect();
  await client.write((rows: any) => {
    for (let i = 0; i < 520; i++) rows.insert(i % 2 ? "tag" : "memo", { name: "lost" });
  }).outcome;
  client.setOffline(true);
  const removal = client.delete("memo", { id: 1 });
  await rig.sql(`LOCK levada.ledger; UPDATE levada.ledger SET last = 0, rejected = '[]';
    DELETE FROM memo; DELETE FROM tag; INSERT INTO memo VALUES (1, 'new')`);
  await connect().catchUp();
  client.setOffline(false);
  expect(await removal.outcome).toMatchObject({ status: "rejected", code: "missing_id" });
  expect(await rig.saved("SELECT name FROM memo")).toEqual(["new"]);
});

test("after a restore, no queued write refers to a new row by a lost row's id", async () => {
  const sql = `CREATE TABLE list (id serial PRIMARY KEY, name text);
    CREATE TABLE card (id int PRIMARY KEY, list_id int REFERENCES list, rank int);
    CREATE TABLE pin (list_id int REFERENCES list, place int, PRIMARY KEY (list_id, place));
    INSERT INTO card VALUES (2, NULL, 0)`;
  const { rig, connect } = await startWorld(sql, ["list", "card", "pin"]);
  const client = connect();
  const kept = await client.insert("list", { name: "kept" }).outcome;
  const lost = await client.insert("list", { name: "lost" }).outcome;
  client.setOffline(true);
  const writes = [
    client.insert("card", { id: 3, list_id: lost.id }),
    client.update("card", { id: 2, list_id: lost.id }),
    client.delete("pin", { list_id: lost.id, place: 1 }),
    client.insert("card", { id: 4, list_id: kept.id, rank: lost.id }),
    client.update("card", { id: 2, list_id: null, rank: lost.id }),
    client.insert("card", { id: 5, list_id: client.insert("list", { name: "new" }).id }),
  ];
  await rig.sql(`LOCK levada.ledger; UPDATE levada.ledger SET last = 1, rejected = '[]';
    UPDATE list SET name = 'another''s' WHERE id = 2; INSERT INTO pin VALUES (2, 1)`);
  await connect().catchUp();
  client.setOffline(false);
  const outcomes = await Promise.all(writes.map(({ outcome }) => outcome));
  expect(outcomes.map(({ status, code }) => code ?? status).join(" ")).toBe(
    "missing_id missing_id missing_id saved saved saved",
  );
  expect(await client.insert("card", { id: 6, list_id: lost.id }).outcome).toEqual({ status: "saved" });
  await client.catchUp();
  expect(await rig.saved("SELECT id FROM card WHERE list_id = 2 UNION ALL SELECT place FROM pin")).toEqual(["6", "1"]);
});

test("after a restore, a write may refer to a new row that was given a lost row's id for a temporary one", async () => {
  const sql = "CREATE TABLE memo (id serial PRIMARY KEY, parent_id int REFERENCES memo)";
  const { rig, connect } = await startWorld(sql, ["memo"]);
  const client = connect();
  await client.insert("memo", {}).outcome;
  client.setOffline(true);
  const child = client.insert("memo", { parent_id: client.insert("memo", {}).id });
  await rig.sql(`LOCK levada.ledger; UPDATE levada.ledger SET last = 0, rejected = '[]';
    DELETE FROM memo; ALTER SEQUENCE memo_id_seq RESTART`);
  await connect().catchUp();
  client.setOffline(false);
  expect(await child.outcome).toEqual({ status: "saved", id: 2 });
});

test("after a restore, no queued write reaches a new row by the id of a lost row that another had made", async () => {
  const table = "CREATE TABLE memo (id serial PRIMARY KEY, name text); INSERT INTO memo (name) VALUES ('kept')";
  const { rig, connect, q } = await startWorld(table, ["memo"]);
  const db = new DatabaseSync(":memory:");
  const load = () => connect({ storage: sqliteStorage((text, params) => db.prepare(text).all(...params)) });
  const first = load();
  await rig.sql("INSERT INTO memo (name) VALUES ('lost'), ('lost too')");
  await first.catchUp();
  await first.fetch(q.memo);
  first.setOffline(true);
  first.delete("memo", { id: 2 });
  first.update("memo", { id: 1, name: "kept, and changed" });
  await first.update("memo", { id: first.insert("memo", {}).id, name: "its own" }).queued;
  await first.close();

  const second = load();
  second.setOffline(true);
  await second.update("memo", { id: 2, name: "before storage was read, so with no basis" }).queued;
  await second.close();

  await rig.sql(`DROP TABLE memo; ${table}`);
  await rig.sql("INSERT INTO memo (name) VALUES ('new')");
  execFileSync(binary, ["resume", "--upstream", rig.upstream, "--config", `${rig.files}/levada.json`]);
  const [third, failed] = [load(), [] as string[]];
  third.onFailedWrite(({ code }: any) => failed.push(code));
  await third.catchUp();
  expect(await rig.saved("SELECT name FROM memo ORDER BY id")).toEqual(["kept, and changed", "new", "its own"]);
  expect(failed).toEqual(["missing_id", "missing_id"]);
});
