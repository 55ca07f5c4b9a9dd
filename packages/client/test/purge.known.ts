import { DatabaseSync } from "@photostructure/sqlite";
import { expect, test } from "vitest";
import { queries } from "../src/index.ts";
import { fakeLocks, fullDevice, rig } from "./fake-tabs.ts";
import { schema } from "./tracker.ts";

test("a revoked row leaves a browser's storage at the next start, also while a write is queued", async () => {
  fakeLocks();
  const db = new DatabaseSync(":memory:");
  const newTab = fullDevice({}, db);
  const first = newTab();
  await first.preload(queries(schema).issue).complete;
  await first.update("issue", { id: 100, title: "a secret" }).outcome;
  await rig.sql("UPDATE issue SET project_id = 1000 WHERE id = 100"); // a project that is hidden
  await first.catchUp();
  first.setOffline(true);
  await first.update("issue", { id: 110, title: "queued" }).queued;
  await first.close();

  const next = newTab();
  next.setOffline(true);
  await expect.poll(() => next.status.current.connection).toBe("offline");
  await next.update("issue", { id: 110, title: "queued too" }).queued;
  expect(
    db.prepare("SELECT 1 FROM levada WHERE value LIKE '%a secret%'").all(),
    "the revoked row is still stored",
  ).toEqual([]);
});
