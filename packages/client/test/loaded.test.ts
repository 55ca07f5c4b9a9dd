import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { createClient, defineMutators, queries } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { tokenFor } from "./rig.ts";

const schema = { note: { key: ["id"], columns: { id: { kind: "int", name: "int4" } } } } as const;
const notes = queries(schema).note;
const mutators = defineMutators(schema, {
  async add(tx) {
    await tx.insert("note", { id: (await tx.read(notes)).length + 1 });
  },
});

test("a tab that does not lead is loaded only once it shows the stored writes, mutators among them", async () => {
  // Another tab keeps the lead.
  const request = async (name: string, work: () => unknown) =>
    name.endsWith("leader") ? new Promise(() => {}) : work();
  vi.stubGlobal("navigator", { locks: { request } });
  onTestFinished(() => void vi.unstubAllGlobals());
  const db = new DatabaseSync(":memory:");
  const storage = { ...sqliteStorage((sql, params) => db.prepare(sql).all(...params)), sharedByTabs: true };
  const options = { url: "ws://127.0.0.1:1", user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };

  const first = createClient({ ...options, schema, mutators, storage });
  expect(await Promise.all([1, 2, 3].map(() => first.mutate.add().queued))).toEqual([true, true, true]);
  await first.close();

  const second = createClient({ ...options, schema, mutators, storage });
  onTestFinished(() => second.close());
  const fetched = second.fetch(notes.local());
  await second.loaded;
  const shown = { pending: second.status.current.pendingWrites, fetched: (await fetched).length };
  expect(shown, "it was loaded before it showed what was stored").toEqual({ pending: 3, fetched: 3 });
});
