import pg from "pg";
import { expect, onTestFinished, test, vi } from "vitest";
import { sql } from "../src/index.ts";
import { gated } from "./gated.ts";
import { startHandler } from "./handle.ts";

test.for(["UNIQUE (n)", "EXCLUDE (n WITH =)"])(
  "an upsert that loses a race for its row on %s is saved",
  async (rule) => {
    const { rig, mutate } = await startHandler(`${gated}; ALTER TABLE tag ADD ${rule}`, ["tag"]);
    const rival = new pg.Client(rig.upstream);
    await rival.connect();
    onTestFinished(() => rival.end());
    await rival.query("SELECT pg_advisory_lock(7)");
    const write = mutate(async (tx) => {
      await sql(tx, "SET LOCAL lock_timeout = 0");
      await tx.upsert("tag", { id: 1, n: 1 });
    });
    const waiting = "SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 7 AND NOT granted";
    await expect.poll(async () => (await rival.query(waiting)).rowCount).toBe(1);
    await rival.query("INSERT INTO tag VALUES (1, 1)");
    await rival.query("SELECT pg_advisory_unlock(7)");
    expect((await write).outcome).toBe("done");

    let runs = 0;
    expect((await mutate((tx) => (runs++, tx.upsert("tag", { id: 2, n: 1 })))).outcome).toBe("rejected");
    expect(runs).toBe(3);
  },
);

const besideTrigger = `CREATE TABLE tag (id int PRIMARY KEY); CREATE TABLE tried (id int);
  CREATE FUNCTION vet() RETURNS trigger LANGUAGE plpgsql AS
    $$ BEGIN INSERT INTO tried VALUES (new.id); RETURN CASE WHEN new.id > 0 THEN new END; END $$;
  CREATE TRIGGER vet BEFORE INSERT ON tag FOR EACH ROW EXECUTE FUNCTION vet()`;

test.for([1, 2, Infinity])(
  "an upsert of a key is saved if a rival has that row for %d of its inserts",
  async (races) => {
    const { rig, mutate, pool } = await startHandler(besideTrigger, ["tag"]);
    pool.on("connect", (connection: any) => {
      const query = connection.query.bind(connection);
      connection.query = async (text: unknown, ...rest: unknown[]) => {
        if (!/^INSERT INTO public."tag"/.test(String(text)) || races-- <= 0) return query(text, ...rest);
        await rig.sql("SET LOCAL session_replication_role = replica; INSERT INTO tag VALUES (1)");
        return query(text, ...rest).finally(() => rig.sql("DELETE FROM tag"));
      };
    });
    const rivalGivesUp = races < 3;
    expect((await mutate((tx) => tx.upsert("tag", { id: 1 }))).outcome).toBe("done");
    expect(await rig.saved("SELECT id FROM tag")).toEqual(rivalGivesUp ? ["1"] : []);
    expect(await rig.saved("SELECT id FROM tried")).toEqual(["1"]);
  },
);

test("an upsert of a key is rejected if a trigger skips it, and runs that trigger once if not", async () => {
  const { rig, mutate } = await startHandler(besideTrigger, ["tag"]);
  const upsert = async (id: number) => (await mutate((tx) => tx.upsert("tag", { id }))).outcome;
  expect([await upsert(-1), await upsert(1), await upsert(1)]).toEqual(["rejected", "done", "done"]);
  expect(await rig.saved("SELECT id FROM tried")).toEqual(["1"]);
});

test("an upsert is tried again while its table has no key, but the app's own wrong SQL is rejected", async () => {
  const { rig, mutate } = await startHandler("CREATE TABLE doc (id int PRIMARY KEY, n int)", ["doc"]);
  const upsert = async () => (await mutate((tx) => tx.upsert("doc", { id: 1, n: 1 }))).outcome;
  await rig.sql("ALTER TABLE doc DROP CONSTRAINT doc_pkey");
  expect(await upsert()).toBe(500);
  await rig.sql("ALTER TABLE doc ADD PRIMARY KEY (id)");
  await expect.poll(upsert).toBe("done");
  const wrong = "INSERT INTO doc VALUES (2, 2) ON CONFLICT (n) DO NOTHING";
  await expect.poll(async () => (await mutate((tx) => sql(tx, wrong))).outcome).toBe("rejected");
});

test("a slow mutator whose upsert breaks a constraint is rejected before the node stops waiting", async () => {
  const ddl = "CREATE TABLE tag (id int PRIMARY KEY, n int UNIQUE); INSERT INTO tag VALUES (1, 1)";
  const { mutate } = await startHandler(ddl, ["tag"]);
  let runs = 0;
  const now = Date.now;
  const clock = vi.spyOn(Date, "now").mockImplementation(() => now() + runs * 12_000);
  onTestFinished(() => clock.mockRestore());
  expect((await mutate((tx) => (runs++, tx.upsert("tag", { id: 2, n: 1 })))).outcome).toBe("rejected");
  expect(runs).toBe(1);
});
