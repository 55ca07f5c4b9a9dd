/** A `bpchar` without a length keeps its trailing spaces, and is compared without them. */
import pg from "pg";
import { expect, onTestFinished, test } from "vitest";
import { startWorld } from "../../client/test/world.ts";
import { readAnswer } from "../src/answer.ts";
import { select } from "../src/select.ts";

const sql = String.raw`
  CREATE TABLE t (id int PRIMARY KEY, code bpchar, plain bpchar COLLATE "C", codes bpchar[], fixed char(3)[]);
  INSERT INTO t SELECT id, code, code, ARRAY[code], ARRAY[code]
    FROM unnest('{"a  ", a, "A ", "", " ", "a b", b}'::bpchar[] || E'a\t'::bpchar) WITH ORDINALITY AS x (code, id);`;

test("nodes, devices and mutators read and compare it as Postgres does", async () => {
  const { rig, schema, q, connect } = await startWorld(sql, ["t"]);
  const [client, pool] = [connect(), new pg.Pool({ connectionString: rig.upstream }).on("error", () => {})];
  onTestFinished(() => pool.end());
  const check = async (query: any, clauses: string) => {
    const { rows } = await pool.query(`SELECT id, code, plain, codes, fixed::text[] FROM t ${clauses}`);
    const { text, values } = select(schema, query.ast, { sub: 1 });
    const answer = Object.values((await pool.query(text, values)).rows[0])[0] as string;
    expect(readAnswer(schema, query.ast, JSON.parse(answer)), clauses).toEqual(rows);
    expect(await client.fetch(query), clauses).toEqual(rows);
  };
  for (const column of ["code", "plain"]) {
    for (const limit of [1, 3, 9])
      await check(q.t.orderBy(column).limit(limit), `ORDER BY ${column}, id LIMIT ${limit}`);
    for (const value of ["a", "a ", " "]) {
      for (const op of ["=", "!=", "<", ">="])
        await check(q.t.where(column, op, value), `WHERE ${column} ${op} '${value}' ORDER BY id`);
      await check(q.t.where(column, "in", [value, "b "]), `WHERE ${column} IN ('${value}', 'b ') ORDER BY id`);
    }
  }
  for (const column of ["codes", "fixed"])
    await check(q.t.where(column, "contains", ["a "]), `WHERE ${column} @> '{"a "}' ORDER BY id`);
});

test("a device follows a key whose spaces change, and a column that loses its length", async () => {
  const ddl = `CREATE TABLE t (code bpchar PRIMARY KEY, one char(3), many char(3)[]); INSERT INTO t VALUES ('k', 'a', '{b}')`;
  const { rig, q, connect } = await startWorld(ddl, ["t"]);
  const client = connect();
  const live = client.watch(q.t.where("code", "=", "k  "));
  live.subscribe(() => {});
  const shows = (row: object) => expect.poll(() => live.current.data, { timeout: 30_000 }).toEqual([row]);
  await shows({ code: "k", one: "a", many: ["b"] });
  await rig.sql("UPDATE t SET code = 'k '");
  await shows({ code: "k ", one: "a", many: ["b"] });
  await rig.sql("ALTER TABLE t ALTER one TYPE bpchar, ALTER many TYPE bpchar[]");
  await shows({ code: "k ", one: "a  ", many: ["b  "] });
});
