/** What the app's functions do reaches a write whole or not at all, and never reaches the rows that queries show. */
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient, defineMutators, defineSchema, queries, type RowWriter } from "../src/index.ts";
import { startRig, tokenFor, type Rig } from "./rig.ts";

const schema = defineSchema({
  card: {
    key: ["id"],
    columns: {
      id: { kind: "int", name: "int4" },
      tags: { kind: "array", name: "_text", elem: { kind: "text", name: "text" }, nullable: true },
      icon: { kind: "bytes", name: "bytea", nullable: true },
      doc: { kind: "json", name: "jsonb", nullable: true },
      big: { kind: "json", name: "jsonb", nullable: true },
    },
  },
});
const first = queries(schema).card.where("id", "=", 1).one();
const mutators = defineMutators(schema, {
  async inPlace(tx) {
    const card = (await tx.read(first))!;
    (card.tags as string[]).push("urgent");
    card.icon![0] = 9;
    (card.doc as { a: number[] }).a.pop();
    await tx.update("card", card);
  },
  async countUp(tx) {
    const card = (await tx.read(first))!;
    (card.big as { $number: string }).$number = "1234567890123456790";
    await tx.update("card", card);
  },
  take(_tx, _args: unknown) {},
});

let rig: Rig;
beforeAll(async () => {
  const sql = `CREATE TABLE card (id int PRIMARY KEY, tags text[], icon bytea, doc jsonb, big jsonb);
    INSERT INTO card VALUES (1, '{bug}', '\\x01', '{"a": [1]}', '1234567890123456789');`;
  rig = await startRig({ sql, more: ["card"] });
});
afterAll(() => rig.stop());

function connect() {
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const client = createClient({ ...options, schema, mutators });
  onTestFinished(() => client.close());
  return client;
}

test("a write whose function is async throws, and saves nothing", async () => {
  const client = connect();
  const awaiting = async (rows: RowWriter<typeof schema>) => {
    await rows.insert("card", { id: 2 });
    await rows.insert("card", { id: 3 });
  };
  expect(() => client.write(awaiting)).toThrow("all its operations at once");
  expect(() => client.write((rows) => [rows].map(awaiting))).toThrow("all its operations at once");
  await client.catchUp();
  expect(await rig.saved("SELECT id FROM card")).toEqual(["1"]);
});

test("an operation after its write's function has returned throws", () => {
  let kept!: RowWriter<typeof schema>;
  connect().write((rows) => void (kept = rows));
  expect(() => kept.delete("card", { id: 1 })).toThrow("all its operations at once");
});

test.each([0, 1])("a write with %i operations is rejected whole if more come after an await", async (early) => {
  const client = connect();
  const live = client.watch(queries(schema).card.where("id", ">", 1));
  live.subscribe(() => {});
  const failed: string[] = [];
  client.onFailedWrite(({ code }) => failed.push(code));
  const write = client.write((rows) => {
    if (early) rows.insert("card", { id: 2 });
    void (async () => {
      for (let i = 0; i < 100; i++) await i;
      rows.insert("card", { id: 3 });
    })().catch(() => {}); // stands for an app that only logs its unhandled rejections
  });
  const next = client.update("card", { id: 1, tags: ["bug"] });
  expect(await write.outcome).toMatchObject({ status: "rejected", code: "late_operation" });
  expect([await write.queued, failed, live.current.data]).toEqual([false, ["late_operation"], []]);
  expect(await next.outcome).toEqual({ status: "saved" });
  expect(await rig.saved("SELECT id FROM card")).toEqual(["1"]);
});

test("a rejected mutator that changed what it read leaves nothing in the rows that are shown", async () => {
  const client = connect();
  const live = client.watch(first);
  live.subscribe(() => {});
  await client.fetch(first);
  // This node has no backend, so it rejects every mutator.
  expect(await client.mutate.inPlace().outcome).toMatchObject({ status: "rejected" });
  expect(await client.mutate.countUp().outcome).toMatchObject({ status: "rejected" });
  const big = { $number: "1234567890123456789" };
  expect(live.current.data).toEqual({ id: 1, tags: ["bug"], icon: Uint8Array.of(1), doc: { a: [1] }, big });
});

test.each([NaN, { price: Infinity }, [[1, -Infinity]]])("a mutator is not given null in place of %o", (args) => {
  const client = connect();
  expect(() => client.mutate.take(args)).toThrow(/(NaN|Infinity) is not JSON/);
  expect(client.status.current.pendingWrites).toBe(0);
});
