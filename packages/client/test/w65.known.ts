import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { startRig, tokenFor } from "./rig.ts";

const schema = { note: { key: ["id"], columns: { id: { kind: "int", name: "int4" } } } } as const;

test("a write whose function starts slow async work and does not return it is saved whole or not at all", async () => {
  const rig = await startRig({ sql: "CREATE TABLE note (id int PRIMARY KEY);", more: ["note"] });
  onTestFinished(() => rig.stop());
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const client = createClient({ ...options, schema });
  const write = client.write((rows) => {
    rows.insert("note", { id: 1 });
    new Promise((resolve) => setTimeout(resolve, 200)).then(() => rows.insert("note", { id: 2 })).catch(() => {}); // stands for an app that only logs its unhandled rejections
  });
  await write.outcome;
  await client.close();
  expect(await rig.saved("SELECT id FROM note"), "only the early operations were saved").not.toHaveLength(1);
});
