/** A start shows the last visit's lists before it has read a large replica, but only rows that the replica has. */
import { DatabaseSync } from "@photostructure/sqlite";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { q, schema } from "./tracker.ts";

let rig: Rig;
const comments = "INSERT INTO comment SELECT n, 0, 1, repeat('x', 110000) FROM generate_series(1, 10) n;";
beforeAll(async () => void (rig = await startRig({ sql: someIssues + comments })));
afterAll(() => rig.stop());

let projects = 0;

/** A device that has a large replica, and a visit that shows a project of its own. */
async function newDevice() {
  const [db, project] = [new DatabaseSync(":memory:"), ++projects];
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
    return { client, live, early };
  }
  const { client } = visit(false);
  await client.preload(q.comment).complete;
  await client.catchUp();
  /** Ends the visit. Gives what the next shows while it loads, and then. */
  async function reload(meanwhile = "") {
    await client.close();
    db.exec(meanwhile);
    const next = visit(true);
    await next.client.loaded;
    await next.client.close();
    return { early: next.early, loaded: next.live.current };
  }
  return { client, db, reload, first: 100 * project };
}

test("a list is shown early, with its related rows, also after a visit without a network", async () => {
  const { reload } = await newDevice();
  for (let visit = 0; visit < 2; visit++) {
    const { early, loaded } = await reload();
    expect(early).toEqual([loaded]);
    expect(loaded.status).toBe("partial");
    expect(loaded.data.map(({ assignee }) => assignee?.id)).toEqual([1n, 2n, 3n, 4n, 5n]);
  }
});

test("it has the last patch's change, and lacks the row which that patch revoked", async () => {
  const { client, reload, first } = await newDevice();
  await rig.sql(`BEGIN; UPDATE issue SET project_id = 1000 WHERE id = ${first};
    UPDATE issue SET title = 'last' WHERE id = ${first + 1}; COMMIT`);
  const changed = client.watch(q.issue.where("title", "=", "last").local());
  await expect.poll(() => changed.current.data).toHaveLength(1);
  const { early, loaded } = await reload();
  expect(loaded.data[0]!.title).toBe("last");
  expect(early[0]!.data.slice(0, 4)).toEqual(loaded.data.slice(0, 4));
});

test("nothing is shown early beneath a stored write", async () => {
  const { client, reload, first } = await newDevice();
  client.setOffline(true);
  await client.delete("issue", { id: first }).queued;
  expect((await reload()).early).toEqual([]);
});

test.for([
  ["it is damaged", `UPDATE levada SET value = replace(value, 'issue 1', 'ISSUE 1') WHERE key = ${2 ** 53 - 1}`],
  [
    "a release that keeps none has committed",
    "UPDATE levada SET value = json_remove(json_set(value, '$.commits', (value ->> 'commits') + 1), '$.check') WHERE key = 'state'",
  ],
])("nor if %s, and the replica opens whole", async ([, meanwhile]) => {
  const { early, loaded } = await (await newDevice()).reload(meanwhile);
  expect(early).toEqual([]);
  expect(loaded.data[1]!.title).toBe("issue 1");
});
