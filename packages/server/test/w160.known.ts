import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

const define = (name: string, table: string) =>
  `CREATE OR REPLACE FUNCTION ${name}() RETURNS SETOF int LANGUAGE sql AS 'TABLE ${table}'`;
const ddl = `CREATE TABLE item (id int); INSERT INTO item VALUES (1); CREATE TABLE ready (id int); CREATE TABLE seen (n int);
  ${["items", "a", "b"].map((name) => define(name, "item")).join(";")}`;

test.for([["items"], ["a", "b"]])(
  "a function shows its rows in the run after those that replaced %s",
  async (before) => {
    const jobs = [
      ...before.map((name) => define(name, "item")),
      `INSERT INTO ready TABLE item; ${define("items", "ready")}`,
    ];
    const { pool, post } = await startBackend(ddl, async (tx) => {
      await pool.query(jobs.shift() ?? "");
      await sql(tx, "INSERT INTO seen SELECT count(*) FROM items()");
    });
    expect(await post()).toBe("done");
    expect((await pool.query("TABLE seen")).rows, "the function showed no rows").toEqual([{ n: 1 }]);
  },
);
