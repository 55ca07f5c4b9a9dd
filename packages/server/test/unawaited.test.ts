/** The commit waits for the mutator and the calls already made. lab/plain shows the same of a backend with no Levada. */
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

const ddl = "CREATE TABLE part (id int)";

test("work that a mutator did not await is no part of its write, and the app hears of it", async () => {
  let resume!: () => void;
  const resumed = new Promise<void>((resolve) => (resume = resolve));
  const { pool, post, errors } = await startBackend(ddl, (tx) => {
    void sql(tx, "INSERT INTO part VALUES (1)").then(() => sql(tx, "INSERT INTO part VALUES (2)"));
    void resumed.then(() => sql(tx, "INSERT INTO part VALUES (3)"));
    void resumed.then(() => Promise.reject(new Error("statistics are down")));
  });
  expect([await post(), errors]).toEqual(["done", []]);
  resume();
  await expect.poll(() => errors.length).toBe(2);
  expect(errors.map(String).sort()).toEqual([
    "Error: statistics are down",
    expect.stringContaining("await is missing"),
  ]);
  expect((await pool.query("TABLE part")).rows).toEqual([{ id: 1 }, { id: 2 }]);
});

test("a library's background work does not hold the commit", async () => {
  const track = () => void (async () => await new Promise(() => {}))();
  const { post, errors } = await startBackend(ddl, track, { timeoutMs: 6_000_000 });
  expect([await post(), errors]).toEqual(["done", []]);
});

test.each([
  ["ALTER TABLE part DROP id", "42703"],
  ["ALTER TABLE part RENAME id TO number", "42703"],
  ["DROP TABLE part", "42P01"],
  ["ALTER TABLE part RENAME TO piece", "42P01"],
  ["DROP FUNCTION one", "42883"],
])("the app's own SQL is rejected after %s, since that was not synced", async (migration, code) => {
  const all = `${ddl}; CREATE FUNCTION one() RETURNS int LANGUAGE sql RETURN 1`;
  const { pool, post, errors } = await startBackend(all, (tx) => sql(tx, "SELECT id, one() FROM part").then(() => {}));
  await pool.query(migration);
  expect([await post(), errors]).toMatchObject(["rejected", [{ code }]]);
});
