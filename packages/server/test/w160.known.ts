import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

const define = (id: number) =>
  `CREATE OR REPLACE FUNCTION items() RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM item WHERE id = ${id}'`;
const ddl = `CREATE TABLE item (id int); INSERT INTO item VALUES (1); CREATE TABLE seen (n int); ${define(1)}`;

test("a function that is replaced in a repeated run shows its new rows of a table that it read before", async () => {
  const jobs = [define(1), `INSERT INTO item VALUES (2); ${define(2)}`];
  const { pool, post } = await startBackend(ddl, async (tx) => {
    await pool.query(jobs.shift() ?? "");
    await sql(tx, "INSERT INTO seen SELECT count(*) FROM items()");
  });
  expect(await post()).toBe("done");
  expect((await pool.query("TABLE seen")).rows, "the function showed no rows").toEqual([{ n: 1 }]);
});
