import { expect, test } from "vitest";
import { WebSocket } from "ws";
import { claim } from "../src/index.ts";
import { tokenFor } from "./rig.ts";
import { startWorld } from "./world.ts";

test("a new token replaces only the answers of queries whose claims have changed", async () => {
  const { q, connect } = await startWorld("", []);
  let friend = 2;
  const client = connect({ token: () => tokenFor(1, { friend }) });
  const [own, other] = ["sub", "friend"].map((name) => client.watch(q.person.where("id", "=", claim(name))));
  for (const live of [own, other]) live.subscribe(() => {});
  await expect.poll(() => [own.current.status, other.current.status]).toEqual(["complete", "complete"]);
  const before = own.current.data;
  friend = 3;
  client.refreshToken();
  await expect.poll(() => other.current.data[0]?.id).toBe(3n);
  expect(own.current.data).toBe(before);
});

test("a write does not overtake a token that waits for the answer to the last", async () => {
  const { q, connect } = await startWorld("CREATE TABLE t (id int PRIMARY KEY)", ["t"]);
  const sent: { type: string; token?: string; extend?: boolean }[] = [];
  const sockets = new Set<WebSocket>();
  class Watched extends WebSocket {
    override send(text: string) {
      sockets.add(this);
      sent.push(JSON.parse(text));
      super.send(text);
    }
  }
  let token = tokenFor(1);
  const client = connect({ token: () => token, WebSocket: Watched });
  await client.fetch(q.t);
  await client.catchUp();
  for (const socket of sockets) socket.pause();
  for (const org of [1, 2]) {
    token = tokenFor(1, { org });
    client.refreshToken();
    await new Promise(setImmediate);
  }
  const write = client.insert("t", { id: 1 });
  await write.queued;
  await new Promise(setImmediate);
  for (const socket of sockets) socket.resume();
  expect(await write.outcome).toEqual({ status: "saved" });
  const before = sent.slice(
    0,
    sent.findLastIndex(({ type }) => type === "write"),
  );
  expect(before.findLast((message) => message.token && !message.extend)?.token).toBe(token);
});
