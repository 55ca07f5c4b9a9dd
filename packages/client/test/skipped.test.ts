import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient, defineSchema } from "../src/index.ts";
import { allColumns, startRig, tokenFor } from "./rig.ts";

const name = { kind: "text", name: "text" } as const;
const schema = defineSchema({
  handle: { key: ["name"], columns: { name } },
  note: { key: ["id"], columns: { id: { kind: "int", name: "int4", serial: true, default: true }, name } },
});

test("an insert that is skipped beside a hidden row is unknown, and the rest of its write keeps its ids", async () => {
  const rig = await startRig({
    sql: `CREATE TABLE handle (name text PRIMARY KEY); INSERT INTO handle VALUES ('kim');
      CREATE TABLE note (id serial PRIMARY KEY, name text NOT NULL);
      CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
      CREATE TRIGGER skip BEFORE INSERT ON handle FOR EACH ROW EXECUTE FUNCTION skip();`,
    more: Object.keys(schema),
    config: { rules: { handle: { write: true, ...allColumns }, note: { read: true, write: true, ...allColumns } } },
  });
  onTestFinished(() => rig.stop());
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
  const client = createClient({ ...options, schema, storage: "memory", log() {} });
  onTestFinished(() => client.close());

  let id = 0;
  const write = client.write((rows) => {
    id = rows.insert("note", { name: "new" });
    rows.insert("handle", { name: "kim" });
  });
  const edit = client.update("note", { id, name: "edited" });
  expect(await write.outcome).toMatchObject({ status: "unknown", code: "skipped" });
  expect(await edit.outcome).toMatchObject({ status: "saved" });
  expect(await rig.saved("SELECT name FROM note")).toEqual(["edited"]);
});
