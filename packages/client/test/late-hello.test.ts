/** The hello travels in the upgrade request, so a dial that the client has given up can still reach a node. */
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { q, schema } from "./tracker.ts";

let rig: Rig;
beforeAll(async () => {
  rig = await startRig({ sql: someIssues });
});
afterAll(() => rig.stop());

test("a client is not stopped by the hellos of dials that it gave up", async () => {
  let hold = false;
  const held: string[][] = [];
  class Held extends WebSocket {
    constructor(url: string, protocols: string[]) {
      super(hold ? "ws://127.0.0.1:1" : url, protocols);
      if (hold) held.push(protocols);
      hold = false;
    }
  }
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket: Held as never, connectOnServer: true };
  const client = createClient({ ...options, schema, log() {} });
  onTestFinished(() => client.close());
  await client.fetch(q.person.limit(1));
  hold = true;
  [true, false].forEach(client.setOffline);
  await expect.poll(() => held.length).toBe(1);
  await client.catchUp();
  for (let times = 0; times < 2; times++) {
    const states: string[] = [];
    const stop = client.status.subscribe(({ connection }) => connection !== states.at(-1) && states.push(connection));
    const late = new WebSocket(`ws://${rig.addresses[0]}/sync`, held[0]);
    onTestFinished(() => late.close());
    await expect.poll(() => states.slice(-2)).toEqual(["connecting", "online"]);
    stop();
  }
});
