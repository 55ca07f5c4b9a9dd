/** Limits that a mutator shares with any transaction. Each case runs with Levada and without, and ends no worse with. */
import { randomUUID } from "node:crypto";
import { expect, onTestFinished, test, vi } from "vitest";
import pg from "pg";
import { sql } from "../src/index.ts";
import { poolOf } from "../src/orm.ts";
import { startBackend } from "./backend.ts";
import { gated } from "./gated.ts";
import { startHandler } from "./handle.ts";

type Send = (text: string) => Promise<Record<string, unknown>[]>;

const role = `app_${randomUUID().slice(0, 8)}`;
const define = (query: string) => `CREATE OR REPLACE FUNCTION app.items() RETURNS SETOF int LANGUAGE sql AS '${query}'`;
const tables = ["item", "ready", "log"].map((name) => `CREATE TABLE app.${name} (id int);`).join("");
const setup = `DROP SCHEMA IF EXISTS app CASCADE; CREATE SCHEMA app; ${tables} INSERT INTO app.item VALUES (1);
  CREATE VIEW app.shown AS TABLE app.item; ${define("TABLE app.item")};
  CREATE FUNCTION app.if_ready() RETURNS trigger LANGUAGE plpgsql AS
    $$ BEGIN RETURN CASE WHEN EXISTS (SELECT FROM app.ready WHERE id = TG_ARGV[0]::int) THEN NEW END; END $$;
  ALTER TABLE app.item ENABLE ROW LEVEL SECURITY; CREATE POLICY earlier ON app.item USING (true);
  GRANT ALL ON SCHEMA app TO ${role}; GRANT ALL ON ALL TABLES IN SCHEMA app TO ${role}`;

/** Each points something at a migration's new rows, and has a statement that gives one row before and after that. */
const pointers: Record<string, [point: (rows: string, n: number) => string, statement: string]> = {
  function: [define, "SELECT app.items()"],
  view: [(rows) => `CREATE OR REPLACE VIEW app.shown AS ${rows}`, "TABLE app.shown"],
  trigger: [
    (_, n) => `CREATE TRIGGER t${n} BEFORE INSERT ON app.log FOR EACH ROW EXECUTE FUNCTION app.if_ready(${n})`,
    "INSERT INTO app.log VALUES (1) RETURNING id",
  ],
  policy: [
    (rows, n) => `CREATE POLICY p${n} ON app.item AS RESTRICTIVE USING (EXISTS (${rows}))`,
    `SET LOCAL ROLE ${role}; TABLE app.item`,
  ],
};

/** What hides a migration from the handler: more `migrations` than it has repeats, or statements around the one above. */
const circumstances: Record<string, { migrations?: number; before?: string; after?: string }> = {
  "in every run": { migrations: Infinity },
  "in a savepoint that is rolled back": { before: "SAVEPOINT s", after: "ROLLBACK TO s" },
  "in such a savepoint of every run": { migrations: Infinity, before: "SAVEPOINT s", after: "ROLLBACK TO s" },
  "before an error in every run": { migrations: Infinity, after: "SELECT 1 / 0" },
  "with track_counts off": { before: "SET LOCAL track_counts = off" },
};

test("a transaction misses the rows that a migration adds meanwhile, and a mutator fares no worse", async () => {
  let work!: (send: Send) => Promise<void>;
  const { pool, post } = await startBackend(`CREATE ROLE ${role}`, async (tx) => {
    const db = await poolOf(tx).connect();
    await db.query("BEGIN");
    await work(async (text) => [await db.query(text)].flat().at(-1)!.rows);
    await db.query("COMMIT");
  });
  const plain = await pool.connect();
  onTestFinished(() => plain.release());
  async function withoutLevada() {
    await plain.query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT");
    return work(async (text) => [await plain.query(text)].flat().at(-1)!.rows)
      .then(
        () => "done",
        () => "rejected",
      )
      .finally(() => plain.query("COMMIT"));
  }
  for (const [pointer, [point, statement]] of Object.entries(pointers)) {
    /** A run that is repeated may hold the migration off. */
    const migrate = (n: number) =>
      pool
        .query(
          `SET LOCAL lock_timeout = ${n === 1 ? 0 : 1}; INSERT INTO app.ready VALUES (${n}); ${point(`SELECT id FROM app.ready WHERE id = ${n}`, n)}`,
        )
        .catch((error) => expect(error.code).toBe("55P03"));
    for (const [when, { migrations = 1, before = "", after = "" }] of Object.entries(circumstances)) {
      async function effect(run: () => Promise<unknown>) {
        let [runs, seen] = [0, -1];
        work = async (send) => {
          if (++runs <= migrations) await migrate(runs);
          seen = (await send(`${before}; ${statement}`)).length;
          await send(after);
        };
        await pool.query(setup);
        return { outcome: await run(), seen };
      }
      const theirs = await effect(withoutLevada);
      expect(theirs.seen, `${pointer} ${when}, without Levada`).toBe(0);
      expect([theirs, { ...theirs, seen: 1 }], `${pointer} ${when}`).toContainEqual(
        await effect(() => post(randomUUID())),
      );
    }
  }
});

test("an upsert that loses a race fails on a second unique index, if there is no time to run it again", async () => {
  const { rig, mutate } = await startHandler(`${gated}, ADD UNIQUE (n)`, ["tag"]);
  const [rival, plain] = [new pg.Client(rig.upstream), new pg.Client(rig.upstream)];
  for (const connection of [rival, plain]) {
    await connection.connect();
    onTestFinished(() => connection.end());
  }
  async function lose<T>(id: number, upsert: () => Promise<T>) {
    await rival.query("SELECT pg_advisory_lock(7)");
    const result = upsert();
    const waiting = "SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = 7 AND NOT granted";
    await expect.poll(async () => (await rival.query(waiting)).rowCount).toBe(1);
    await rival.query(`INSERT INTO tag VALUES (${id}, ${id})`);
    await rival.query("SELECT pg_advisory_unlock(7)");
    return result;
  }
  const upsert = "INSERT INTO tag VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET n = excluded.n";
  expect(await lose(1, () => plain.query(upsert).catch((error) => error.constraint))).toBe("tag_n_key");

  let runs = 0;
  const now = Date.now;
  const clock = vi.spyOn(Date, "now").mockImplementation(() => now() + runs * 12_000);
  onTestFinished(() => clock.mockRestore());
  async function slow(tx: any) {
    runs++;
    await sql(tx, "SET LOCAL lock_timeout = 0");
    await tx.upsert("tag", { id: 2, n: 2 });
  }
  expect((await lose(2, () => mutate(slow))).outcome).toBe("rejected");
});
