/** No value of a user's can keep the backend or Postgres busy for longer than its size explains. */
import { decodeArgs, safeMutators, type ColumnType, type QueryAst, type Schema } from "@levada/client";
import { expect, test } from "vitest";
import { readCall } from "../src/call.ts";
import { change } from "../src/change.ts";
import { Expansion } from "../src/expansion.ts";
import { isOfLevada } from "../src/failure.ts";
import { describeRow } from "../src/made.ts";
import { select } from "../src/select.ts";
import { startWorldWithBackend } from "./world-backend.ts";

/** A pattern that scans one of these again from each place takes 10^11 steps, and so never ends in a test. */
const runs = ["7", "0", " ", "1.", "1e", "\\", '"', "T00:00", ',"$', " levada.a("].flatMap((unit) =>
  [
    ["", "@"],
    ["2020-01-01T", '"'],
  ].map(([start, end]) => start + unit.repeat((1 << 20) / unit.length) + end),
);

test("a megabyte of any run reaches the mutator as it was, beside a long number", () => {
  for (const text of runs) {
    const exact = `{"claims":{},"args":[${JSON.stringify(text)},12345678901234567890]}`;
    const { args } = readCall(JSON.stringify({ ...JSON.parse(exact), mutator: "it", ticket: "t", exact }))!;
    const [read, number] = decodeArgs(args) as [string, bigint];
    expect([read === text, number]).toEqual([true, 12345678901234567890n]);
  }
});

test("an error that quotes such a run is not taken for Levada's own", () => {
  for (const text of runs)
    expect(isOfLevada(Object.assign(new Error(), { severity: "ERROR", code: "22P02", where: `${text}"` }))).toBe(false);
});

test.each<ColumnType>([
  { kind: "numeric", name: "numeric" },
  { kind: "text", name: "bpchar" },
  { kind: "json", name: "jsonb" },
  { kind: "bytes", name: "bytea" },
  { kind: "timestamp", name: "timestamptz" },
  { kind: "other", name: "numrange" },
])("as a $name, it is given to Postgres at about its size, or refused", (type) => {
  const schema: Schema = { t: { key: ["id"], columns: { id: { kind: "int", name: "int4" }, it: type } } };
  function written(it: string) {
    const { texts, values } = change(schema, "insert", "t", { id: 1, it });
    new Expansion().add([[type, texts.get("it")!]]);
    describeRow(schema, "t", { it }, undefined);
    return values;
  }
  const tested = (it: string) => select(schema, { from: "t", where: ["it", "=", it] } as QueryAst, { sub: 1 }).values;
  for (const text of runs)
    for (const use of [written, tested]) {
      let size = 0;
      try {
        size = use(text).join().length;
      } catch (error) {
        expect(error).toBeInstanceOf(TypeError);
      }
      expect(size).toBeLessThan(3 * text.length);
    }
});

test("a mutator's values have the bounds of a row write's", async () => {
  const anybody = { read: true, write: true, insert: { columns: "all" }, update: { columns: "all" } };
  const { connect, errors } = await startWorldWithBackend(
    "CREATE TABLE it (name text PRIMARY KEY, one numeric, many numeric[], span numrange, spans numrange[], codes char(1000)[]);" +
      "CREATE TYPE revision AS (branch text, hash text); ALTER TABLE it ADD at revision",
    ["it"],
    safeMutators({} as never, {
      add: (tx: any, row: object) => tx.insert("it", row),
      trust: (tx: any, row: object) => tx.trusted.insert("it", row),
    }),
    { rules: { it: anybody } },
  );
  const client = connect({ mutators: { add() {}, trust() {} } });
  const cases: [want: string, row: object][] = [
    ["bad_write", { many: Array(10_000).fill("1e131071") }],
    ["bad_write", { one: "1E+100000" }],
    ["bad_write", { span: "[1,1e131071)" }],
    ["bad_write", { spans: Array(100).fill('[1,"1e1310\\71")') }],
    ["bad_write", { codes: Array(20_000).fill("") }],
    ["bad_write", { name: "é".repeat(4097) }],
    ["bad_write", { name: "a\0b" }],
    ["saved", { one: "1e300", many: Array(1000).fill("1.5e-3"), span: "[1,1e1000)", codes: Array(100).fill("a") }],
  ];
  for (const [want, values] of cases)
    for (const write of [(row: object) => client.insert("it", row), client.mutate.add]) {
      const { status, code = status } = await write({ name: crypto.randomUUID(), ...values }).outcome;
      expect.soft(code, JSON.stringify(values).slice(0, 60)).toBe(want);
    }
  expect(await client.mutate.trust({ name: "trusted", ...cases[0]![1] }).outcome).toMatchObject({ code: "bad_write" });
  expect(await client.mutate.trust({ name: "a hash", at: "(main,12e9567)" }).outcome).toEqual({ status: "saved" });
  expect(errors).toEqual([]);
});
