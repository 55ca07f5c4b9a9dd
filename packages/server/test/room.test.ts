import { expect, test } from "vitest";
import { startBackend } from "./backend.ts";

test("a write that has hung before runs out of turn only while the pool has connections to spare", async () => {
  const { pool, post } = await startBackend("", () => {});
  const taken = await Promise.all([1, 2, 3, 4].map(() => pool.connect()));
  const whileBusy = await post("c", { optional: true });
  for (const connection of taken) connection.release();
  expect([whileBusy, await post("c", { optional: true })]).toEqual([429, "done"]);
});
