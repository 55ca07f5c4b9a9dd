/** What a logout does to its user's data under other names. */
import { expect, test } from "vitest";
import { rig } from "./fake-tabs.ts";
import { withTwoNames } from "./named.ts";
import { tokenFor } from "./rig.ts";
import { q } from "./tracker.ts";

const unsaved = { code: "unsaved_writes" };

test.each(["closed", "logged_out"])("a logout leaves nothing under another name, whose client is %s", async (code) => {
  const { a, b, stores } = await withTwoNames();
  if (code === "closed") await b.close();
  await a.logout();
  expect([b.status.current.error?.code, stores()]).toEqual([code, []]);
});

test("a logout covers a name that has another address", async () => {
  const url = rig.addresses.map((address) => address.replace("127.0.0.1", "localhost"));
  const { a, b, stores } = await withTwoNames({ url });
  await a.logout();
  expect([b.status.current.error?.code, stores()]).toEqual(["logged_out", []]);
});

test("an app may log out of each name, also at once", async () => {
  const { start, stores } = await withTwoNames();
  await Promise.all(["a", "b", "c"].map((name) => start(name).logout()));
  expect(stores()).toEqual([]);
});

test.each(["app", "user"])("a logout leaves another %s alone", async (other) => {
  const options = other === "app" ? { app: "other" } : { user: 2, token: tokenFor(2) };
  const { a, b, start } = await withTwoNames(options);
  const { rows } = b.inspect();
  await a.logout();
  await b.catchUp();
  await b.close();
  const again = start("b", { ...options, token: () => new Promise(() => {}) });
  await again.loaded;
  expect([b.status.current.error?.code, again.inspect().rows]).toEqual(["closed", rows]);
});

test("an app's logout leaves the names of the client that has no app", async () => {
  const { a, b } = await withTwoNames({ app: "other" });
  a.setOffline(true);
  const write = a.update("issue", { id: 100, title: "of no app" });
  await write.queued;
  await b.logout();
  a.setOffline(false);
  expect(await write.outcome).toEqual({ status: "saved" });
});

test.each(["runs", "has closed"])("a logout changes nothing if another name has a queue, and %s", async (state) => {
  const { db, a, b, start } = await withTwoNames();
  for (const client of [a, b]) client.setOffline(true);
  await b.update("issue", { id: 100, title: state }).queued;
  if (state === "has closed") await b.close();
  const records = () => db.prepare("SELECT * FROM levada").all();
  const before = records();
  await expect(a.logout()).rejects.toMatchObject(unsaved);
  expect([records(), a.status.current.connection]).toEqual([before, "offline"]);
  const sender = state === "runs" ? b : start("b");
  sender.setOffline(false);
  await sender.catchUp();
  expect(await rig.saved("SELECT title FROM issue WHERE id = 100")).toEqual([state]);
  await a.logout();
});

test("a logout that may discard leaves nothing under another name that has a queue", async () => {
  const { a, b, stores } = await withTwoNames();
  b.setOffline(true);
  const write = b.update("issue", { id: 100, title: "queued" });
  await write.queued;
  await a.logout({ discard: true });
  expect([stores(), await write.outcome]).toMatchObject([[], { status: "unknown", code: "logged_out" }]);
});

test("neither its own queue nor another name's catchUp holds up a logout", async () => {
  const { a, b, stores } = await withTwoNames();
  for (const client of [a, b]) client.setOffline(true);
  b.catchUp().catch(() => {});
  await a.update("issue", { id: 100, title: "queued" }).queued;
  await b.close();
  await a.logout();
  expect(stores()).toEqual([]);
});

test("a logout drops a write that another name has only in memory only if it may", async () => {
  const { a, start } = await withTwoNames();
  const inMemory = start("b"); // the first has the database
  await inMemory.fetch(q.issue);
  inMemory.setOffline(true);
  const write = inMemory.update("issue", { id: 100, title: "in memory" });
  expect(await write.queued).toBe(false);
  await expect(a.logout()).rejects.toMatchObject(unsaved);
  await a.logout({ discard: true });
  expect([await write.outcome, inMemory.inspect().rows]).toMatchObject([{ code: "logged_out" }, 0]);
});
