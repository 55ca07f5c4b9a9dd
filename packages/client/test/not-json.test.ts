import { expect, test } from "vitest";
import { encodeArgs } from "../src/write/mutators.ts";
import { startWorld } from "./world.ts";

const sql = "CREATE TABLE doc (id int PRIMARY KEY, meta jsonb); INSERT INTO doc VALUES (1, '{\"price\": 1}');";

// JSON has no such numbers, so the write must throw or be rejected.
test.each([NaN, Infinity])("%d inside the value of a JSON column is not saved as null", async (price) => {
  const { rig, connect } = await startWorld(sql, ["doc"]);
  const client = connect();
  const write = async () => client.update("doc", { id: 1, meta: { price } }).outcome;
  await write().catch(() => {});
  expect(await rig.saved("SELECT meta::text FROM doc"), "the number was saved as null").toEqual(['{"price": 1}']);
});

test("no row operation and no mutator's arguments lose a value that JSON cannot hold", async () => {
  const { rig, connect } = await startWorld(sql.replace("meta jsonb", "meta jsonb, parts jsonb[]"), ["doc"]);
  const client = connect({ mutators: { save() {} } });
  const cycle: unknown[] = [];
  cycle.push({ cycle });
  const lost = [
    NaN,
    -Infinity,
    Object(NaN),
    new Date(NaN),
    { toJSON: () => NaN },
    new Map([[1, 2]]),
    new Set([1]),
    /a/,
  ];
  for (const value of [...lost, new ArrayBuffer(1), new Error("no"), Promise.resolve(1), cycle]) {
    for (const row of [{ meta: value }, { meta: [{ value }] }, { parts: [value] }, { unknown: { value } }])
      expect(() => client.upsert("doc", { id: 1, ...row })).toThrow(TypeError);
    expect(() => client.mutate.save({ value })).toThrow();
  }
  for (const list of [[undefined], [() => 1], Array.from({ length: 1 })])
    for (const row of [{ meta: list }, { parts: list }])
      expect(() => client.update("doc", { id: 1, ...row })).toThrow(TypeError);
  const bytes = Uint8Array.of(1);
  for (const row of [{ meta: bytes }, { meta: { bytes } }, { parts: [bytes] }, { unknown: { bytes } }])
    expect(() => client.update("doc", { id: 1, ...row })).toThrow("bytes are not JSON");
  for (const numbers of [Float32Array.of(7), Uint8ClampedArray.of(7), BigInt64Array.of(7n)]) {
    for (const row of [{ meta: numbers }, { meta: { numbers } }, { parts: [numbers] }, { unknown: { numbers } }])
      expect(() => client.update("doc", { id: 1, ...row })).toThrow("Array is not JSON");
    expect(() => encodeArgs({ numbers })).toThrow("Array is not JSON");
  }

  const twice = { left: undefined };
  await client.update("doc", { id: 1, meta: [twice, twice, Object.create(null), new Date(0), Object(1), 2n] }).outcome;
  expect(await rig.saved("SELECT meta::text FROM doc")).toEqual(['[{}, {}, {}, "1970-01-01T00:00:00.000Z", 1, 2]']);
});
