import type { Schema } from "../src/query/schema.ts";
import { Replica } from "../src/replica/replica.ts";
import { rowWriter } from "../src/write/guess.ts";
import { answersTo } from "./corpus.ts";

/** Returns what is sent of a row whose id Postgres is to make. */
function insertOf(row: string): string {
  const schema: Schema = { note: { columns: { id: { kind: "int", name: "int8", serial: true } }, key: ["id"] } };
  const { insert } = rowWriter(
    schema,
    new Replica('{"tables":[]}'),
    () => 7,
    (op) => op(),
  );
  return JSON.stringify(insert("note", JSON.parse(row)).row);
}

const guest = { answersTo, insertOf };
export type Guest = typeof guest;
Object.assign(globalThis, guest);
