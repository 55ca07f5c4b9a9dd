import { createClient, queries } from "@levada/client";
import pg from "pg";
import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { tokenFor } from "../../client/test/rig.ts";
import { schema } from "../../client/test/tracker.ts";
import { RetryLater, sql } from "../src/index.ts";
import { sleep, startBackend } from "./real-backend.ts";

test("a queue that drains is replayed in step with the time that takes, and not once for each write", async () => {
  const { rig, stop } = await startBackend("", { add() {} });
  onTestFinished(stop);
  let runs = 0;
  const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
  const client = createClient({ ...options, mutators: { add: () => void runs++ }, log() {} });
  onTestFinished(() => client.close());
  client.setOffline(true);
  const writes = Array.from({ length: 1000 }, () => client.mutate.add());
  const began = performance.now();
  client.setOffline(false);
  await Promise.all(writes.map((write) => write.outcome));
  expect(runs).toBeLessThan(10 * writes.length + 2 * (performance.now() - began));
});

test("a mutator that runs SQL and returns a value takes no more round trips than a plain transaction", async () => {
  const { connect, stop } = await startBackend("", { add: (tx) => sql(tx, "SELECT 1 AS n") });
  onTestFinished(stop);
  const client = connect(1);
  const sent = vi.spyOn(pg.Client.prototype, "query");
  onTestFinished(() => sent.mockRestore());
  const outcomes = await Promise.all(Array.from({ length: 200 }, () => client.mutate.add!(null).outcome));
  expect(outcomes).toMatchObject(Array(200).fill({ status: "saved", value: [{ n: 1 }] }));
  const runs = sent.mock.calls.filter(([query]: any) => query.text === "SELECT 1 AS n");
  // A connection's settings are read once.
  const others = sent.mock.calls.filter(([query]) => !String(query).includes("pg_show_all_settings"));
  expect([runs.length, others.length]).toEqual([200, 3 * 200]);
});

test("a long queue that is stuck delays nothing that the client is shown", async () => {
  const { rig, connect, errors, stop } = await startBackend("", { add: () => Promise.reject(new RetryLater("down")) });
  onTestFinished(stop);
  const client = connect(1);
  for (let i = 0; i < 237; i++) client.mutate.add!(null);
  await expect.poll(() => errors.length).toBeGreaterThan(0);

  const timers = vi.spyOn(globalThis, "setTimeout");
  onTestFinished(() => timers.mockRestore());
  await rig.sql("UPDATE person SET name = 'new' WHERE id = 1");
  await expect
    .poll(() => client.fetch(queries(schema).person.where("id", "=", 1).one()))
    .toMatchObject({ name: "new" });
  expect(timers, "a patch waited a millisecond for each write").not.toHaveBeenCalledWith(expect.anything(), 237);
});

test("a client's mutators run one after another, in order, even if each waits for another service", async () => {
  const steps: string[] = [];
  const ask = async (_: unknown, n: number) => void (steps.push(`begin ${n}`), await sleep(5), steps.push(`end ${n}`));
  const { connect, stop } = await startBackend("", { ask });
  onTestFinished(stop);
  const [client, numbers] = [connect(1), Array.from({ length: 50 }, (_, n) => n)];
  await Promise.all(numbers.map((n) => client.mutate.ask!(n).outcome));
  expect(steps).toEqual(numbers.flatMap((n) => [`begin ${n}`, `end ${n}`]));
});
