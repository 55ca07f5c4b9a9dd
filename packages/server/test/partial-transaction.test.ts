import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { poolOf } from "../src/orm.ts";
import { startHandler } from "./handle.ts";

test("a rollback to a savepoint never saves part of a transaction that began inside it", async () => {
  const { q, mutate } = await startHandler("CREATE TABLE todo (id int PRIMARY KEY)", ["todo"]);
  let ids = 0;
  /** The mutator makes the savepoint, and a library sends the rest. A step that is `add` inserts a row. */
  const run = (...steps: string[]) =>
    mutate(async (tx) => {
      const [first, second] = [await poolOf(tx).connect(), await poolOf(tx).connect()];
      await sql(tx, "DELETE FROM todo");
      for (const step of steps) {
        if (step === "add") await first.query(`INSERT INTO todo VALUES (${++ids})`);
        else if (step === "another fails") await second.query("BEGIN; ROLLBACK");
        else await (step.endsWith(" a") ? sql(tx, step) : first.query(step));
      }
      return (await tx.read(q.todo)).length;
    });
  const [save, undo] = ["SAVEPOINT a", "ROLLBACK TO a"];
  expect((await run(save, "BEGIN", "add", "another fails", undo, "add", "COMMIT")).outcome).toBe("rejected");
  expect((await run(save, "BEGIN", "add", undo, "add", "COMMIT")).outcome).toBe("rejected");

  expect(await run(save, "BEGIN", "add", "another fails", "COMMIT", undo)).toEqual({ outcome: "done", value: 0 });
  expect(await run("BEGIN", "add", save, "add", undo, "add", "COMMIT")).toEqual({ outcome: "done", value: 2 });
});

test("a mutator may catch the error of a Prisma call that has changed nothing", async () => {
  const { mutate } = await startHandler("CREATE TABLE todo (id int PRIMARY KEY, title text)", ["todo"]);
  const { outcome } = await mutate(async (tx) => {
    // Prisma sends the like for an update of a missing row that has `include`.
    const connection = await poolOf(tx).connect();
    for (const text of ["BEGIN", "UPDATE todo SET title = 'x' WHERE id = 9", "ROLLBACK"]) await connection.query(text);
  });
  expect(outcome).toBe("done");
});

test("a write is not saved without a part that failed only because another part's transaction had", async () => {
  const { mutate } = await startHandler("CREATE TABLE todo (id int PRIMARY KEY)", ["todo"]);
  for (const innocent of ["BEGIN", "SAVEPOINT s", "SELECT 1"]) {
    const { outcome } = await mutate(async (tx) => {
      const [failing, other] = [await poolOf(tx).connect(), await poolOf(tx).connect()];
      await failing.query("BEGIN; SELECT 1 / 0").catch(() => {});
      await other.query(innocent).catch(() => {});
      await failing.query("ROLLBACK");
    });
    expect.soft(outcome, innocent).toBe("rejected");
  }
});
