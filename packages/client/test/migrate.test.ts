/** Migrations, against a real node and a real Postgres. */
import pg from "pg";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { createClient, defineSchema, queries } from "../src/index.ts";
import { SyncedRows } from "../src/sync/rows.ts";
import { wholeFrames } from "./frames.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { schema as tracker } from "./tracker.ts";

let rig: Rig;
beforeAll(async () => {
  rig = await startRig({ sql: someIssues });
});
afterAll(() => rig.stop());

const int = { kind: "int", name: "int4" } as const;
/** That of an app which is ahead of its database. */
const schema = defineSchema({
  ...tracker,
  issue: { ...tracker.issue, columns: { ...tracker.issue.columns, stars: int, luck: int } },
  tag: { columns: { id: int }, key: ["id"] },
});
const q = queries(schema);

function connect() {
  const seen = { sockets: 0, resets: 0, patches: "" };
  class Watched extends WebSocket {
    constructor(url: string) {
      super(url);
      seen.sockets++;
      const whole = wholeFrames();
      this.on("message", (data: ArrayBuffer, binary) => {
        const patch = binary && whole(data);
        if (!patch) return;
        seen.resets += Number(patch[0] === 1 && (patch[1]! & 2) !== 0);
        seen.patches += patch.toString("latin1");
      });
    }
  }
  const client = createClient({
    url: rig.addresses,
    schema,
    user: 1,
    token: tokenFor(1),
    WebSocket: Watched,
    connectOnServer: true,
  });
  onTestFinished(() => client.close());
  const watch: typeof client.watch = (query) => {
    const live = client.watch(query);
    live.subscribe(() => {});
    return live;
  };
  return { client, seen, watch };
}

/** Runs a statement that rewrites the issues, and keeps them from being read again until the returned function is called. */
async function rewriteAndHold(statement: string) {
  const [writer, holder] = [new pg.Client(rig.upstream), new pg.Client(rig.upstream)];
  await Promise.all([writer.connect(), holder.connect()]);
  await writer.query(`BEGIN; ${statement}`);
  const held = holder.query("BEGIN; LOCK issue");
  await expect.poll(() => rig.sql("SELECT mode FROM pg_locks WHERE NOT granted")).toContain("AccessExclusiveLock");
  await writer.query("COMMIT");
  await Promise.all([held, writer.end()]);
  return () => holder.end();
}

test("columns come and go on one socket, and only the queries that name them fail", async () => {
  const { client, seen, watch } = connect();
  const [issue, people] = [watch(q.issue.where("id", "=", 100).one()), watch(q.person)];
  await expect.poll(() => [issue.current.status, people.current.status]).toEqual(["complete", "complete"]);
  seen.patches = "";

  await rig.sql("ALTER TABLE issue ADD stars int NOT NULL DEFAULT 5, ADD luck int DEFAULT random() * 0 + 7");
  await expect.poll(() => issue.current).toMatchObject({ data: { stars: 5, luck: 7 }, status: "complete" });
  expect(await client.update("issue", { id: 100, stars: 1 }).outcome).toEqual({ status: "saved" });

  const starred = watch(q.issue.where("stars", "<", 2));
  await expect.poll(() => starred.current).toMatchObject({ data: [{ id: 100n }], status: "complete" });
  const states: string[] = [];
  starred.subscribe(({ status, reason }) => states.push(reason?.code ?? status));
  const release = await rewriteAndHold("ALTER TABLE issue ALTER stars TYPE int USING stars - 1");
  await expect.poll(() => states).toEqual(["migrating"]);
  await release();
  await expect.poll(() => starred.current).toMatchObject({ data: [{ stars: 0 }], status: "complete" });
  expect(states).toEqual(["migrating", "complete"]);

  const shown = new Set<string>();
  issue.subscribe(({ data }) => shown.add(Object.keys(data!).slice(6).join()));
  await rig.sql("ALTER TABLE issue DROP luck; UPDATE issue SET title = 'after' WHERE id = 100");
  await expect.poll(() => issue.current.data?.title).toBe("after");
  expect([...shown]).toEqual(["stars"]);

  await rig.sql("ALTER TABLE issue RENAME stars TO points; UPDATE issue SET points = 1 WHERE id = 100");
  await expect.poll(() => starred.current).toMatchObject({ data: [{ stars: 1 }], status: "complete" });
  await expect.poll(() => issue.current).toMatchObject({ data: { stars: 1 }, status: "complete" });
  await rig.sql("ALTER TABLE issue DROP points");
  await expect.poll(() => starred.current.reason?.message).toMatch(/no synced column "stars"/);
  expect([people.current.status, people.current.data.length]).toEqual(["complete", 100]);
  expect([seen.sockets, seen.resets, seen.patches.includes("person ")]).toEqual([1, 1, false]);
});

test("new rules and a new table reach a connected client", async () => {
  const { seen, watch } = connect();
  const people = watch(q.person);
  await expect.poll(() => people.current.data.length).toBe(100);
  await rig.sql("CREATE TABLE tag (id int PRIMARY KEY); INSERT INTO tag VALUES (1), (2)");
  await rig.apply({ tag: {} }, { tag: { read: true }, person: { read: ["id", "<=", 3] } });
  await expect.poll(() => people.current.data.length).toBe(3);
  const tags = watch(q.tag);
  await expect.poll(() => tags.current).toEqual({ data: [{ id: 1 }, { id: 2 }], status: "complete" });
  expect([seen.sockets, seen.resets]).toEqual([1, 1]);
  await rig.apply({}, {});
});

test("a client that was offline keeps its other tables, and its pending write", async () => {
  const { client, seen, watch } = connect();
  const [issue, people] = [watch(q.issue.where("id", "=", 200).one()), watch(q.person)];
  await expect.poll(() => [issue.current.status, people.current.data.length]).toEqual(["complete", 100]);
  client.setOffline(true);
  const write = client.update("issue", { id: 200, title: "across" });
  await rig.sql("ALTER TABLE issue ADD later text DEFAULT 'yes'; ALTER TABLE issue DROP status");
  seen.patches = "";
  client.setOffline(false);
  expect(await write.outcome).toEqual({ status: "saved" });
  await expect.poll(() => issue.current.data).toMatchObject({ title: "across", later: "yes" });
  expect([people.current.data.length, seen.resets, seen.patches.includes("person ")]).toEqual([100, 1, false]);
});

test("a new epoch resends only the rows that differ, whatever ids it gives the tables", async () => {
  await rig.sql("CREATE TABLE album (id int PRIMARY KEY)");
  await rig.apply({ album: {} }, {}); // which comes last in this epoch, and first in the next
  const { client, seen, watch } = connect();
  const people = watch(q.person);
  await expect.poll(() => people.current.data.length).toBe(100);
  for (const [round, layout] of ["another layout", "the same layout"].entries()) {
    const { epoch } = client.inspect().position;
    client.setOffline(true);
    await rig.sql(`UPDATE person SET name = '${layout}' WHERE id = 1; DELETE FROM person WHERE id = ${2 + round};
      INSERT INTO levada.ended (reason) VALUES ('a test')`);
    await expect
      .poll(async () => (await (await fetch(`http://${rig.addresses[0]}/ready`)).json()).epoch)
      .not.toBe(epoch);
    seen.patches = "";
    client.setOffline(false);
    await expect.poll(() => people.current.data[0]?.name).toBe(layout);
    expect(client.inspect().position.epoch).not.toBe(epoch);
    expect([people.current.data.length, seen.resets, seen.patches.includes("person ")]).toEqual([99 - round, 1, false]);
  }
});

test("a client that sees its epoch end is resumed by a brief content", async () => {
  const { client, seen, watch } = connect();
  const people = watch(q.person);
  await expect.poll(() => people.current.status).toBe("complete");
  const count = people.current.data.length;
  const verify = vi.spyOn(SyncedRows.prototype, "verify").mockReturnValueOnce(false); // as if the node had mistaken a row
  for (const round of [1, 2]) {
    const before = client.inspect().position.epoch;
    seen.patches = "";
    await rig.sql("INSERT INTO levada.ended (reason) VALUES ('a test')");
    await expect.poll(() => client.inspect().position.epoch).not.toBe(before);
    expect(verify).toHaveBeenCalledTimes(round);
    expect([people.current.data.length, seen.resets, seen.patches.includes("person ")]).toEqual([count, 1, false]);
  }
  expect(verify).toHaveLastReturnedWith(true);
  verify.mockRestore();
});

test("a resume by keys is verified", async () => {
  const { client, seen, watch } = connect();
  const recorded = vi.spyOn(SyncedRows.prototype, "recordStored");
  const [people, issues] = [watch(q.person), watch(q.issue.select("id", "title"))];
  await expect.poll(() => [people.current.status, issues.current.status]).toEqual(["complete", "complete"]);
  const verify = vi.spyOn(SyncedRows.prototype, "verify");
  onTestFinished(() => void vi.restoreAllMocks());
  for (const agrees of [true, false]) {
    await expect.poll(() => (recorded.mock.contexts[0] as SyncedRows | undefined)?.offer(false).held).toBeDefined();
    client.setOffline(true);
    await rig.sql(`UPDATE person SET name = '${agrees}' WHERE id = 1`);
    const probe = connect().watch(q.person);
    await expect.poll(() => probe.current.data[0]?.name).toBe(`${agrees}`);
    verify.mockClear();
    if (!agrees) verify.mockReturnValueOnce(false); // as if Postgres had lost a commit
    client.setOffline(false);
    await expect.poll(() => people.current.data[0]?.name).toBe(`${agrees}`);
    expect(verify).toHaveBeenNthCalledWith(1, expect.any(String), expect.any(Number));
    expect(verify).toHaveNthReturnedWith(1, agrees);
    expect(seen.resets).toBe(1);
  }
});

test("a pending write is shown although the replica lacks a column and a table that it names", async () => {
  const ahead = defineSchema({
    ...tracker,
    issue: { ...tracker.issue, columns: { ...tracker.issue.columns, soon: int } },
    soon: { columns: { id: int }, key: ["id"] },
  });
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const client = createClient({ ...options, schema: ahead });
  onTestFinished(() => client.close());
  const [issue, soon] = [queries(ahead).issue.where("id", "=", 100).one(), queries(ahead).soon];
  client.watch(issue).subscribe(() => {});
  await client.fetch(issue);
  client.setOffline(true);
  client.write((rows) => {
    rows.insert("soon", { id: 1 });
    rows.update("issue", { id: 100, title: "pending", soon: 1 });
  });
  expect(client.watch(issue).current.data).toMatchObject({ title: "pending" });
  expect(client.watch(soon).current).toMatchObject({ data: [{ id: 1 }], status: "partial" });
});
