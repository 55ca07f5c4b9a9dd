import { expect, test } from "vitest";
import { startWorldWithBackend } from "./world-backend.ts";

test("a mutator saves a whole row that has a column which is newer than its backend", async () => {
  const sql = "CREATE TABLE book (id int PRIMARY KEY, title text); INSERT INTO book VALUES (1, 'old');";
  const { rig, q, connect } = await startWorldWithBackend(sql, ["book"], { save: (tx, row) => tx.update("book", row) });
  const client = connect();
  await rig.sql("ALTER TABLE book ADD pages int DEFAULT 5");
  await expect.poll(() => client.fetch(q.book.one())).toMatchObject({ pages: 5 });
  const { status } = await client.mutate.save({ ...(await client.fetch(q.book.one())), title: "new" }).outcome;
  expect(status, "a row with an added column was rejected").toBe("saved");
});
