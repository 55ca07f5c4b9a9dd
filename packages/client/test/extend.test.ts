/** A busy node may take longer over a patch than a token lasts. */
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { someIssues, startRig, tokenFor } from "./rig.ts";
import { q, schema } from "./tracker.ts";

test("a token that waits for its patch is extended by newer ones, the last of which then takes its place", async () => {
  const rig = await startRig({ sql: someIssues });
  onTestFinished(rig.stop);
  const held: (() => void)[] = [];
  const sent: object[] = [];
  class Late extends WebSocket {
    override emit(event: string, ...args: unknown[]) {
      if (event === "message" && args[1]) return !!held.push(() => super.emit(event, ...args));
      return super.emit(event, ...args);
    }
    override send(frame: string) {
      if (frame.startsWith('{"type":"token"')) sent.push(JSON.parse(frame));
      super.send(frame);
    }
  }
  let token = tokenFor(1);
  const options = { url: rig.addresses, user: 1, token: () => token, WebSocket: Late as never, connectOnServer: true };
  const client = createClient({ ...options, schema });
  onTestFinished(() => client.close());
  client.preload(q.person.limit(1));
  // First it waits for the first patch, and then for the one that answers a token.
  for (const hours of [2, 3]) {
    await expect.poll(() => held.length).toBeGreaterThan(0);
    token = tokenFor(1, {}, hours * 3600);
    client.refreshToken();
    await expect.poll(() => sent).toEqual([{ type: "token", token, extend: true }]);
    sent.length = 0;
    await expect.poll(() => (held.shift()?.(), sent)).toEqual([{ type: "token", token }]);
    sent.length = 0;
  }
});
