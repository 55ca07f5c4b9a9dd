import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { someIssues, startRig, tokenFor } from "./rig.ts";
import { q, schema } from "./tracker.ts";

test("queries far over the budget are refused alone, in a hello and later, and writes go on", async () => {
  const rig = await startRig({ sql: someIssues, config: { budget: { queries: 10 } } });
  onTestFinished(() => rig.stop());
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const client = createClient({ ...options, schema });
  onTestFinished(() => client.close());
  const errors = new Set<string>();
  client.status.subscribe(({ error }) => error && errors.add(error.code));
  for (const from of [0, 4500]) {
    const all = Array.from({ length: 4500 }, (_, i) => client.watch(q.issue.where("id", "=", from + i)));
    for (const live of all) live.subscribe(() => {});
    await expect.poll(() => errors.size > 0 || all.every(({ current }) => current.status !== "partial")).toBe(true);
    expect([...errors]).toEqual([]);
    expect(all.filter(({ current }) => current.status === "complete")).toHaveLength(from ? 0 : 10);
  }
  expect(await client.update("issue", { id: 100, title: "saved" }).outcome).toEqual({ status: "saved" });
});
