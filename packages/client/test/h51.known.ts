import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient, defineSchema } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { startRig, tokenFor } from "./rig.ts";

const schema = defineSchema({
  reading: {
    key: ["id"],
    columns: { id: { kind: "int", name: "int8", serial: true, default: true }, body: { kind: "text", name: "text" } },
  },
});

test("a queued child is saved though more results than the ledger holds came while the disk was full", async () => {
  const rig = await startRig({ sql: "CREATE TABLE reading (id bigserial PRIMARY KEY, body text);", more: ["reading"] });
  onTestFinished(() => rig.stop());
  const db = new DatabaseSync(":memory:");
  let full = false;
  const storage = sqliteStorage((sql, params) => {
    if (full && /^(REPLACE|DELETE)/.test(sql)) throw new Error("database or disk is full");
    return db.prepare(sql).all(...params);
  });
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  class Losing extends WebSocket {
    override send(message: string) {
      if (!String(message).includes("child of")) super.send(message);
    }
  }
  const client = createClient({ ...options, schema, storage, WebSocket: Losing as typeof WebSocket });
  await client.catchUp();
  client.setOffline(true);
  const parent = client.insert("reading", { body: "parent" });
  const imports = Array.from({ length: 6 }, () =>
    client.write((rows) => Array.from({ length: 1000 }, () => rows.insert("reading", { body: "imported" }))),
  );
  await client.insert("reading", { body: `child of ${parent.id}` }).queued;
  full = true;
  client.setOffline(false);
  expect(await imports.at(-1)!.outcome).toMatchObject({ status: "saved" });
  await client.close();

  full = false;
  const after = createClient({ ...options, schema, storage });
  onTestFinished(() => after.close());
  await after.catchUp();
  expect(await rig.saved("SELECT count(*) FROM reading"), "the child was not saved").toEqual(["6002"]);
});
