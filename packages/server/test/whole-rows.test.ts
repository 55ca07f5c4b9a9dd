/** A row that was read can be saved whole. */
import { queries } from "@levada/client";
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

test("an identity column outside the key is left as it is", async () => {
  const sql = `CREATE TABLE book (id int PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY, title text);
    INSERT INTO book (id) VALUES (1);`;
  const { rig, q, connect } = await startWorldWithBackend(sql, ["book"], { save: (tx, row) => tx.update("book", row) });
  const client = connect();
  const book = await client.fetch(q.book.one());
  for (const write of [
    client.update("book", { ...book, title: "a" }),
    client.mutate.save({ ...book, title: "b" }),
    client.insert("book", { ...book, id: 2, title: "copy" }),
  ])
    expect(await write.outcome).toMatchObject({ status: "saved" });
  expect(await rig.saved("SELECT number || title FROM book ORDER BY id")).toEqual(["1b", "2copy"]);
});

test("a relation under a name of the query's own is left out too", async () => {
  const sql = `CREATE TABLE shelf (id int PRIMARY KEY); CREATE TABLE book (id int PRIMARY KEY, shelf_id int REFERENCES shelf, title text);
    INSERT INTO shelf VALUES (1); INSERT INTO book VALUES (1, 1, 'old');`;
  const { schema, q, connect } = await startWorldWithBackend(sql, ["shelf", "book"], {
    save: async (tx) => tx.update("book", { ...(await tx.read(placed(queries(schema), "spot"))), title: "b" }),
  });
  const placed = (from: any, field: string): unknown => from.book.related("shelf", undefined, field).one();
  const client = connect();
  const book = await client.fetch(placed(q, "place"));
  for (const write of [client.update("book", { ...book, title: "a" }), client.mutate.save()])
    expect(await write.outcome).toMatchObject({ status: "saved" });
  expect(await client.update("book", { ...book, titel: "c" }).outcome).toMatchObject({ status: "rejected" });
});

test("bytes stay bytes in a mutator's arguments and in its result", async () => {
  const sql = `CREATE TABLE file (id int PRIMARY KEY, data bytea); INSERT INTO file VALUES (1, '\\x00ff')`;
  const { rig, q, connect } = await startWorldWithBackend(sql, ["file"], {
    copy: async (tx, args) => (await tx.insert("file", { ...args.row, id: 2 }), args),
  });
  const client = connect();
  const args = { row: await client.fetch(q.file.one()), none: new Uint8Array(), own: { $bytes: "\\x01" } };
  expect(await client.mutate.copy(args).outcome).toEqual({ status: "saved", value: args });
  expect(await rig.saved("SELECT encode(data, 'hex') FROM file")).toEqual(["00ff", "00ff"]);
});
