import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

test("a write whose mutator leaves a callback behind is saved whole or not at all", async () => {
  const events = new EventTarget();
  const { pool, post } = await startBackend("CREATE TABLE half (n int)", async (tx) => {
    await sql(tx, "INSERT INTO half VALUES (1)");
    events.addEventListener("later", () => {
      try {
        void sql(tx, "INSERT INTO half VALUES (2)");
      } catch {}
    });
  });
  const outcome = await post();
  events.dispatchEvent(new Event("later"));
  const { rowCount } = await pool.query("SELECT FROM half");
  expect(rowCount, "half of the write was reported saved").toBe(outcome === "done" ? 2 : 0);
});

test("and so is the first write whose helper leaves tx unused for long", async () => {
  let helper!: Promise<unknown>;
  const { pool, post } = await startBackend("CREATE TABLE half (n int)", async (tx) => {
    await sql(tx, "INSERT INTO half VALUES (1)");
    helper = new Promise((done) => setTimeout(done, 5000))
      .then(() => sql(tx, "INSERT INTO half VALUES (2)"))
      .catch(() => {});
  });
  const outcome = await post();
  await helper;
  const { rowCount } = await pool.query("SELECT FROM half");
  expect(rowCount, "half of the write was reported saved").toBe(outcome === "done" ? 2 : 0);
});
