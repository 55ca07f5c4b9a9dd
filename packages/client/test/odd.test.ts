/** No value stops a client from syncing. At worst it costs the one query that cannot be answered on it. */
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { createClient, defineSchema, queries, type Query } from "../src/index.ts";
import { decodeArgs, encodeArgs } from "../src/write/mutators.ts";
import { like } from "../src/view/like.ts";
import { View } from "../src/view/view.ts";
import { startRig, tokenFor, type Rig } from "./rig.ts";

const schema = defineSchema({
  card: {
    key: ["id"],
    columns: { id: { kind: "int", name: "int4" }, doc: { kind: "json", name: "jsonb", nullable: true } },
  },
});
const { card } = queries(schema);

let rig: Rig;
beforeAll(async () => {
  rig = await startRig({ sql: "CREATE TABLE card (id int PRIMARY KEY, doc jsonb);", more: ["card"] });
});
afterAll(() => rig.stop());

async function watching<Data>(query: Query<Data>) {
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const client = createClient({ ...options, schema });
  onTestFinished(() => client.close());
  const live = client.watch(query);
  live.subscribe(() => {});
  await client.fetch(query);
  return { client, live };
}

test("a field named $bigint passes through a mutator's arguments and result as it is", () => {
  const value = [{ $bigint: "red" }, { $bigint: "12" }, { $$bigint: { $bigint: 3n } }, -(2n ** 70n)];
  expect(decodeArgs(encodeArgs(value))).toEqual(value);
  expect(decodeArgs({ $bigint: "red" }), "from a backend that does not escape it").toEqual({ $bigint: "red" });
});

test("a pattern may have 50,000 underscores", () => {
  expect([50_000, 49_999].map((n) => like("_".repeat(50_000))("é".repeat(n)))).toEqual([true, false]);
});

test("a path of JSON is tested in a value with millions of escapes", async () => {
  const { live } = await watching(card.where(["doc", "kind"], "=", "log"));
  await rig.sql("INSERT INTO card VALUES (1, jsonb_build_object('kind', 'log', 'text', repeat(E'\\n', 4000000)))");
  await expect.poll(() => live.current.data.length).toBe(1);
});

test("a query whose view throws is refused until it can be answered again, and writes go on", async () => {
  const { client, live } = await watching(card.where("id", "=", 2));
  const update = vi.spyOn(View.prototype, "update").mockImplementationOnce(() => {
    throw new RangeError("too odd");
  });
  onTestFinished(() => update.mockRestore());
  const write = client.insert("card", { id: 2 });
  expect(live.current).toMatchObject({ status: "refused", reason: { message: expect.stringContaining("too odd") } });
  expect(await write.outcome).toMatchObject({ status: "saved" });
  expect(live.current).toEqual({ status: "complete", data: [{ id: 2, doc: null }] });
});

test.each([
  ["a_", "a日"],
  ["%a", "ba"],
  ["ab", "ab"],
])("a pattern may have 8 KiB of %s", (pattern, text) => {
  expect([4096, 4095].map((n) => like(pattern.repeat(4096))(text.repeat(n)))).toEqual([true, false]);
});
