import { expect, test } from "vitest";
import { startWorldWithBackend } from "./world-backend.ts";

test("a whole row is saved although one of its columns was dropped between its read and the call", async () => {
  const sql = "CREATE TABLE book (id int PRIMARY KEY, title text, legacy text); INSERT INTO book VALUES (1, 'old');";
  const { rig, q, connect, release } = await startWorldWithBackend(sql, ["book"], {
    save: (tx, row) => tx.update("book", row),
  });
  const client = connect();
  const row = await client.fetch(q.book.one());
  await rig.sql("ALTER TABLE book DROP legacy");
  release("book", ({ id, title }) => ({ id: id!, title: title! }));
  await client.catchUp();
  const { status } = await client.mutate.save({ ...row, title: "new" }).outcome;
  expect(status, "a row with a dropped column was rejected").toBe("saved");
});
