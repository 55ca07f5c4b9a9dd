import { expect, onTestFinished } from "vitest";
import { WebSocket } from "ws";
import { createClient, defineSchema } from "../src/index.ts";
import { faultyDisk } from "./disk.ts";
import { startRig, tokenFor } from "./rig.ts";

const id = { kind: "int", name: "int4", serial: true, default: true } as const;
const parent = { kind: "int", name: "int4", nullable: true } as const;
export const schema = defineSchema({ note: { key: ["id"], columns: { id, parent } } });

/** An offline client with a queued insert, on a device that a test can fill. */
export async function queuedParent(sharedByTabs = false) {
  const rig = await startRig({ sql: "CREATE TABLE note (id serial PRIMARY KEY, parent int);", more: ["note"] });
  onTestFinished(() => rig.stop());
  const disk = faultyDisk(sharedByTabs, () => true);
  function load() {
    const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
    const client = createClient({ ...options, schema, storage: disk.driver(() => false) });
    onTestFinished(() => client.close());
    return client;
  }
  const client = load();
  await client.catchUp();
  client.setOffline(true);
  const parent = client.insert("note", {});
  expect(await parent.queued).toBe(true);
  return { disk, load, client, parent };
}
