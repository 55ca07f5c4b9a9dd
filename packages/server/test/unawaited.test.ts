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

test("the app's own SQL is rejected for a dropped column that was not synced", async () => {
  const { pool, post, errors } = await startBackend(ddl, (tx) => sql(tx, "SELECT id FROM part").then(() => {}));
  await pool.query("ALTER TABLE part DROP id");
  expect([await post(), errors]).toMatchObject(["rejected", [{ code: "42703" }]]);
});
