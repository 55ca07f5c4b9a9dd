/** A real Postgres, a real node and a real client, for some further tables. The schema is the one that `levada generate` writes. */
import { execFileSync } from "node:child_process";
import { runInThisContext } from "node:vm";
import { onTestFinished } from "vitest";
import { WebSocket } from "ws";
import { binary } from "../../testing/dev.ts";
import { createClient, queries } from "../src/index.ts";
import { startRig, tokenFor } from "./rig.ts";

export async function startWorld(sql: string, more: string[], config?: object) {
  const rig = await startRig({ sql, more, config });
  onTestFinished(() => rig.stop());
  const flags = ["--upstream", rig.upstream, "--config", `${rig.files}/levada.json`];
  const module = execFileSync(binary, ["generate", ...flags], { encoding: "utf8" });
  const [, tables] = /defineSchema\((\{.*?\n\})\)/s.exec(module)!;
  const schema = runInThisContext(`(${tables})`);
  function connect(options: object = {}): any {
    const given = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
    const client = createClient({ ...given, schema, ...options });
    onTestFinished(() => client.close());
    return client;
  }
  return { rig, schema, q: queries(schema) as any, connect };
}
