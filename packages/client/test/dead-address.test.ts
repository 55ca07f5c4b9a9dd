import { expect, test } from "vitest";
import { statusWithin } from "./patience.ts";
import { RefusedSocket } from "./proxy.ts";
import { startWorld } from "./world.ts";

test("every client that needs HTTP connects soon, although one of its two addresses is dead", async () => {
  const { rig, connect } = await startWorld("CREATE TABLE todo (id int PRIMARY KEY)", ["todo"]);
  const dead = "127.0.0.1:1";
  const send = (url: string, request: RequestInit) =>
    url.includes(`${dead}/`) ? Promise.reject(new TypeError("refused")) : fetch(url, request);
  const options = { url: [dead, ...rig.addresses], WebSocket: RefusedSocket, fetch: send };
  const writes = Array.from({ length: 40 }, (_, id) => connect(options).insert("todo", { id }));
  const statuses = await Promise.all(writes.map((write) => statusWithin(10_000, write)));
  expect(
    statuses.filter((status) => status !== "saved"),
    "clients waited for the dead address",
  ).toEqual([]);
});
