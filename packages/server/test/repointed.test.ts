import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

const counter = (name: string, table: string) =>
  `CREATE OR REPLACE FUNCTION ${name}() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN NEW.n = (SELECT count(*) FROM ${table}); RETURN NEW; END'`;
const trigger = (name: string) =>
  `CREATE OR REPLACE TRIGGER counts BEFORE INSERT ON seen FOR EACH ROW EXECUTE FUNCTION ${name}()`;
const view = (table: string) => `CREATE OR REPLACE VIEW items AS TABLE ${table}`;

test.for<[string, string, string, string]>([
  ["a view", view("item"), view("ready"), "SELECT count(*) FROM items"],
  ["a trigger", `${counter("a", "item")}; ${counter("b", "ready")}; ${trigger("a")}`, trigger("b"), "SELECT 0"],
  ["a trigger's function", `${counter("a", "item")}; ${trigger("a")}`, counter("a", "ready"), "SELECT 0"],
])(
  "a mutator finds its row though one migration fills a table and points %s at it",
  async ([, before, after, read]) => {
    const ddl = `CREATE TABLE item (id int); INSERT INTO item VALUES (1); CREATE TABLE ready (id int);
    CREATE TABLE seen (n int); ${before}`;
    let runs = 0;
    const { pool, post } = await startBackend(ddl, async (tx) => {
      if (runs++ === 0) await pool.query(`INSERT INTO ready TABLE item; ${after}`);
      await sql(tx, `INSERT INTO seen ${read}`);
    });
    expect(await post()).toBe("done");
    expect((await pool.query("TABLE seen")).rows, "the mutator missed the row").toEqual([{ n: 1 }]);
  },
);
