import { expect, test } from "vitest";
import { startWorldWithBackend } from "./world-backend.ts";

test("a backend saves a whole row with a named relation, from a query that only the app has built", async () => {
  const sql = `CREATE TABLE shelf (id int PRIMARY KEY); CREATE TABLE book (id int PRIMARY KEY, shelf_id int REFERENCES shelf, title text);
    INSERT INTO shelf VALUES (1); INSERT INTO book VALUES (1, 1, 'old');`;
  const { q, connect, release } = await startWorldWithBackend(sql, ["shelf", "book"], {
    save: (tx, row) => tx.update("book", row),
  });
  release("book", (columns) => columns); // as in a process of its own, the backend no longer shares the app's table
  const client = connect();
  const book = await client.fetch(q.book.related("shelf", undefined, "place").one());
  const { status } = await client.mutate.save({ ...book, title: "new" }).outcome;
  expect(status, "a row with a named relation was rejected").toBe("saved");
});
