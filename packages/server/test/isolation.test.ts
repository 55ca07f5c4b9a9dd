/** A mutator runs at the level that the app has chosen, and what cannot work there waits for a release. */
import { expect, test } from "vitest";
import { createMutatorHandler, sql, type Isolation } from "../src/index.ts";
import { poolOf } from "../src/orm.ts";
import { startBackend } from "./backend.ts";

test("a backend that has not chosen does not start, and is told how to choose", () => {
  const start = (options: object) => () =>
    createMutatorHandler({ schema: {}, mutators: { book() {} }, pool: {}, secret: "s", ...options } as never);
  expect(start({})).toThrow(/isolation: "read committed".*\n.*"repeatable read".*\n.*"serializable"/);
  expect(start({ isolation: "snapshot" })).toThrow("Choose one");
  const isolation = "read committed";
  expect(start({ isolation, isolationFor: { boko: "serializable" } })).toThrow("boko, which is no mutator");
  expect(start({ isolation, isolationFor: { book: "strict" } })).toThrow("isolationFor.book must be one of");
});

test("each mutator has its own level, which no lock changes, and a lock that it would not heed is refused", async () => {
  const levels: Record<string, Isolation> = { a: "read committed", b: "repeatable read", c: "serializable" };
  let [statement, seen] = ["", ""];
  async function it(tx: any) {
    await sql(tx, statement).catch(() => {});
    seen = (await sql<{ level: string }>(tx, "SELECT current_setting('transaction_isolation') AS level"))[0]!.level;
  }
  const options = { mutators: { a: it, b: it, c: it }, isolationFor: { a: levels.a!, c: levels.c! } };
  const { post, errors } = await startBackend("CREATE TABLE seat (n int)", it, options);
  for (const [text, expected] of Object.entries({
    "SELECT 'for update' FROM seat": "done done done",
    "SELECT FROM seat FOR SHARE": "done 503 done",
    "SELECT pg_advisory_xact_lock(1)": "done 503 done",
    "LOCK seat": "done 503 503",
  })) {
    const outcomes = [];
    for (const [mutator, level] of Object.entries(levels)) {
      statement = text;
      outcomes.push(await post(crypto.randomUUID(), { mutator }));
      expect(seen).toBe(level);
    }
    expect(outcomes.join(" "), text).toBe(expected);
  }
  expect(errors.map(String)).toEqual(Array(4).fill(expect.stringContaining('give it the isolation "read committed"')));
});

test("a savepoint outside a library's transaction makes the write wait, even if the mutator catches that", async () => {
  let it!: (tx: any) => Promise<unknown>;
  const { pool, post, errors } = await startBackend("SELECT", (tx) =>
    it(tx).then(
      () => {},
      () => {},
    ),
  );
  for (it of [
    (tx: any) => sql(tx, "SAVEPOINT a"),
    (tx: any) => sql(tx, "BEGIN; SAVEPOINT a"),
    async (tx: any) => (await poolOf(tx).connect()).query("SAVEPOINT a"),
    async (tx: any) => (await poolOf(tx).connect()).query("BEGIN; ROLLBACK TO levada_nested_0; COMMIT"),
  ]) {
    expect(await post()).toBe(503);
    expect(String(errors.pop())).toContain("use transaction(tx, work)");
  }
  it = async () => {};
  expect([await post(), (await pool.query("TABLE levada.ledger")).rowCount]).toEqual(["done", 1]);
});
