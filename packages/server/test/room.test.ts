import { expect, test, vi } from "vitest";
import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

test("a write that has hung before runs out of turn only while the pool has connections to spare", async () => {
  const { pool, post } = await startBackend("", () => {});
  const taken = await Promise.all([1, 2, 3, 4].map(() => pool.connect()));
  const whileBusy = await post("c", { optional: true });
  for (const connection of taken) connection.release();
  expect([whileBusy, await post("c", { optional: true })]).toEqual([429, "done"]);
});

test("a mutator gives up on a lock sooner while many others wait for a connection", async () => {
  const patience: string[] = [];
  const { pool, post } = await startBackend("", async (tx) => {
    patience.push((await sql<{ ms: string }>(tx, "SELECT current_setting('lock_timeout') AS ms"))[0]!.ms);
  });
  await post("first");
  const taken = await Promise.all(Array.from({ length: 10 }, () => pool.connect()));
  const posts = Array.from({ length: 11 }, (_, i) => post(`c${i}`));
  await vi.waitFor(() => expect(pool.waitingCount).toBe(posts.length), 30_000);
  taken.pop()!.release();
  await Promise.all(posts);
  for (const connection of taken) connection.release();
  expect([patience[0], patience[1], patience.at(-1)]).toEqual(["2s", "250ms", "2s"]);
});
