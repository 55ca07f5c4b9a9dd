/** An app that attaches photos to jobs, and its rig. */
import type { DatabaseSync } from "@photostructure/sqlite";
import { randomBytes } from "node:crypto";
import { afterAll, beforeAll, beforeEach, onTestFinished } from "vitest";
import { WebSocket } from "ws";
import { startAttachments, type Upload } from "../src/attachments.ts";
import { createClient, defineMutators, defineSchema, queries, type StorageDriver, type Write } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { startRig, tokenFor, type Rig } from "./rig.ts";

const int = { kind: "int", name: "int4" } as const;
const text = { kind: "text", name: "text", nullable: true } as const;
const id = { ...int, serial: true, default: true } as const;
export const schema = defineSchema({
  job: { key: ["id"], columns: { id, title: text, cover: text } },
  photo: { key: ["id"], columns: { id, job_id: int, file: text, caption: text } },
  scan: { key: ["id"], columns: { id: int, file: text, caption: text } },
  mark: {
    key: ["id"],
    columns: { id: int, scan_id: int, file: text },
    relations: { scan: { table: "scan", on: { id: "scan_id" }, one: true } },
  },
});
export const q = queries(schema);
const mutators = defineMutators(schema, {
  snap: (tx, row: { id: number; file: string }) => tx.insert("photo", { ...row, job_id: 1 }),
  print: (_tx, _args: { photo: number }) => {},
});

export let rig: Rig;
beforeAll(async () => {
  const sql = `CREATE TABLE job (id serial PRIMARY KEY, title text, cover text);
    CREATE TABLE photo (id serial PRIMARY KEY, job_id int NOT NULL REFERENCES job, file text, caption text);
    CREATE TABLE scan (id int PRIMARY KEY, file text, caption text);
    CREATE TABLE mark (id int PRIMARY KEY, scan_id int NOT NULL REFERENCES scan ON DELETE CASCADE, file text);
    SELECT setval('job_id_seq', 100), setval('photo_id_seq', 100)`;
  rig = await startRig({ sql, more: Object.keys(schema) });
});
afterAll(() => rig.stop());
beforeEach(async () => {
  await rig.sql(
    "DELETE FROM mark; DELETE FROM scan; DELETE FROM photo; DELETE FROM job; INSERT INTO job VALUES (1, 'boiler')",
  );
  await rig.caughtUp();
});

type Database = InstanceType<typeof DatabaseSync>;
export const onFile = (db: Database) => sqliteStorage((sql, params) => db.prepare(sql).all(...params));
export const partsIn = (db: Database) =>
  db.prepare("SELECT 1 FROM levada WHERE store = 'meta' AND key BETWEEN 3 AND 1e17").all();
export const savedFiles = () => rig.saved("SELECT file FROM photo ORDER BY id");
export const codes = async (writes: Write[]) =>
  (await Promise.all(writes.map(({ outcome }) => outcome))).map((one) => ("code" in one ? one.code : one.status));

export function connect(storage: StorageDriver | "memory") {
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const client = createClient({ ...options, schema, mutators, storage });
  onTestFinished(() => client.close());
  return client;
}

export function load(storage: StorageDriver | "memory", upload: (upload: Upload) => Promise<unknown>, offline = false) {
  const client = connect(storage);
  const files = startAttachments(client, { upload });
  if (offline) client.setOffline(true);
  const photos = client.watch(q.photo);
  photos.subscribe(() => {});
  client.preload(q.job);
  const attach = (bytes: Uint8Array = randomBytes(10), row: { job_id?: number } = {}) => {
    const key = files.add(bytes);
    return { key, ...client.insert("photo", { job_id: 1, file: key, ...row }) };
  };
  return { client, files, photos, attach };
}
