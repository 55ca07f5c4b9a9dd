import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { expect, test } from "vitest";
import { statusWithin } from "./patience.ts";
import { startProxy } from "./proxy.ts";
import { tokenFor } from "./rig.ts";
import { startWorld } from "./world.ts";

test("a write is saved although it takes longer to send than a token lasts", async () => {
  const { rig, connect } = await startWorld("CREATE TABLE scan (id int PRIMARY KEY, data bytea)", ["scan"]);
  const url = await startProxy(rig.addresses[0]!, async (near, far) => {
    far.pipe(near);
    for await (const bytes of near as AsyncIterable<Buffer>)
      for (let from = 0; from < bytes.length; from += 1600)
        await sleep(50, far.write(bytes.subarray(from, from + 1600)));
  });
  const client = connect({ url, token: () => tokenFor(1, {}, 8) });
  const write = client.insert("scan", { id: 1, data: new Uint8Array(randomBytes(300_000)) });
  expect(await statusWithin(45_000, write), "the write outlasted each token").toBe("saved");
});
