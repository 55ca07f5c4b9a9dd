/** What the visit before has left on the device, damaged or not, never keeps the next one from working. */
import { DatabaseSync } from "@photostructure/sqlite";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient, type FailedWrite } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { q, schema } from "./tracker.ts";

let rig: Rig;
beforeAll(async () => void (rig = await startRig({ sql: someIssues })));
afterAll(() => rig.stop());

/** The app dies just after it has committed a value that has the text `fatal`. */
function load(db: InstanceType<typeof DatabaseSync>, { user = 1, fatal = "", log = () => {} } = {}) {
  let [doomed, die] = [false, () => {}];
  const dead = new Promise<void>((resolve) => (die = resolve));
  const storage = sqliteStorage((sql, params) => {
    doomed ||= fatal !== "" && params.join().includes(fatal);
    const rows = db.prepare(sql).all(...params);
    return doomed && sql === "COMMIT" ? new Promise(die) : rows;
  });
  const options = { url: rig.addresses, user, token: tokenFor(user), WebSocket, connectOnServer: true, log };
  const client = createClient({ ...options, schema, storage });
  onTestFinished(() => void client.close());
  return { client, dead };
}

test.each<[string, string, (json: string) => string]>([
  ["the end of the record of rows", "log", (json) => json.slice(0, -10)],
  [
    "a letter of the group's id",
    "meta",
    (json) => json.replace(/(?<="client":".{20})./, (c) => (c === "A" ? "B" : "A")),
  ],
  ["a letter of the claims", "meta", (json) => json.replace('"claims":"{', '"claims":"A')],
  ["a digit of the writes' numbering", "meta", (json) => json.replace('"offset":0', '"offset":7')],
])("after damage to %s, a reload gets its rows and saves its writes", async (_, store, damage) => {
  const [db, query] = [new DatabaseSync(":memory:"), q.issue.where("project_id", "=", 1)];
  const before = load(db).client;
  await before.fetch(query);
  await before.close();
  for (const { rowid, value } of db.prepare("SELECT rowid, value FROM levada WHERE store = ?").all(store)) {
    db.prepare("UPDATE levada SET value = ? WHERE rowid = ?").run(damage(value), rowid);
  }
  const { client } = load(db);
  expect(await client.fetch(query)).toHaveLength(30);
  expect(await client.update("issue", { id: 200, title: "after damage" }).outcome).toEqual({ status: "saved" });
});

test("a rejection that was stored just as the app died is told to the next page's first listener, once", async () => {
  const [db, failed] = [new DatabaseSync(":memory:"), [] as FailedWrite[]];
  const { client, dead } = load(db, { fatal: "forbidden" });
  client.insert("comment", { id: 1, issue_id: 100, author_id: 2, body: "a long text" });
  await dead;
  void client.close(); // only to end its socket
  for (let visit = 0; visit < 2; visit++) {
    const next = load(db).client;
    await next.loaded;
    next.onFailedWrite((write) => failed.push(write));
    await next.catchUp();
    expect(failed).toMatchObject([{ code: "forbidden", ops: [{ row: { body: "a long text" } }] }]);
    await next.close();
  }
});

test("800 queries, of the 1,000 allowed, complete on a device that last had 300 others", async () => {
  const db = new DatabaseSync(":memory:");
  for (const [first, length] of [
    [10_000, 300],
    [0, 800],
  ] as const) {
    const { client } = load(db, { user: 3 });
    await Promise.all(Array.from({ length }, (_, i) => client.fetch(q.comment.where("issue_id", "=", first + i))));
    await client.close();
  }
});

test("the rejection of an earlier page's write waits for a listener that comes late", async () => {
  const [db, failed] = [new DatabaseSync(":memory:"), [] as FailedWrite[]];
  const before = load(db).client;
  before.setOffline(true);
  before.insert("comment", { id: 2, issue_id: 100, author_id: 2, body: "forged" });
  await before.close();
  const { client } = load(db);
  await client.catchUp();
  client.onFailedWrite((write) => failed.push(write));
  await client.catchUp();
  expect(failed).toMatchObject([{ code: "forbidden" }]);
});

test("a rejection outlasts pages that have no listener, and is logged once and heard once", async () => {
  const [db, failed, logged] = [new DatabaseSync(":memory:"), [] as FailedWrite[], [] as unknown[]];
  const before = load(db).client;
  before.setOffline(true);
  before.insert("comment", { id: 3, issue_id: 100, author_id: 2, body: "unheard" });
  await before.close();
  for (let visit = 0; visit < 4; visit++) {
    const { client } = load(db, { log: (...line: unknown[]) => void logged.push(line) });
    await client.catchUp();
    if (visit >= 2) client.onFailedWrite((write) => failed.push(write));
    await client.catchUp();
    await client.close();
  }
  expect(failed).toMatchObject([{ code: "forbidden", ops: [{ row: { body: "unheard" } }] }]);
  expect(logged.filter((line) => JSON.stringify(line).includes("was rejected"))).toHaveLength(1);
});

test.for(["in", "just after"])("a rejection is heard once if the client is closed %s its listener", async (when) => {
  const [db, failed] = [new DatabaseSync(":memory:"), [] as FailedWrite[]];
  const before = load(db).client;
  before.setOffline(true);
  before.insert("comment", { id: 3, issue_id: 100, author_id: 2, body: "unheard" });
  await before.close();
  const { client } = load(db);
  await client.catchUp();
  await client.catchUp();
  await new Promise((heard) => client.onFailedWrite(() => heard(when === "in" && client.close())));
  await client.close();

  const after = load(db).client;
  after.onFailedWrite((write) => failed.push(write));
  await after.catchUp();
  expect(failed).toEqual([]);
});

test("it is no damage if storage gives an object's fields in another order", async () => {
  const db = new DatabaseSync(":memory:");
  const before = load(db).client;
  await before.catchUp();
  before.setOffline(true);
  before.update("issue", { id: 300, title: "queued" });
  await before.close();
  const { value } = db.prepare("SELECT value FROM levada WHERE key = 'state'").get();
  const reversed = Object.fromEntries(Object.entries(JSON.parse(value)).toReversed());
  db.prepare("UPDATE levada SET value = ? WHERE key = 'state'").run(JSON.stringify(reversed));
  await load(db).client.catchUp();
  expect(await rig.saved("SELECT title FROM issue WHERE id = 300")).toEqual(["queued"]);
});
