/** The stated limit of a write holds for bytes too. */
import { DatabaseSync } from "@photostructure/sqlite";
import { createHash, randomBytes } from "node:crypto";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient, defineSchema, queries } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { startRig, tokenFor } from "./rig.ts";

const schema = defineSchema({
  photo: { key: ["id"], columns: { id: { kind: "int", name: "int4" }, data: { kind: "bytes", name: "bytea" } } },
});
const md5 = (bytes: Uint8Array) => createHash("md5").update(bytes).digest("hex");

test("1 MiB of any bytes is shown, outlives a reload and is saved, and more is refused on the spot", async () => {
  const rig = await startRig({ sql: "CREATE TABLE photo (id int PRIMARY KEY, data bytea)", more: ["photo"] });
  onTestFinished(rig.stop);
  const db = new DatabaseSync(":memory:");
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const load = () =>
    createClient({ ...options, schema, storage: sqliteStorage((sql, params) => db.prepare(sql).all(...params)) });
  // In hexadecimal, the last is all digits, like a temporary id.
  const photos = [randomBytes(1 << 20), Buffer.alloc(1 << 20), Buffer.alloc(1 << 20, 0x55)];

  const first = load();
  first.setOffline(true);
  for (const [id, data] of photos.entries()) expect(await first.insert("photo", { id, data }).queued).toBe(true);
  const large = first.insert("photo", { id: 9, data: randomBytes(3_000_000) });
  expect(await large.outcome).toMatchObject({ code: "too_large", message: expect.stringContaining("1 MiB of bytes") });
  await first.close();

  const client = load();
  onTestFinished(() => client.close());
  await client.loaded;
  expect(client.watch(queries(schema).photo).current.data.map(({ data }) => md5(data))).toEqual(photos.map(md5));
  await client.catchUp();
  expect(await rig.saved("SELECT md5(data) FROM photo ORDER BY id")).toEqual(photos.map(md5));
});
