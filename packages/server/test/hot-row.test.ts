import { expect, onTestFinished, test, vi } from "vitest";
import { sql } from "../src/index.ts";
import { LockBudget } from "../src/tables.ts";
import { startBackend } from "./backend.ts";

test("a slow mutator is saved although others keep changing its row", async () => {
  const bump = "UPDATE hot SET n = n + 1";
  const { pool, post } = await startBackend("CREATE TABLE hot AS SELECT 0 AS n", async (tx) => {
    await sql(tx, "SELECT pg_sleep(0.1)");
    await sql(tx, bump);
  });
  let outcome: string | number | undefined;
  const others = async () => {
    while (outcome === undefined) await pool.query(bump);
  };
  const node = async () => {
    let answer = await post();
    for (let tries = 1; tries < 20 && typeof answer === "number"; tries++) answer = await post();
    outcome = answer;
  };
  await Promise.all([others(), node()]);
  expect(outcome, "it lost every conflict").toBe("done");
});

test("and it loses none of their changes", async () => {
  const { pool, post } = await startBackend("CREATE TABLE hot AS SELECT 0 AS n", async (tx) => {
    const [row] = await sql<{ n: number }>(tx, "SELECT n FROM hot");
    await sql(tx, "SELECT pg_sleep(0.1)");
    await sql(tx, "UPDATE hot SET n = $1", [row!.n + 1]);
  });
  let outcome: string | number | undefined;
  let bumps = 0;
  const others = async () => {
    for (; outcome !== "done"; bumps++) await pool.query("UPDATE hot SET n = n + 1");
  };
  const node = async () => {
    while (outcome !== "done") outcome = await post();
  };
  await Promise.all([others(), node()]);
  expect((await pool.query("SELECT n FROM hot")).rows).toEqual([{ n: bumps + 1 }]);
});

/** Gives the tables that each run of a mutator has had locked. Another changes its row in each run that lets it. */
async function locksOfRuns(statements: string, outcome = "done", ddl = "") {
  const runs: string[] = [];
  const { pool, post } = await startBackend(
    `CREATE TABLE hot (id int PRIMARY KEY, n int); INSERT INTO hot VALUES (1, 0);
     CREATE TABLE maker (id int PRIMARY KEY); INSERT INTO maker VALUES (1); CREATE TABLE log (maker int REFERENCES maker);
     CREATE FUNCTION lock_hot() RETURNS int LANGUAGE sql AS 'SELECT id FROM hot FOR UPDATE'; ${ddl}`,
    async (tx) => {
      const locks = await sql<{ name: string }>(
        tx,
        `SELECT relation::regclass::text AS name FROM pg_locks
         WHERE pid = pg_backend_pid() AND mode = 'ExclusiveLock' AND locktype = 'relation' ORDER BY 1`,
      );
      runs.push(locks.map(({ name }) => name).join());
      if (!locks.some(({ name }) => name === "hot")) await pool.query("UPDATE hot SET n = n + 1");
      await sql(tx, statements);
    },
  );
  // On a busy machine, the wait for the locks may time out.
  let answer = await post();
  while (typeof answer === "number" && !pool.ending) answer = await post();
  expect(answer).toBe(outcome);
  return new Set(runs.filter(Boolean));
}

test("it locks no table in which it only inserts, nor one that a foreign key refers to", async () => {
  expect(await locksOfRuns("INSERT INTO log VALUES (1); UPDATE hot SET n = 0")).toEqual(new Set(["hot"]));
});

test("unless a row that it only locks is the hot one", async () => {
  const locks = await locksOfRuns("UPDATE maker SET id = 1; SELECT lock_hot()");
  expect(locks).toEqual(new Set(["maker", "hot,maker"]));
});

test("the hot row may be one that a deferred trigger changes", async () => {
  const ddl = `CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE hot SET n = 0; RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER tally AFTER INSERT ON log INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION tally()`;
  expect(await locksOfRuns("INSERT INTO log VALUES (1)", "done", ddl)).toEqual(new Set(["hot"]));
});

test.each(["UPDATE hot SET n = 0", "SELECT lock_hot()"])(
  "a mutator that breaks a constraint after %s is rejected",
  async (first) => {
    expect([...(await locksOfRuns(`${first}; INSERT INTO log VALUES (2)`, "rejected"))].join()).toContain("hot");
  },
);

test("tables are locked for one mutator at a time, and for a tenth of the time at most", async () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const budget = new LockBudget();
  await budget.spend(20_000, async () => {
    vi.advanceTimersByTime(300);
    expect(budget.free).toBe(false);
  });
  vi.advanceTimersByTime(2699);
  expect(budget.free).toBe(false);
  vi.advanceTimersByTime(1);
  expect(budget.free).toBe(true);
});
