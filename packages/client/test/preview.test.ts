/** A start shows the last visit's lists before it has read a large replica, but only rows that the replica has. */
import { DatabaseSync } from "@photostructure/sqlite";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { count } from "../src/aggregates.ts";
import { createClient, type Query } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { q, schema } from "./tracker.ts";

let rig: Rig;
const comments = "INSERT INTO comment SELECT n, 0, 1, repeat('x', 110000) FROM generate_series(1, 10) n;";
beforeAll(async () => void (rig = await startRig({ sql: someIssues + comments })));
afterAll(() => rig.stop());

const KEY = Number.MAX_SAFE_INTEGER;
let projects = 0;

/** A device that has a large replica, and a visit that shows a project, and perhaps other queries. */
async function newDevice(project = ++projects, others: readonly Query[] = []) {
  const db = new DatabaseSync(":memory:");
  const list = q.issue.where("project_id", "=", project).limit(5).related("assignee");
  function visit(offline: boolean) {
    const storage = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
    const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
    const client = createClient({ ...options, schema, storage });
    onTestFinished(() => client.close());
    client.setOffline(offline);
    const early: (typeof live.current)[] = [];
    const live = client.watch(list);
    live.subscribe((result) => client.status.current.storage === "loading" && early.push(result));
    for (const query of others) client.watch(query).subscribe(() => {});
    return { client, live, early };
  }
  const { client } = visit(false);
  await client.preload(q.comment).complete;
  const previews = (text: string) =>
    expect.poll(() => db.prepare("SELECT value FROM levada WHERE key = ?").get(KEY)?.value).toContain(text);
  await previews("person 5");
  /** Ends the visit. Gives what the next shows while it loads, and then. */
  async function reload(meanwhile = "") {
    await client.close();
    db.exec(meanwhile);
    const next = visit(true);
    await next.client.loaded;
    await next.client.close();
    return { early: next.early, loaded: next.live.current };
  }
  const isCurrent = () =>
    expect.poll(() => db.prepare("SELECT value FROM levada WHERE key = 'state'").get().value).toContain('"preview"');
  return { client, visit, previews, isCurrent, reload, first: 100 * project };
}

test("a list is shown early, with its related rows, also after a visit without a network", async () => {
  const { reload } = await newDevice();
  for (let visit = 0; visit < 2; visit++) {
    const { early, loaded } = await reload();
    expect(early).toEqual([loaded]);
    expect(loaded.data).toBe(early[0]!.data);
    expect(loaded.status).toBe("partial");
    expect(loaded.data.map(({ assignee }) => assignee?.id)).toEqual([1n, 2n, 3n, 4n, 5n]);
  }
});

test.for([false, true])("no row is shown as it was before a change or a revocation (stored anew: %s)", async (anew) => {
  const { client, previews, reload, first } = await newDevice();
  await rig.sql(`BEGIN; UPDATE issue SET project_id = 1000 WHERE id = ${first};
    UPDATE issue SET title = 'changed' WHERE id = ${first + 1}; COMMIT`);
  const changed = client.watch(q.issue.where("title", "=", "changed").local());
  await expect.poll(() => changed.current.data).toHaveLength(1);
  if (anew) await previews("issue 5");
  const { early, loaded } = await reload();
  expect(loaded.data[0]!.title).toBe("changed");
  for (const { data } of early) expect(data.slice(0, 4)).toEqual(loaded.data.slice(0, 4));
  if (anew) expect(early).toEqual([loaded]);
});

test("a change to another row leaves it valid", async () => {
  const { client, reload } = await newDevice();
  await rig.sql("UPDATE comment SET author_id = 2 WHERE id = 1");
  await expect.poll(() => client.watch(q.comment.one().local()).current.data?.author_id).toBe(2n);
  const { early, loaded } = await reload();
  expect(early).toEqual([loaded]);
});

test("nothing is shown early beneath a stored write", async () => {
  const { client, reload, first } = await newDevice();
  client.setOffline(true);
  await client.delete("issue", { id: first }).queued;
  expect((await reload()).early).toEqual([]);
});

test.for([
  ["it is damaged", `UPDATE levada SET value = replace(value, 'issue 1', 'ISSUE 1') WHERE key = ${KEY}`],
  [
    "a release that keeps none has committed",
    "UPDATE levada SET value = json_remove(json_set(value, '$.commits', (value ->> 'commits') + 1), '$.check') WHERE key = 'state'",
  ],
])("nor if %s, and the replica opens whole", async ([, meanwhile]) => {
  const { early, loaded } = await (await newDevice()).reload(meanwhile);
  expect(early).toEqual([]);
  expect(loaded.data[1]!.title).toBe("issue 1");
});

/** No test changes its issues. */
const QUIET = 10;
const issues = q.issue.where("project_id", "=", QUIET);

test("a query is shown early with its stored answer, or not at all", async () => {
  await rig.sql(`INSERT INTO comment VALUES (11, ${100 * QUIET}, 1, 'on the first issue')`);
  await rig.caughtUp();
  const open = {
    notExists: issues.where((c) => c.not(c.exists("comments"))).limit(5),
    count: count(issues),
    relatedCount: issues.limit(2).related("comments", (comments) => count(comments)),
  };
  const fresh = { last: issues.orderBy("id", "desc").one(), related: issues.limit(1).related("comments") };
  const device = await newDevice(QUIET, Object.values(open));
  await device.client.preload(issues).complete;
  await device.isCurrent();
  await device.client.close();

  const { client, early } = device.visit(true);
  const told: string[] = [];
  for (const [name, query] of Object.entries<Query>({ ...open, ...fresh }))
    client.watch(query).subscribe(() => client.status.current.storage === "loading" && told.push(name));
  await client.loaded;
  expect(told).toEqual([]);
  expect(early).toHaveLength(1);
  expect(client.watch(open.count).current.data).toBe(30);
});

test.for(["logout", "close"] as const)("nothing is shown after %s", async (end) => {
  const device = await newDevice(QUIET);
  await device.client.close();
  const { client, early } = device.visit(true);
  await client[end]();
  expect(early).toEqual([]);
});

test("a write that is made at the start stays shown", async () => {
  const device = await newDevice(QUIET);
  await device.client.close();
  const { client } = device.visit(true);
  client.insert("comment", { id: 12, issue_id: 1, author_id: 1, body: "early" });
  const bodies: (string | undefined)[] = [];
  client.watch(q.comment.where("id", "=", 12).one()).subscribe(({ data }) => bodies.push(data?.body));
  await client.loaded;
  expect(new Set(bodies)).toEqual(new Set(["early"]));
});

test("a write to a previewed row shows at once, and stays", async () => {
  const device = await newDevice(QUIET);
  await device.client.close();
  const { client, live, early } = device.visit(true);
  const stop = live.subscribe(() => {
    stop();
    client.update("issue", { id: device.first, title: "mine" });
  });
  await client.loaded;
  expect([...early, live.current].map(({ data }) => data[0]!.title)).toEqual(["issue 0", "mine", "mine"]);
});

test("it goes if the replica proves to be damaged", async () => {
  const { early, loaded } = await (
    await newDevice(QUIET)
  ).reload(`UPDATE levada SET value = replace(value, 'xxx', 'yyy') WHERE key != ${KEY}`);
  expect(early).toHaveLength(1);
  expect(loaded.data).toEqual([]);
});

test("a list is not shown early without a row that has entered it", async () => {
  const { client, reload, isCurrent } = await newDevice(9);
  await client.preload(q.issue.where("project_id", "=", 9).related("assignee")).complete; // so that the list's last row stays held
  await isCurrent();
  await rig.sql("INSERT INTO issue (id, project_id, title) VALUES (9, 9, 'entered')");
  await client.catchUp();
  const { early, loaded } = await reload();
  expect(loaded.data[0]!.title).toBe("entered");
  for (const result of early) expect(result).toEqual(loaded);
});

test("a rejected delete is not shown again", async () => {
  await rig.sql(`CREATE TABLE pin (id bigint REFERENCES issue); INSERT INTO pin VALUES (${100 * QUIET})`);
  const device = await newDevice(QUIET);
  device.client.setOffline(true);
  await device.client.delete("issue", { id: device.first }).queued;
  await device.client.close();
  // The next visit's first patch has the rejection.
  const sent = new Promise((resolve) => {
    const { send } = WebSocket.prototype;
    const spy = vi.spyOn(WebSocket.prototype, "send").mockImplementation(function (this: WebSocket, frame) {
      send.call(this, frame, {});
      if (String(frame).includes('"delete"')) resolve(this.pause());
    });
    onTestFinished(() => spy.mockRestore());
  });
  const visit = () => {
    const next = device.visit(false);
    next.client.preload(q.comment);
    return next.client;
  };
  const deaf = visit();
  await sent;
  await expect
    .poll(() => rig.saved("SELECT count(*) FROM levada.ledger WHERE rejected::text LIKE '%constraint%'"))
    .toEqual(["1"]);
  await deaf.close();
  await rig.caughtUp();
  const told = visit();
  await new Promise((failed) => told.onFailedWrite(failed));
  await told.close();

  const { client, early } = device.visit(true);
  await client.loaded;
  for (const { data } of early) expect(data[0]!.id).toBe(BigInt(device.first));
});
