import { DatabaseSync } from "@photostructure/sqlite";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { someIssues, startRig, tokenFor } from "./rig.ts";
import { schema } from "./tracker.ts";

test("a client whose file is no database writes from memory", async () => {
  const rig = await startRig({ sql: someIssues });
  onTestFinished(() => rig.stop());
  const folder = mkdtempSync(`${tmpdir()}/levada-`);
  onTestFinished(() => rmSync(folder, { recursive: true }));
  writeFileSync(`${folder}/db`, "x".repeat(8192));
  const db = new DatabaseSync(`${folder}/db`);
  const storage = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const client = createClient({ ...options, schema, storage });
  const outcome = await client.update("issue", { id: 100, title: "new" }).outcome;
  await client.close();
  expect(outcome, "the write was refused").toEqual({ status: "saved" });
});
