import pg from "pg";
import { expect, onTestFinished, test, vi } from "vitest";
import { sql } from "../src/index.ts";
import { startHandler } from "./handle.ts";

/** The first index holds an insert between its look for the key and its entries in the other indexes. */
const gated = `CREATE FUNCTION gate(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
    $$ BEGIN PERFORM pg_advisory_xact_lock_shared(7); RETURN n; END $$;
  CREATE TABLE tag (id int NOT NULL, n int);
  CREATE INDEX ON tag (gate(n));
  ALTER TABLE tag ADD PRIMARY KEY (id), ADD UNIQUE (n)`;

test("a slow mutator whose upsert loses a race for its row is saved", async () => {
  const { rig, mutate } = await startHandler(gated, ["tag"]);
  const rival = new pg.Client(rig.upstream);
  await rival.connect();
  onTestFinished(() => rival.end());
  await rival.query("SELECT pg_advisory_lock(7)");
  let runs = 0;
  const now = Date.now;
  const clock = vi.spyOn(Date, "now").mockImplementation(() => now() + runs * 12_000);
  onTestFinished(() => clock.mockRestore());
  const write = mutate(async (tx) => {
    runs++;
    await sql(tx, "SET LOCAL lock_timeout = 0");
    await tx.upsert("tag", { id: 1, n: 1 });
  });
  const waiting = "SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 7 AND NOT granted";
  await expect.poll(async () => (await rival.query(waiting)).rowCount).toBe(1);
  await rival.query("INSERT INTO tag VALUES (1, 1)");
  await rival.query("SELECT pg_advisory_unlock(7)");
  expect((await write).outcome, "a slow loser of a race was rejected").toBe("done");
});
