import { expect, test } from "vitest";
import { startBackend } from "./backend.ts";

/** As in a bundle, this library's code is in no folder of its own. */
const track = () => void (async () => await new Promise(() => {}))();

test("a bundled library whose work has once left tx alone is no longer waited for", async () => {
  const waits: unknown[] = [];
  const { post } = await startBackend("SELECT", track, { onError: (error) => waits.push(error) });
  expect([await post(), await post(crypto.randomUUID())]).toEqual(["done", "done"]);
  expect(waits.length, "each write waited for the library").toBeLessThan(2);
});
