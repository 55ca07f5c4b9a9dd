import { expect, test } from "vitest";
import { RefusedSocket } from "./proxy.ts";
import { startWorld } from "./world.ts";

test("the fallback connects on Android, where React Native sends no body that lacks a type", async () => {
  const { connect } = await startWorld("CREATE TABLE todo (id int PRIMARY KEY)", ["todo"]);
  const types = new Set<string | null>();
  const send = (url: string, request: RequestInit) => (
    types.add(new Headers(request.headers).get("content-type")),
    fetch(url, request)
  );
  const { outcome } = connect({ WebSocket: RefusedSocket, fetch: send }).insert("todo", { id: 1 });
  expect([(await outcome).status, ...types]).toEqual(["saved", "text/plain"]);
});
