/** A job that waits for no lock commits during run after run of one mutator. */
import { randomUUID } from "node:crypto";
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

const swap = `INSERT INTO next.price VALUES (1); ALTER SCHEMA live RENAME TO old; ALTER SCHEMA next RENAME TO live;
  ALTER SCHEMA old RENAME TO next; DELETE FROM next.price`;

test("a mutator sees the row although two schemas swap names, or swap and swap back, in several runs", async () => {
  let [runs, statement, back] = [0, "", false];
  const { pool, post } = await startBackend(
    `CREATE SCHEMA live CREATE TABLE price (n int) CREATE VIEW shown AS TABLE price; INSERT INTO live.price VALUES (1);
     CREATE SCHEMA next CREATE TABLE price (n int) CREATE VIEW shown AS TABLE price; CREATE TABLE seen (n int)`,
    async (tx) => {
      const due = ++runs <= 4;
      if (due) await pool.query(swap);
      await sql(tx, statement).finally(() => due && back && pool.query(swap));
    },
  );
  for (back of [false, true])
    for (const count of ["count(*)", "1 / count(*)"])
      for (const from of ["live.price", "live.shown"]) {
        [runs, statement] = [0, `INSERT INTO seen SELECT ${count} FROM ${from}`];
        const seen = [await post(randomUUID()), (await pool.query("DELETE FROM seen RETURNING n")).rows];
        expect.soft(seen, `${statement}, back: ${back}`).toEqual(["done", [{ n: 1 }]]);
      }
});

test("a job that repeats a GRANT does not starve a mutator whose role may not lock what it reads", async () => {
  const role = `backend_${randomUUID().slice(0, 8)}`;
  let [runs, job, statement] = [0, "", ""];
  const { pool, post } = await startBackend(
    `CREATE ROLE ${role}; CREATE TABLE own (n int); CREATE TABLE base (n int); CREATE TABLE part (n int, secret int);
     CREATE VIEW shown AS TABLE base; CREATE VIEW invoked WITH (security_invoker) AS SELECT n FROM part;
     CREATE VIEW over AS TABLE invoked; CREATE VIEW top AS TABLE over;
     GRANT SELECT ON own, shown, invoked, top TO ${role}; GRANT SELECT (n) ON part TO ${role};
     GRANT USAGE ON SCHEMA levada TO ${role}; GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA levada TO ${role}`,
    async (tx) => {
      runs++;
      await pool.query(`SET LOCAL ROLE NONE; SET LOCAL lock_timeout = 1; ${job}`).catch(() => {}); // a real job would wait
      await sql(tx, statement);
    },
  );
  pool.on("acquire", (client) => void client.query(`SET ROLE ${role}`));
  for (const [text, from] of [
    ["GRANT SELECT ON ALL TABLES IN SCHEMA public TO pg_monitor", "shown"],
    ["GRANT USAGE ON SCHEMA public TO pg_monitor", "shown"],
    ["GRANT USAGE ON SCHEMA public TO pg_monitor", "own"],
    ["GRANT SELECT (n) ON part TO pg_monitor", "part"],
    ["CREATE OR REPLACE VIEW invoked WITH (security_invoker) AS SELECT n FROM part", "invoked"],
    ["CREATE OR REPLACE VIEW top AS TABLE over", "top"],
  ] as const)
    for (const [count, outcome] of [
      ["count(n)", "done"],
      ["1 / count(n)", "rejected"],
    ]) {
      [runs, job, statement] = [0, text, `SELECT ${count} FROM ${from}`];
      expect.soft([await post(randomUUID()), runs <= 3], `${job}; ${statement}`).toEqual([outcome, true]);
    }
});

test("a migration between a repeated run's snapshot and its late lock is noticed", async () => {
  const role = `backend_${randomUUID().slice(0, 8)}`;
  let [runs, due, statement] = [0, "", ""];
  const asOwner = (text: string) => pool.query(`SET LOCAL ROLE NONE; ${text}`);
  const { pool, post } = await startBackend(
    `CREATE ROLE ${role}; CREATE TABLE seen (n int); GRANT ALL ON seen TO ${role};
     GRANT USAGE ON SCHEMA levada TO ${role}; GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA levada TO ${role}`,
    async (tx) => {
      if (++runs === 1) await asOwner("GRANT SELECT ON stock TO pg_monitor");
      await sql(tx, runs === 1 ? "SELECT count(*) FROM stock" : statement);
    },
  );
  pool.on("acquire", (client) => {
    const query = Object.getPrototypeOf(client).query.bind(client);
    void query(`SET ROLE ${role}`);
    client.query = (async (...args: unknown[]) => {
      if (runs === 1 && JSON.stringify(args[0]).includes("AS shape")) await asOwner(due);
      return query(...args);
    }) as never;
  });
  for (const [migration, column] of [
    ["TRUNCATE stock; INSERT INTO stock VALUES (1)", "n"],
    ["UPDATE stock SET next = n; ALTER TABLE stock DROP n; ALTER TABLE stock RENAME next TO n", "n"],
    [`ALTER TABLE stock ADD added int; UPDATE stock SET added = 1; GRANT SELECT (added) ON stock TO ${role}`, "added"],
  ] as const)
    for (const count of [`count(${column})`, `1 / count(${column})`]) {
      await asOwner(`DROP TABLE IF EXISTS stock; CREATE TABLE stock AS SELECT 1 AS n, null::int AS next;
        GRANT SELECT (n, next) ON stock TO ${role}`);
      [runs, due, statement] = [0, migration, `INSERT INTO seen SELECT ${count} FROM stock`];
      const seen = [await post(randomUUID()), runs, (await pool.query("DELETE FROM seen RETURNING n")).rows];
      expect.soft(seen, `${due}; ${statement}`).toEqual(["done", 3, [{ n: 1 }]]);
    }
});

test("a repeated mutator that reads only a partition leaves its parent to a job", async () => {
  const held: unknown[] = [];
  const { pool, post } = await startBackend(
    "CREATE TABLE price (n int) PARTITION BY LIST (n); CREATE TABLE leaf PARTITION OF price FOR VALUES IN (1)",
    async (tx) => {
      held.push(
        await sql(
          tx,
          `SELECT relname FROM pg_locks JOIN pg_class ON oid = relation
        WHERE pid = pg_backend_pid() AND relname IN ('price', 'leaf')`,
        ),
      );
      if (held.length === 1) await pool.query("TRUNCATE leaf");
      await sql(tx, "TABLE leaf");
    },
  );
  expect([await post(), held]).toEqual(["done", [[], [{ relname: "leaf" }]]]);
});

test("a repeated mutator does not deadlock with a job that truncates a partitioned table", async () => {
  const role = `backend_${randomUUID().slice(0, 8)}`;
  let [runs, from, job] = [0, "", Promise.resolve("not run")];
  const asOwner = (text: string) => pool.query(`SET LOCAL ROLE NONE; ${text}`);
  const { pool, post } = await startBackend(
    `CREATE ROLE ${role}; CREATE TABLE price (n int) PARTITION BY LIST (n); CREATE VIEW shown AS TABLE price;
     CREATE TABLE middle PARTITION OF price DEFAULT PARTITION BY LIST (n); CREATE TABLE leaf PARTITION OF middle DEFAULT;
     GRANT USAGE ON SCHEMA levada TO ${role}; GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA levada TO ${role}`,
    async (tx) => {
      if (++runs === 1) await asOwner("TRUNCATE price");
      if (runs === 2) {
        job = asOwner("TRUNCATE price").then(() => "done", String);
        await expect.poll(async () => (await pool.query("SELECT FROM pg_locks WHERE NOT granted")).rowCount).toBe(1);
      }
      await sql(tx, `TABLE ${from}`);
    },
  );
  pool.on("acquire", (client) => void client.query(`SET ROLE ${role}`));
  for (const readable of ["price, middle, leaf", "price", "shown", "leaf"]) {
    [runs, from] = [0, readable.split(",")[0]!];
    await asOwner(`REVOKE ALL ON price, middle, leaf, shown FROM ${role}; GRANT SELECT ON ${readable} TO ${role}`);
    expect.soft([await post(randomUUID()), await job, runs], readable).toEqual(["done", "done", 2]);
  }
});

test("a mutator that an emptied partition has failed leaves its parent to a job", async () => {
  const held: unknown[] = [];
  const { pool, post } = await startBackend(
    `CREATE TABLE price (n int) PARTITION BY LIST (n); CREATE TABLE leaf PARTITION OF price FOR VALUES IN (1);
     INSERT INTO leaf VALUES (1)`,
    async (tx) => {
      held.push(await sql(tx, "SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = 'price'::regclass"));
      if (held.length === 1) await pool.query("TRUNCATE leaf; INSERT INTO leaf VALUES (1)");
      await sql(tx, "SELECT 1 / count(*) FROM leaf");
    },
  );
  expect(await post()).toBe("done");
  expect(held, "it locked a parent that it had not used").toEqual([[], []]);
});

test("a mutator that an emptied partition has failed does not deadlock with a job that truncates the parent", async () => {
  let [runs, job] = [0, Promise.resolve("not run")];
  const refill = "TRUNCATE price; INSERT INTO price VALUES (1)";
  const { pool, post } = await startBackend(
    `CREATE TABLE price (n int) PARTITION BY LIST (n); CREATE TABLE leaf PARTITION OF price DEFAULT; ${refill}`,
    async (tx) => {
      if (++runs === 1) await pool.query(refill);
      if (runs === 2) {
        job = pool.query(refill).then(() => "done", String);
        await expect.poll(async () => (await pool.query("SELECT FROM pg_locks WHERE NOT granted")).rowCount).toBe(1);
      }
      await sql(tx, "SELECT 1 / count(*) FROM price");
    },
  );
  expect([await post(), await job, runs]).toEqual(["done", "done", 3]);
});
