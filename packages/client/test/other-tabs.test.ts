/** What one page leaves in a browser's storage for the others. */
import { DatabaseSync } from "@photostructure/sqlite";
import { expect, test } from "vitest";
import { queries } from "../src/index.ts";
import { fakeLocks, fullDevice } from "./fake-tabs.ts";
import { schema } from "./tracker.ts";

test("the leader stores the rows again that a tab in memory has deleted", async () => {
  fakeLocks();
  const db = new DatabaseSync(":memory:");
  const newTab = fullDevice({}, db);
  const leader = newTab();
  await leader.preload(queries(schema).issue).complete;
  let full = false;
  const other = newTab((mode) => full && mode !== "read" && !(full = false) && Promise.resolve());
  await other.catchUp();
  full = true;
  await other.update("issue", { id: 110, title: "from memory" }).outcome;
  expect(other.status.current.storage).toBe("memory");
  await expect.poll(() => db.prepare("SELECT 1 FROM levada WHERE value LIKE '%issue 29%'").all()).toHaveLength(1);
});

test("a browser that has a queue purges a row without writing the others a second time", async () => {
  fakeLocks();
  const db = new DatabaseSync(":memory:");
  const newTab = fullDevice({}, db);
  const base = () => db.prepare("SELECT min(key) AS key FROM levada WHERE store = 'log'").get().key;
  const first = newTab();
  await first.preload(queries(schema).issue).complete;
  await first.update("issue", { id: 229, title: "a secret" }).outcome;
  await first.delete("issue", { id: 229 }).outcome;
  first.setOffline(true);
  await first.update("issue", { id: 110, title: "queued" }).queued;
  await first.close();
  const before = base();

  const next = newTab();
  next.setOffline(true);
  await expect.poll(() => next.status.current.connection).toBe("offline");
  await next.update("issue", { id: 110, title: "queued too" }).queued;
  expect(base()).toBe(before);
  expect(db.prepare("SELECT 1 FROM levada WHERE value LIKE '%a secret%'").all()).toEqual([]);
});

test("a tab with no listener leaves another tab's rejection to the next page", async () => {
  fakeLocks();
  const newTab = fullDevice();
  const dashboard = newTab();
  await dashboard.catchUp();
  dashboard.setOffline(true);
  const editor = newTab();
  await editor.update("issue", { id: 1, title: "an hour's work" }).queued;
  await editor.close();
  dashboard.setOffline(false);
  await dashboard.catchUp();
  await dashboard.close();
  const heard: unknown[] = [];
  const next = newTab();
  next.onFailedWrite(({ ops }) => heard.push(ops));
  await next.catchUp();
  expect(heard).toMatchObject([[{ row: { title: "an hour's work" } }]]);
});
