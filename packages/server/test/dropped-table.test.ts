/** A table that is gone may have been retired, or a restore may be about to bring it back. */
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startWorldWithBackend } from "./world-backend.ts";

const book = "CREATE TABLE book (id int PRIMARY KEY)";
const ddl = `${book}; CREATE TABLE shelf (id int PRIMARY KEY CHECK (id > 0)); CREATE TABLE gift (id int PRIMARY KEY);
  CREATE FUNCTION unwrap() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO book VALUES (new.id); RETURN new; END';
  CREATE TRIGGER unwrap AFTER INSERT ON gift FOR EACH ROW EXECUTE FUNCTION unwrap()`;

test("only the writes that need a dropped table wait, and they are held once it has been restored", async () => {
  const { rig, connect, errors } = await startWorldWithBackend(ddl, ["book", "shelf", "gift"], {
    addBook: async (tx, id) => void (tx.location === "server" && (await sql(tx, "INSERT INTO book VALUES ($1)", [id]))),
    addShelf: (tx, id) => tx.insert("shelf", { id }),
    refuse(tx) {
      if (tx.location === "server") throw new Error("no");
    },
  });
  const writers = [connect(), connect(), connect()];
  await Promise.all(writers.map((client) => client.catchUp()));
  await rig.sql("DROP TABLE book");
  const waiting = [
    writers[0].insert("book", { id: 1 }),
    writers[1].insert("gift", { id: 2 }),
    writers[2].mutate.addBook(3),
  ];
  await expect.poll(() => errors.length).toBeGreaterThan(4);

  const other = connect();
  const others = [
    other.insert("shelf", { id: -1 }),
    other.mutate.addShelf(-1),
    other.mutate.refuse(),
    other.insert("shelf", { id: 1 }),
    other.mutate.addShelf(2),
  ];
  const statuses = (writes: typeof waiting) => Promise.all(writes.map(async (write) => (await write.outcome).status));
  expect(await statuses(others)).toEqual(["rejected", "rejected", "rejected", "saved", "saved"]);

  await rig.sql(book);
  await rig.ask({ do: "levada resume" });
  expect(await Promise.all(waiting.map(({ outcome }) => outcome))).toMatchObject(Array(3).fill({ code: "held" }));
  expect(await statuses(writers.map((client) => client.keptWrites[0].retry()))).toEqual(["saved", "saved", "saved"]);
  expect(await rig.saved("SELECT id FROM book ORDER BY id")).toEqual(["1", "2", "3"]);
});
