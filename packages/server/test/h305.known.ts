import { expect, test } from "vitest";
import { poolOf } from "../src/orm.ts";
import { startHandler } from "./handle.ts";

test("a mutator may catch the error of a Prisma call that has changed nothing", async () => {
  const { mutate } = await startHandler("CREATE TABLE todo (id int PRIMARY KEY, title text)", ["todo"]);
  const { outcome } = await mutate(async (tx) => {
    // Prisma sends the like for an update of a missing row that has `include`.
    const connection = await poolOf(tx).connect();
    for (const text of ["BEGIN", "UPDATE todo SET title = 'x' WHERE id = 9", "ROLLBACK"]) await connection.query(text);
  });
  expect(outcome, "a rollback of nothing rejected the write").toBe("done");
});
