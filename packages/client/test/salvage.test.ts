/** A malformed page of a SQLite file costs only what was in it. */
import { DatabaseSync } from "@photostructure/sqlite";
import { readFileSync, writeFileSync } from "node:fs";
import { expect, test } from "vitest";
import { startAttachments } from "../src/attachments.ts";
import { queries } from "../src/index.ts";
import { damagedFile, PAGE, rootOf } from "./damaged-file.ts";
import { load, newDevice, rig } from "./fake-tabs.ts";
import { schema } from "./tracker.ts";

test.for([
  ["rows", 101, "SELECT pageno FROM dbstat WHERE name = 'levada' AND pagetype = 'overflow' ORDER BY path"],
  ["the index", 102, rootOf("sqlite_autoindex_levada_1")],
  ["the format's number", 103, rootOf("levada_format")],
  ["the free list", 104, undefined],
  ["the table's root", 106, rootOf("levada")],
  ["the queue's copy", 107, rootOf("levada_copy_*")],
] as const)("a queue is sent, and in order, though a page of %s is malformed", async ([, id, findPages]) => {
  const file = await damagedFile(id, findPages);
  const db = new DatabaseSync(file);
  const next = load(newDevice(db)());
  const write = next.update("issue", { id, title: "later" });
  expect([await write.queued, await write.outcome]).toEqual([true, { status: "saved" }]);
  expect(await rig.saved(`SELECT title || status FROM issue WHERE id = ${id}`)).toEqual(["later7"]);
  expect(await next.fetch(queries(schema).issue)).toHaveLength(300);
  db.enableDefensive(false); // or else the damaged table cannot be removed, and the logout says so
  await next.logout();
  expect(readFileSync(file).includes("issue 7")).toBe(false);
});

test("an attachment is uploaded though a page of rows is malformed", async () => {
  const file = await damagedFile(110);
  const [db, bytes] = [new DatabaseSync(file), new Uint8Array(500_000).fill(7)];
  const first = load(newDevice(db)());
  first.setOffline(true);
  const body = startAttachments(first, { upload: async () => {} }).add(bytes);
  await first.insert("comment", { id: 110, issue_id: 110, author_id: 1, body }).queued;
  await first.close();
  const damaged = readFileSync(file);
  // A free page may have the same text, and would go unnoticed.
  const inUse = db
    .prepare("SELECT pageno FROM dbstat WHERE name = 'levada' AND pagetype = 'overflow' ORDER BY path")
    .all();
  db.close();
  const pages = inUse.map(({ pageno }: any) => damaged.subarray((pageno - 1) * PAGE, pageno * PAGE));
  pages.find((page) => page.includes("issue 7"))!.fill(255);
  writeFileSync(file, damaged);

  const [next, uploaded] = [new DatabaseSync(file), [] as boolean[]];
  const client = load(newDevice(next)());
  startAttachments(client, { upload: async (file) => uploaded.push(Buffer.from(await file.bytes()).equals(bytes)) });
  await expect.poll(() => rig.saved("SELECT body FROM comment WHERE id = 110")).toEqual([body]);
  await client.close();
  expect([uploaded, next.prepare("SELECT 1 FROM sqlite_master WHERE name GLOB '*damaged*'").get()]).toEqual([
    [true],
    { 1: 1 },
  ]);
});

test("a write that SQL cannot reach stays in the file for a recovery tool, until a logout", async () => {
  const file = await damagedFile(105, rootOf("levada"), rootOf("levada_copy_*"));
  const db = new DatabaseSync(file);
  db.enableDefensive(false);
  const inFile = () => ["queued", "issue 7"].map((text) => readFileSync(file).includes(text));
  for (const title of ["first start", "second start"]) {
    const client = load(newDevice(db)());
    expect(await client.update("issue", { id: 105, title }).outcome).toEqual({ status: "saved" });
    await client.close();
    expect(inFile()).toEqual([true, true]);
  }
  await load(newDevice(db)()).logout();
  expect(inFile()).toEqual([false, false]);
});

const TABLE = "SELECT pageno FROM dbstat WHERE name = 'levada'";
const COPY = "SELECT pageno FROM dbstat WHERE name GLOB 'levada_copy_*'";

/** Opens a file with a queued update, after damage within the pages that a query gives. */
async function openDamaged(id: number, findPages: string, damage: (page: Buffer) => void) {
  const file = await damagedFile(id);
  const [sound, bytes] = [new DatabaseSync(file), readFileSync(file)];
  for (const { pageno } of sound.prepare(findPages).all()) damage(bytes.subarray((pageno - 1) * PAGE, pageno * PAGE));
  sound.close();
  expect(bytes.equals(readFileSync(file))).toBe(false);
  writeFileSync(file, bytes);
  return new DatabaseSync(file);
}

const overwrite = (text: string, junk: string) => (page: Buffer) => {
  while (page.includes(text)) page.write(junk, page.indexOf(text), "latin1");
};

test.for([
  ["its value in the table", 108, TABLE, "queued", '"""'],
  ["its value in the copy", 109, COPY, "queued", '"""'],
  ["its entry in the index", 110, rootOf("sqlite_autoindex_levada_1"), "writes", "x"],
] as const)(
  "a write is sent though %s has damage that SQLite does not notice",
  async ([, id, findPages, text, junk]) => {
    const db = await openDamaged(id, findPages, overwrite(text, junk));
    await load(newDevice(db)()).update("issue", { id, title: "later" }).outcome;
    expect(await rig.saved(`SELECT title || status FROM issue WHERE id = ${id}`)).toEqual(["later7"]);
  },
);

/** Gives a leaf's first cell the greatest length, for which SQLite says "out of memory". */
function hugeCell(page: Buffer) {
  const [firstPointer, cell] = [8, 1024];
  page.writeUInt16BE(cell, firstPointer);
  page.fill(255, cell, cell + 512);
}

test.for([
  ["a cell of the copy has a huge length", 111, COPY, hugeCell],
  ["its text in the table is not UTF-8", 112, TABLE, overwrite("queued", "\xff")],
  ["its text in the copy is not UTF-8", 113, COPY, overwrite("queued", "\xff")],
] as const)("a write is saved as it was made though %s", async ([, id, findPages, damage]) => {
  const client = load(newDevice(await openDamaged(id, findPages, damage))());
  expect(await client.update("issue", { id, status: 8 }).outcome).toEqual({ status: "saved" });
  expect(await rig.saved(`SELECT title || status FROM issue WHERE id = ${id}`)).toEqual(["queued8"]);
});

test.for([
  ["table", 114, TABLE],
  ["copy", 115, COPY],
] as const)("a write is unknown, and not sent, if the %s has other valid text for it", async ([, id, findPages]) => {
  const db = await openDamaged(id, findPages, overwrite("queued", "p"));
  expect(await load(newDevice(db)()).update("issue", { id, status: 8 }).outcome).toEqual({ status: "saved" });
  expect(await rig.saved(`SELECT title FROM issue WHERE id = ${id}`)).toEqual([`issue ${id % 100}`]);
  const { value } = db.prepare("SELECT value FROM levada WHERE store = 'writes' AND key = 1").get();
  expect(JSON.parse(value)[1].status).toBe("unknown");
});

test.for([
  ["table", 116, TABLE],
  ["copy", 117, COPY],
] as const)("a record is kept once though the %s has it under another key", async ([, id, findPages]) => {
  const db = await openDamaged(id, findPages, overwrite("metalast", "metap"));
  await load(newDevice(db)()).update("issue", { id, status: 8 }).outcome;
  expect(await rig.saved(`SELECT title || status FROM issue WHERE id = ${id}`)).toEqual(["queued8"]);
  expect(db.prepare("SELECT key FROM levada WHERE key GLOB '?ast'").all()).toEqual([{ key: "last" }]);
});

test.for([
  ["state in the table", 118, TABLE, '"settled":0', '"settled":1'],
  ["state in the copy", 119, COPY, '"settled":0', '"settled":1'],
  ["state's field in the table", 120, TABLE, '"commits"', '"x'],
  ["last number in the table", 121, TABLE, "metalast1", "metalast5"],
  ["last number in the copy", 122, COPY, "metalast1", "metalast0"],
] as const)("a queue is sent though its %s is other valid JSON", async ([, id, findPages, text, junk]) => {
  const db = await openDamaged(id, findPages, overwrite(text, junk));
  const client = load(newDevice(db)());
  const failed: unknown[] = [];
  client.onFailedWrite((write) => failed.push(write));
  expect(await client.update("issue", { id, status: 8 }).outcome).toEqual({ status: "saved" });
  expect(failed).toEqual([]);
  expect(await rig.saved(`SELECT title || status FROM issue WHERE id = ${id}`)).toEqual(["queued8"]);
});
