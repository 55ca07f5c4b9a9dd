import { DatabaseSync } from "@photostructure/sqlite";
import { readFileSync, writeFileSync } from "node:fs";
import { expect } from "vitest";
import { queries } from "../src/index.ts";
import { load, newDevice, rig } from "./fake-tabs.ts";
import { schema } from "./tracker.ts";

export const PAGE = 4096;
/** Where a file's header has the number of the first page of its free list. */
const FREE_LIST_AT = 32;

export const rootOf = (name: string) => `SELECT rootpage AS pageno FROM sqlite_master WHERE name GLOB '${name}'`;

/** Makes a file with a queued update of an issue. Overwrites a page that each query gives, or else that of the free list. */
export async function damagedFile(id: number, ...damages: (string | undefined)[]): Promise<string> {
  const file = `${rig.files}/${id}.db`;
  const db = new DatabaseSync(file);
  const first = load(newDevice(db)());
  await first.preload(queries(schema).issue).complete;
  first.setOffline(true);
  await first.update("issue", { id, title: "queued", status: 7 }).queued;
  await first.close();
  db.exec("PRAGMA journal_mode = DELETE"); // so that all is in the one file
  const bytes = readFileSync(file);
  for (const findPages of damages) {
    const numbers: number[] = findPages
      ? db
          .prepare(findPages)
          .all()
          .map(({ pageno }: any) => pageno)
      : [bytes.readUInt32BE(FREE_LIST_AT)];
    const pages = numbers.map((number) => bytes.subarray((number - 1) * PAGE, number * PAGE));
    expect(pages[0]).toHaveLength(PAGE);
    (pages.find((page) => page.includes("issue 7")) ?? pages[0]!).fill(255);
  }
  db.close();
  writeFileSync(file, bytes);
  return file;
}
