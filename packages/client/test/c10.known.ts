/** A device with a large replica gets back in sync over a slow uplink. Its downlink is fast. */
import { once } from "node:events";
import { connect, createServer, type AddressInfo } from "node:net";
import { DatabaseSync } from "@photostructure/sqlite";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { startRig, tokenFor, type Rig } from "./rig.ts";
import { q, schema } from "./tracker.ts";

/** 256 kbit/s, which link.ts names as the slowest link that it waits for. */
const UPLINK_BYTES_PER_S = 32_000;

let rig: Rig;
beforeAll(async () => {
  const sql = "INSERT INTO comment SELECT n, n % 6, 1, 'comment ' || n FROM generate_series(1, 240000) n;";
  rig = await startRig({ sql });
});
afterAll(() => rig.stop());

async function slowUplink() {
  const [host, port] = rig.addresses[0]!.split(":");
  const counts = { sockets: 0 };
  const server = createServer((device) => {
    counts.sockets++;
    const node = connect(Number(port), host!);
    let waiting = Buffer.alloc(0);
    const timer = setInterval(() => {
      if (waiting.length > 0) node.write(waiting.subarray(0, UPLINK_BYTES_PER_S / 10));
      waiting = waiting.subarray(UPLINK_BYTES_PER_S / 10);
    }, 100);
    const end = () => (clearInterval(timer), device.destroy(), node.destroy());
    device
      .on("data", (bytes) => (waiting = Buffer.concat([waiting, bytes])))
      .on("error", end)
      .on("close", end);
    node.on("error", end).pipe(device);
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  onTestFinished(() => void server.close());
  return { url: `127.0.0.1:${(server.address() as AddressInfo).port}`, counts };
}

test.each([false, true])(
  "a write is saved, with 240,000 rows open (the device has them already: %s)",
  async (returning) => {
    const db = new DatabaseSync(":memory:");
    const storage = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
    const options = { schema, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, storage, log() {} };
    const parts = [0, 1, 2, 3, 4, 5].map((part) => q.comment.where("issue_id", "=", part));
    if (returning) {
      const before = createClient({ ...options, url: rig.addresses });
      await Promise.all(parts.map((part) => before.preload(part).complete));
      await before.close();
    }
    const { url, counts } = await slowUplink();
    const client = createClient({ ...options, url });
    onTestFinished(() => client.close());
    for (const part of parts) client.preload(part);
    const errors = new Set<string>();
    client.status.subscribe(({ error }) => error && errors.add(error.code));
    const write = client.update("comment", { id: 1, body: "hello" });
    const late = new Promise((resolve) => setTimeout(resolve, 70_000, "still pending after 70 s").unref());
    const outcome = await Promise.race([write.outcome, late]);
    expect(outcome, `after ${counts.sockets} sockets, ended as: ${[...errors]}`).toEqual({ status: "saved" });
  },
);
