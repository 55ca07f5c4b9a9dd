import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { startRig, tokenFor } from "./rig.ts";

test("a commit that throws and yet stands while the client closes costs no write that uses its id", async () => {
  const sql = "CREATE TABLE note (id serial PRIMARY KEY, parent int REFERENCES note);";
  const rig = await startRig({ sql, more: ["note"] });
  onTestFinished(() => rig.stop());
  const id = { kind: "int", name: "int4", serial: true, default: true } as const;
  const parent = { kind: "int", name: "int4", nullable: true } as const;
  const schema = { note: { key: ["id"], columns: { id, parent } } } as const;
  const db = new DatabaseSync(":memory:");
  let [fault, hasWrite] = [undefined as (() => void) | undefined, false];
  const storage = sqliteStorage((sql, params) => {
    const rows = db.prepare(sql).all(...params);
    hasWrite ||= !!fault && sql.startsWith("REPLACE") && params[1] === "writes";
    if (!hasWrite || sql !== "COMMIT") return rows;
    fault!();
    [fault, hasWrite] = [undefined, false];
    throw new Error("disk I/O error");
  });
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const first = createClient({ ...options, schema, storage });
  await first.catchUp();
  first.setOffline(true);
  await new Promise<void>((closed) => {
    const write = first.insert("note", { parent: null });
    fault = () => {
      first.insert("note", { parent: write.id });
      void first.close().then(closed);
    };
  });

  const second = createClient({ ...options, schema, storage });
  onTestFinished(() => second.close());
  await second.catchUp();
  expect(await rig.saved("SELECT id FROM note"), "the child was not saved").toHaveLength(2);
});
