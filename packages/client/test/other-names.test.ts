/** What a logout does to its user's data under other names. */
import { expect, test, vi } from "vitest";
import { rig } from "./fake-tabs.ts";
import { withTwoNames } from "./named.ts";
import { tokenFor } from "./rig.ts";
import { q } from "./tracker.ts";

test.each(["closed", "logged_out"])("a logout leaves no rows under another name, whose client is %s", async (code) => {
  const { a, b, stores } = await withTwoNames();
  if (code === "closed") await b.close();
  await a.logout();
  expect([b.status.current.error?.code, stores()]).toEqual([code, ["meta"]]);
});

test("the next client of another name takes a logout's deleted rows for no damage", async () => {
  const { a, start } = await withTwoNames();
  await a.logout();
  const again = start("b");
  await again.fetch(q.issue);
  expect(again.status.current.storageError).toBeUndefined();
});

test("an app may log out of each name, also at once", async () => {
  const { start, stores } = await withTwoNames();
  await Promise.all(["a", "b", "c"].map((name) => start(name).logout()));
  expect(stores()).toEqual([]);
});

test.each(["app", "user"])("a logout leaves another %s alone", async (other) => {
  const url = rig.addresses.map((address) => address.replace("127.0.0.1", "localhost"));
  const { a, b, start } = await withTwoNames(other === "app" ? { url } : { user: 2, token: tokenFor(2) });
  const { rows } = b.inspect();
  await a.logout();
  await b.catchUp();
  await b.close();
  const again = start("b", { user: b.user, token: () => new Promise(() => {}) });
  await again.loaded;
  expect([b.status.current.error?.code, again.inspect().rows]).toEqual(["closed", rows]);
});

test("a logout takes the rows of another name that has a queue, which is sent at the next sign-in", async () => {
  const { a, b, start, stores } = await withTwoNames();
  b.setOffline(true);
  await b.update("issue", { id: 100, title: "queued" }).queued;
  await a.logout();
  expect(stores()).toEqual(["meta", "writes"]);
  const again = start("b");
  await again.catchUp();
  expect(await again.fetch(q.issue.where("id", "=", 100))).toMatchObject([{ title: "queued" }]);
});

test("a logout takes the rows of another name that an earlier release has stored", async () => {
  const { db, a, b, start, stores } = await withTwoNames();
  await b.close();
  db.exec("DELETE FROM levada WHERE key = 'nodes'");
  await a.logout();
  expect(stores()).not.toContain("log");
  expect(await start("b").fetch(q.issue)).toHaveLength(300);
});

test("a logout deletes no database of another name, to which a tab may yet add a write", async () => {
  const { a, storage } = await withTwoNames();
  const wipe = vi.spyOn(storage, "wipe");
  await a.logout();
  expect(wipe.mock.calls).toEqual([['levada ["a","1"]']]);
});

test("a logout compacts the file only after another name's rows have left it", async () => {
  const { storage, a, b, stores } = await withTwoNames();
  b.setOffline(true);
  await b.update("issue", { id: 100, title: "queued" }).queued;
  let compacted: string[] = [];
  const wipe = storage.wipe.bind(storage);
  storage.wipe = (name) => wipe(name).then(() => void (compacted = stores()));
  await a.logout();
  expect(compacted).toEqual(["meta", "writes"]);
});

test("a logout drops no write that another name has only in memory", async () => {
  const { a, start } = await withTwoNames();
  const inMemory = start("b"); // the first has the database
  await inMemory.fetch(q.issue);
  inMemory.setOffline(true);
  const write = inMemory.update("issue", { id: 100, title: "in memory" });
  expect(await write.queued).toBe(false);
  await a.logout();
  inMemory.setOffline(false);
  expect(await write.outcome).toMatchObject({ status: "saved" });
});
