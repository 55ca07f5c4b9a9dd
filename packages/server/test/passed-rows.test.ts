/** A whole row in a mutator's arguments may have fields that the backend does not know. */
import { queries } from "@levada/client";
import { expect, test } from "vitest";
import { count } from "../../client/src/aggregates.ts";
import { startWorldWithBackend } from "./world-backend.ts";

const ddl = `CREATE TABLE shelf (id int PRIMARY KEY); INSERT INTO shelf VALUES (1);
  CREATE TABLE book (id int8 PRIMARY KEY, shelf_id int REFERENCES shelf, title text, legacy jsonb);
  INSERT INTO book SELECT id, 1, 'old', '[1]' FROM generate_series(1, 3) id;`;

const start = () =>
  startWorldWithBackend(ddl, ["shelf", "book"], {
    save: (tx, row) => tx.update("book", row),
    saveAll: (tx, { rows }) => Promise.all(rows.map((row: object) => tx.upsert("book", structuredClone(row)))),
    insert: (tx, row) => tx.insert("book", row),
    saveWith: (tx, [row, more]) => tx.update("book", { ...row, ...JSON.parse(more) }),
    edit: (tx, row) => (row.legacy.push(2), tx.update("book", row)),
  });

const statusOf = async (write: { outcome: Promise<{ status: string }> }) => (await write.outcome).status;
const pageCount = { sqlName: "page_count", kind: "int", name: "int4" } as const;

test("a relation under a name that only the app has given is left out", async () => {
  const { rig, q, connect, release } = await start();
  release("book", (columns) => columns); // as in a process of its own, the backend no longer shares the app's table
  const client = connect();
  const book = await client.fetch(q.book.related("shelf", undefined, "place").one());
  expect(await statusOf(client.mutate.save({ ...book, title: "new" }))).toBe("saved");
  expect(await statusOf(client.mutate.insert({ ...book, id: 4 }))).toBe("saved");
  expect(await statusOf(client.mutate.save({ ...book, titel: "x" }))).toBe("rejected");
  expect(await statusOf(client.mutate.saveWith([book, '{"place": 2}']))).toBe("rejected");
  expect(await rig.saved("SELECT title FROM book ORDER BY id")).toEqual(["new", "old", "old", "old"]);
});

test.for([true, false])("a named count or list is left out, at once if its query is declared: %s", async (declared) => {
  const total = { from: "book", on: { shelf_id: "id" }, aggregate: ["count"] };
  const config = declared ? { queries: { shelves: { from: "shelf", related: { total } } } } : {};
  let runs = 0;
  async function save(tx: any, row: any) {
    runs += Number(tx.location === "server");
    await tx.insert("book", { id: row.total ? 4 : 5, legacy: Object.keys(row) });
    await tx.update("shelf", row);
  }
  const { rig, q, connect, release } = await startWorldWithBackend(ddl, ["shelf", "book"], { save }, config);
  release("shelf", (columns) => columns);
  const client = connect();
  const [counted] = await client.fetch(q.shelf.related("books", count, "total"));
  const [undeclared] = await client.fetch(q.shelf.related("books", undefined, "others").local());
  expect([await statusOf(client.mutate.save(counted)), runs]).toEqual(["saved", declared ? 1 : 3]);
  expect(await statusOf(client.mutate.save(undeclared))).toBe("saved");
  const seen = await rig.saved("SELECT legacy->>1 FROM book WHERE id > 3 ORDER BY id");
  expect(seen, "the run that is saved has its whole arguments").toEqual(["total", "others"]);
});

test("no hint leaves out a field that the mutator itself sets, be it a column's SQL name or like a relation", async () => {
  const mutators: Record<string, (tx: any, args: any) => unknown> = {
    spread: (tx, [row, field]) => tx.update("book", { ...row, [field]: structuredClone(row[field]) }),
    assign: (tx, [row, field]) => tx.update("book", Object.assign(row, { [field]: row[field] })),
    // Its trial makes no such update, and so proves nothing.
    branch: (tx, [row, field]) =>
      Object.keys(row).includes(field) && tx.update("book", { id: 1n, [field]: row[field] }),
  };
  const { q, connect, release } = await startWorldWithBackend(ddl, ["shelf", "book"], mutators);
  const client = connect();
  const book = await client.fetch(q.book.related("shelf", undefined, "place").one());
  for (const field of ["place", "shelf_id"]) {
    release("book", ({ shelf_id, ...rest }) => ({
      ...rest,
      [field === "place" ? "shelf_id" : "shelfId"]: { ...shelf_id!, sqlName: "shelf_id" },
    }));
    for (const name of Object.keys(mutators))
      expect.soft(await statusOf(client.mutate[name]([book, field])), `${name} ${field}`).toBe("rejected");
  }
});

test.for(["DROP legacy", "RENAME legacy TO modern"])(
  "after %s, a queued whole row is saved unless that would lose a value",
  async (migration) => {
    const { rig, q, connect, release } = await start();
    const [client, other] = [connect(), connect()];
    const [first, second, third] = await client.fetch(q.book);
    client.setOffline(true);
    const saved = [
      client.mutate.save({ ...first, title: "a" }),
      client.mutate.saveAll({ rows: [second, third].map((row) => ({ ...row, title: "b" })) }),
    ];
    const rejected = {
      "the app has changed it": client.mutate.save({ ...first, legacy: [2] }),
      "in one of two rows": client.mutate.saveAll({ rows: [first, { ...second, legacy: [2] }] }),
      "the app has named it": client.mutate.save({ id: 1, legacy: [1] }),
      "the mutator has changed it": client.mutate.saveWith([first, '{"legacy": [2]}']),
      "in place": client.mutate.edit(first),
      "the mutator has a typo": client.mutate.saveWith([first, '{"titel": "x"}']),
      "it goes to another row": client.mutate.saveWith([first, '{"id": 2}']),
      "it goes to a copy": client.mutate.insert({ ...first, id: 4 }),
      "the app has edited what it read": (first.legacy.push(2), client.mutate.save(first)),
    };
    await rig.sql(`ALTER TABLE book ${migration}`);
    release("book", ({ legacy: _legacy, ...rest }) => rest);
    await other.catchUp();
    client.setOffline(false);
    for (const write of saved) expect(await statusOf(write)).toBe("saved");
    for (const [why, write] of Object.entries(rejected)) expect.soft(await statusOf(write), why).toBe("rejected");
    expect(await rig.saved("SELECT title FROM book ORDER BY id")).toEqual(["a", "b", "b"]);
  },
);

test("an upsert does not make a row anew without the value of a renamed column", async () => {
  const { rig, q, connect, release } = await start();
  const [client, other] = [connect(), connect()];
  const rows = await client.fetch(q.book);
  client.setOffline(true);
  const write = client.mutate.saveAll({ rows });
  await rig.sql("DELETE FROM book WHERE id = 3; ALTER TABLE book RENAME legacy TO modern");
  release("book", ({ legacy: _legacy, ...rest }) => rest);
  await other.catchUp();
  client.setOffline(false);
  expect(await statusOf(write)).toBe("rejected");
});

test("an older app saves a whole row whose added column has another name in the backend", async () => {
  const { rig, q, connect, release } = await start();
  const client = connect();
  await rig.sql("ALTER TABLE book ADD page_count int DEFAULT 5");
  release("book", (columns) => ({ ...columns, pageCount }));
  await expect.poll(() => client.fetch(q.book.one())).toMatchObject({ page_count: 5 });
  const book = await client.fetch(q.book.one());
  expect(await statusOf(client.mutate.save({ ...book, title: "new" }))).toBe("saved");
  expect(await statusOf(client.mutate.save({ ...book, page_count: 6 }))).toBe("rejected");
  expect(await rig.saved("SELECT title || page_count FROM book WHERE id = 1")).toEqual(["new5"]);
});

test.for([
  ["pages", 6],
  ["pages", 5],
  ["pageCount", 5],
] as const)("a newer app's row with %s: %i waits for the backend's release", async ([field, value]) => {
  const { rig, schema, connect, errors, release } = await start();
  await rig.sql("ALTER TABLE book ADD page_count int DEFAULT 5");
  await connect().catchUp();
  const newer = { ...schema, book: { ...schema.book, columns: { ...schema.book.columns, [field]: pageCount } } };
  const client = connect({ schema: newer });
  const book = await client.fetch((queries(newer) as any).book.one());
  const write = client.mutate.save({ ...book, [field]: value });
  await expect.poll(() => errors.length).toBeGreaterThan(2);
  release("book", (columns) => ({ ...columns, [field]: pageCount }));
  expect(await statusOf(write)).toBe("saved");
  expect(await rig.saved("SELECT page_count::text FROM book WHERE id = 1")).toEqual([`${value}`]);
});

test("the user's own pending edit of a renamed column does not count as unchanged", async () => {
  const { rig, q, connect, release } = await start();
  const [client, other] = [connect(), connect()];
  const [first, second] = await client.fetch(q.book);
  client.setOffline(true);
  const writes: ReturnType<typeof client.mutate.save>[] = [];
  for (const row of [
    { ...first, legacy: [2] },
    { ...first, legacy: [2] },
    { ...second, title: "a" },
    { ...second, title: "b" },
  ]) {
    writes.push(client.mutate.save(row));
    await writes.at(-1)!.guess;
  }
  await rig.sql("ALTER TABLE book RENAME legacy TO modern");
  release("book", ({ legacy: _legacy, ...rest }) => rest);
  await other.catchUp();
  client.setOffline(false);
  expect(await Promise.all(writes.map(statusOf))).toEqual(["rejected", "rejected", "saved", "saved"]);
});
