import { expect, test } from "vitest";
import { WebSocket } from "ws";
import { startWorld } from "./world.ts";

test("of many rows that look like copies only the first waits", async () => {
  const sql = "CREATE TABLE todo (id int PRIMARY KEY, done bool NOT NULL DEFAULT false)";
  const { q, connect } = await startWorld(sql, ["todo"]);
  let frames = 0;
  /** How many frames had come when each write was sent. */
  const rounds = new Set<number>();
  class Counting extends WebSocket {
    constructor(...args: ConstructorParameters<typeof WebSocket>) {
      super(...args);
      this.addEventListener("message", () => frames++);
    }
    override send(text: string) {
      if (text.startsWith('{"type":"write"')) rounds.add(frames);
      super.send(text);
    }
  }
  const client = connect({ WebSocket: Counting });
  await client.preload(q.todo).complete;
  await client.insert("todo", { id: -1 }).outcome;
  await client.fetch(q.todo);
  client.setOffline(true);
  rounds.clear();
  const writes = [];
  for (let id = 0; id < 100; id++) {
    writes.push(client.insert("todo", id % 2 ? { id, done: false } : { id }));
    await writes[id].queued;
  }
  client.setOffline(false);
  for (const { outcome } of writes) expect(await outcome).toEqual({ status: "saved" });
  expect(rounds.size, "each copy waited a round trip").toBeLessThan(3);
});
