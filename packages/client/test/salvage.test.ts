/** A malformed page of a SQLite file costs only what was in it. */
import { DatabaseSync } from "@photostructure/sqlite";
import { readFileSync, writeFileSync } from "node:fs";
import { expect, test } from "vitest";
import { queries } from "../src/index.ts";
import { load, newDevice, rig } from "./fake-tabs.ts";
import { schema } from "./tracker.ts";

const PAGE = 4096;

test.for([
  ["rows", 101, "SELECT pageno FROM dbstat WHERE name = 'levada' AND pagetype = 'overflow' ORDER BY path"],
  ["the index", 102, "SELECT rootpage AS pageno FROM sqlite_master WHERE name = 'sqlite_autoindex_levada_1'"],
] as const)("a queue is sent, and in order, though a page of %s is malformed", async ([, id, findPages]) => {
  const file = `${rig.files}/${id}.db`;
  let db = new DatabaseSync(file);
  const first = load(newDevice(db)());
  await first.preload(queries(schema).issue).complete;
  first.setOffline(true);
  await first.update("issue", { id, title: "queued", status: 7 }).queued;
  await first.close();
  db.exec("PRAGMA journal_mode = DELETE"); // so that all is in the one file
  const bytes = readFileSync(file);
  const pages: Buffer[] = db
    .prepare(findPages)
    .all()
    .map(({ pageno }: any) => bytes.subarray((pageno - 1) * PAGE, pageno * PAGE));
  db.close();
  (pages.find((page) => page.includes("issue 7")) ?? pages[0]!).fill(255);
  writeFileSync(file, bytes);

  db = new DatabaseSync(file);
  const next = load(newDevice(db)());
  const write = next.update("issue", { id, title: "later" });
  expect([await write.queued, await write.outcome]).toEqual([true, { status: "saved" }]);
  expect(await rig.saved(`SELECT title || status FROM issue WHERE id = ${id}`)).toEqual(["later7"]);
  expect(await next.fetch(queries(schema).issue)).toHaveLength(300);
  db.enableDefensive(false); // or else the damaged table cannot be removed, and the logout says so
  await next.logout();
  expect(readFileSync(file).includes("issue 7")).toBe(false);
});
