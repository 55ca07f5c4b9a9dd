/** A row that was read can be saved whole. */
import { expect, test } from "vitest";
import { startWorldWithBackend } from "./world-backend.ts";

test("a mutator leaves out a row's related rows, and for a delete all but its key", async () => {
  const sql = `CREATE TABLE shelf (id int PRIMARY KEY); CREATE TABLE book (id int PRIMARY KEY, shelf_id int REFERENCES shelf, title text);
    INSERT INTO shelf VALUES (1); INSERT INTO book VALUES (1, 1, 'old');`;
  const { rig, q, connect } = await startWorldWithBackend(sql, ["shelf", "book"], {
    save: (tx, { verb, row }) => tx[verb]("book", row),
  });
  const client = connect();
  const book = await client.fetch(q.book.related("shelf").one());
  for (const [verb, row, left] of [
    ["update", { ...book, title: "new" }, ["new"]],
    ["delete", { ...book, newerThanTheBackend: 1 }, []],
  ] as const) {
    expect(await client.mutate.save({ verb, row }).outcome).toMatchObject({ status: "saved" });
    expect(await rig.saved("SELECT title FROM book")).toEqual(left);
  }
});
