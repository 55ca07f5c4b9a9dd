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
});

let rig: Rig;
beforeAll(async () => {
  const sql = `CREATE TABLE card (id int PRIMARY KEY, tags text[], icon bytea, doc jsonb);
    INSERT INTO card VALUES (1, '{bug}', '\\x01', '{"a": [1]}');`;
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

test("a rejected mutator that changed what it read leaves nothing in the rows that are shown", async () => {
  const client = connect();
  const live = client.watch(first);
  live.subscribe(() => {});
  await client.fetch(first);
  // This node has no backend, so it rejects every mutator.
  expect(await client.mutate.inPlace().outcome).toMatchObject({ status: "rejected" });
  expect(live.current.data).toEqual({ id: 1, tags: ["bug"], icon: Uint8Array.of(1), doc: { a: [1] } });
});
