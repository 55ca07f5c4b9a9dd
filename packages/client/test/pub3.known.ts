import { once } from "node:events";
import { expect, test } from "vitest";
import { statusWithin } from "./patience.ts";
import { startProxy } from "./proxy.ts";
import { startWorld } from "./world.ts";

test("a client syncs behind a proxy that passes a socket's bytes only in blocks, and the rest at its close", async () => {
  const { rig, connect } = await startWorld("CREATE TABLE todo (id int PRIMARY KEY)", ["todo"]);
  const url = await startProxy(rig.addresses[0]!, async (near, far) => {
    near.pipe(far);
    const [first] = (await once(far, "data")) as [Buffer];
    const passed = first.includes("HTTP/1.1 101") ? first.indexOf("\r\n\r\n") + 4 : undefined;
    near.write(first.subarray(0, passed));
    if (!passed) return far.pipe(near);
    let held = first.subarray(passed);
    far.on("close", () => near.end(held));
    return far.on("data", (bytes: Buffer) => {
      held = Buffer.concat([held, bytes]);
      for (; held.length >= 4096; held = held.subarray(4096)) near.write(held.subarray(0, 4096));
    });
  });
  expect(await statusWithin(30_000, connect({ url, fetch }).insert("todo", { id: 1 })), "it never fell back").toBe(
    "saved",
  );
});
