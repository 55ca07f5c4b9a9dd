import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { startRig, tokenFor } from "./rig.ts";

const id = { kind: "int", name: "int8", serial: true, default: true } as const;
const schema = { note: { key: ["id"], columns: { id, body: { kind: "text", name: "text" } } } } as const;

test("a temporary id that is kept across a reload without storage is never saved", async () => {
  const rig = await startRig({ sql: "CREATE TABLE note (id bigserial PRIMARY KEY, body text);", more: ["note"] });
  onTestFinished(() => rig.stop());
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  async function insertInNewPage(body: string) {
    vi.resetModules();
    const client = (await import("../src/index.ts")).createClient({ ...options, schema });
    const write = client.insert("note", { body });
    const outcome = await write.outcome;
    await client.close();
    return { id: write.id, outcome };
  }
  const { id: temporary } = await insertInNewPage("first");
  await expect.poll(() => rig.saved("SELECT body FROM note")).toEqual(["first"]);
  expect((await insertInNewPage(`see ${temporary}`)).outcome).toMatchObject({ code: "missing_id" });
});
