import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { startRig, tokenFor } from "./rig.ts";

const id = { kind: "int", name: "int8", serial: true, default: true } as const;
const schema = { note: { key: ["id"], columns: { id, body: { kind: "text", name: "text" } } } } as const;

test("a temporary id that is kept across a reload without storage is an ordinary number", async () => {
  const rig = await startRig({ sql: "CREATE TABLE note (id bigserial PRIMARY KEY, body text);", more: ["note"] });
  onTestFinished(() => rig.stop());
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  async function insertInNewPage(body: string) {
    vi.resetModules();
    const client = (await import("../src/index.ts")).createClient({ ...options, schema });
    const write = client.insert("note", { body });
    await write.outcome;
    await client.close();
    return write.id;
  }
  const body = `see ${await insertInNewPage("first")}`;
  await insertInNewPage(body);
  expect(await rig.saved("SELECT body FROM note")).toContain(body);
});
