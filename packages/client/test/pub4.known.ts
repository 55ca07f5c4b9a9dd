import { expect, test } from "vitest";
import { statusWithin } from "./patience.ts";
import { RefusedSocket } from "./proxy.ts";
import { startWorld } from "./world.ts";

test("a client on HTTP sends its queue through a firewall that refuses bodies of over 8 KiB", async () => {
  const { connect } = await startWorld("CREATE TABLE todo (id int PRIMARY KEY, title text)", ["todo"]);
  const firewall = async (url: string, request: RequestInit) =>
    (request.body as Uint8Array).length > 8192 ? new Response("", { status: 403 }) : fetch(url, request);
  const client = connect({ WebSocket: RefusedSocket, fetch: firewall });
  const writes = Array.from({ length: 400 }, (_, id) => client.insert("todo", { id, title: "x".repeat(100) }));
  expect(await statusWithin(30_000, writes.at(-1)), "the queue did not pass the firewall").toBe("saved");
});
