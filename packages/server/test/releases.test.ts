/** A backend is released some time before or after a migration. No write may be lost in between. */
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startHandler } from "./handle.ts";
import { startWorldWithBackend } from "./world-backend.ts";

const ddl = "CREATE TABLE book (id int PRIMARY KEY, title text, legacy text); INSERT INTO book VALUES (1, 'old');";

test("a whole row with an added column is saved once the backend has it, and one with no such column is rejected", async () => {
  const { rig, q, connect, errors, release } = await startWorldWithBackend(ddl, ["book"], {
    save: (tx, row) => tx.update("book", row),
  });
  const client = connect();
  await rig.sql("ALTER TABLE book ADD pages int DEFAULT 5");
  await expect.poll(() => client.fetch(q.book.one())).toMatchObject({ pages: 5 });
  expect(await client.mutate.save({ id: 1, nonsense: 1 }).outcome).toMatchObject({ status: "rejected" });

  errors.length = 0;
  const write = client.mutate.save({ ...(await client.fetch(q.book.one())), title: "new" });
  await expect.poll(() => errors.length).toBeGreaterThan(2);
  expect(String(errors[0])).toContain("levada generate");
  release("book", (columns) => ({ ...columns, pages: { kind: "int", name: "int4" } }));
  expect(await write.outcome).toMatchObject({ status: "saved" });
  expect(await rig.saved("SELECT title || pages FROM book")).toEqual(["new5"]);
});

test("an added column in camel case waits too, unless the backend knows that column by another name", async () => {
  const { rig, q, connect, errors, release } = await startWorldWithBackend(ddl, ["book"], {
    save: (tx, row) => tx.update("book", row),
  });
  const client = connect();
  await rig.sql("ALTER TABLE book ADD page_count int DEFAULT 5");
  await expect.poll(() => client.fetch(q.book.one())).toMatchObject({ page_count: 5 });
  expect(await client.mutate.save({ id: 1, Title: "new" }).outcome).toMatchObject({ status: "rejected" });

  errors.length = 0;
  const write = client.mutate.save({ id: 1, pageCount: 6 });
  await expect.poll(() => errors.length).toBeGreaterThan(2);
  release("book", (columns) => ({ ...columns, pageCount: { sqlName: "page_count", kind: "int", name: "int4" } }));
  expect(await write.outcome).toMatchObject({ status: "saved" });
  expect(await rig.saved("SELECT title || page_count FROM book")).toEqual(["old6"]);
});

test("a mutator that reads a dropped column is saved once the backend has dropped it too", async () => {
  const { rig, q, connect, errors, release } = await startWorldWithBackend(ddl, ["book"], {
    async edit(tx) {
      const book = await tx.read(q.book.one());
      await tx.update("book", { id: 1, title: `${book.title}er` });
    },
  });
  await rig.sql("ALTER TABLE book DROP legacy");
  const write = connect().mutate.edit();
  await expect.poll(() => errors.length).toBeGreaterThan(2);
  expect(String(errors[0])).toContain("levada generate");
  release("book", ({ id, title }) => ({ id: id!, title: title! }));
  expect(await write.outcome).toMatchObject({ status: "saved" });
  expect(await rig.saved("SELECT title FROM book")).toEqual(["older"]);
});

test("a write that waits for a release costs the pool no connection", async () => {
  const { rig, q, mutate } = await startHandler(ddl, ["book"]);
  await rig.sql("ALTER TABLE book DROP legacy");
  const pids = new Set();
  const notePid = async (tx: Parameters<typeof sql>[0]) =>
    void pids.add((await sql(tx, "SELECT pg_backend_pid() AS pid"))[0]!.pid);
  expect((await mutate((tx) => notePid(tx).then(() => tx.read(q.book)))).outcome).toBe(503);
  expect((await mutate(notePid)).outcome).toBe("done");
  expect(pids.size).toBe(1);
});

test("only a name that the schema gave makes a write wait", async () => {
  const { rig, q, mutate } = await startHandler(ddl, ["book"]);
  await rig.sql(`ALTER TABLE book DROP legacy;
    CREATE FUNCTION broken() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM legacy FROM book; RETURN NEW; END';
    CREATE TRIGGER broken BEFORE INSERT ON book FOR EACH ROW EXECUTE FUNCTION broken()`);
  expect((await mutate((tx) => tx.update("book", { id: 1, legacy: "x" }))).outcome).toBe(503);
  expect((await mutate((tx) => tx.read(q.book).catch(() => {}))).outcome).toBe(503);
  expect((await mutate((tx) => tx.insert("book", { id: 2 }))).outcome).toBe("rejected");
  await rig.sql("ALTER TABLE book RENAME TO volume");
  expect((await mutate((tx) => tx.delete("book", { id: 1 }))).outcome).toBe(503);
});
