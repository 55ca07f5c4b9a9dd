import { expect, test } from "vitest";
import { startWorldWithBackend } from "./world-backend.ts";

test("an older app saves a whole row whose added column has another name in the backend", async () => {
  const sql = "CREATE TABLE book (id int PRIMARY KEY, title text); INSERT INTO book VALUES (1, 'old');";
  const { rig, q, connect, release } = await startWorldWithBackend(sql, ["book"], {
    save: (tx, row) => tx.update("book", row),
  });
  const client = connect();
  await rig.sql("ALTER TABLE book ADD page_count int DEFAULT 5");
  release("book", (columns) => ({ ...columns, pageCount: { sqlName: "page_count", kind: "int", name: "int4" } }));
  await expect.poll(() => client.fetch(q.book.one())).toMatchObject({ page_count: 5 });
  const { status } = await client.mutate.save({ ...(await client.fetch(q.book.one())), title: "new" }).outcome;
  expect(status, "a row with an added column was rejected").toBe("saved");
});

test("a newer app's row waits for the backend although its name for an added column is unlike Postgres's", async () => {
  const sql = "CREATE TABLE book (id int PRIMARY KEY, title text); INSERT INTO book VALUES (1, 'old');";
  const { rig, connect, errors, release } = await startWorldWithBackend(sql, ["book"], {
    save: (tx, row) => tx.update("book", row),
  });
  await rig.sql("ALTER TABLE book ADD page_count int DEFAULT 5");
  const write = connect().mutate.save({ id: 1, pages: 6 });
  let settled = false;
  void write.outcome.then(() => (settled = true));
  await expect.poll(() => settled || errors.length > 5).toBe(true);
  release("book", (columns) => ({ ...columns, pages: { sqlName: "page_count", kind: "int", name: "int4" } }));
  expect((await write.outcome).status, "a row with an added column was rejected").toBe("saved");
});
