/** A malformed page of a SQLite file costs only what was in it. */
import { DatabaseSync } from "@photostructure/sqlite";
import { readFileSync, writeFileSync } from "node:fs";
import { expect, test } from "vitest";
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

test.for([
  ["its value in the table", 108, "SELECT pageno FROM dbstat WHERE name = 'levada'", "queued", '"""'],
  ["its value in the copy", 109, "SELECT pageno FROM dbstat WHERE name GLOB 'levada_copy_*'", "queued", '"""'],
  ["its entry in the index", 110, rootOf("sqlite_autoindex_levada_1"), "writes", "x"],
] as const)(
  "a write is sent though %s has damage that SQLite does not notice",
  async ([, id, findPages, text, junk]) => {
    const file = await damagedFile(id);
    const [sound, bytes] = [new DatabaseSync(file), readFileSync(file)];
    for (const { pageno } of sound.prepare(findPages).all()) {
      const page = bytes.subarray((pageno - 1) * PAGE, pageno * PAGE);
      while (page.includes(text)) page.write(junk, page.indexOf(text));
    }
    sound.close();
    expect(bytes.equals(readFileSync(file))).toBe(false);
    writeFileSync(file, bytes);
    await load(newDevice(new DatabaseSync(file))()).update("issue", { id, title: "later" }).outcome;
    expect(await rig.saved(`SELECT title || status FROM issue WHERE id = ${id}`)).toEqual(["later7"]);
  },
);
