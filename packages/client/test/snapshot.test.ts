/** Once a client is online at a later version, no component is shown a snapshot's older rows as `complete`. */
import { DatabaseSync } from "@photostructure/sqlite";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { prefetch } from "../../server/src/index.ts";
import { pagesSource, querySource, type Scope } from "../src/binding.ts";
import { createClient, type Query } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { q, schema } from "./tracker.ts";

let rig: Rig;
beforeAll(async () => void (rig = await startRig({ sql: someIssues })));
afterAll(() => rig.stop());

/** A page prefetches a list, which it shows at once, and a panel, which the user opens later. */
async function loadPage(project: number) {
  const list = q.issue.where("project_id", "=", project);
  const panel = q.issue.where("id", "=", project * 100);
  const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket };
  const snapshot = await prefetch({ ...options, headers: new Headers({ cookie: "a" }), queries: [list, panel] });
  const client = createClient({ ...options, connectOnServer: true, log() {} });
  onTestFinished(() => client.close());
  await client.fetch(list);
  /** What `useQuery` does in every binding. */
  const mount = (query: typeof list) => {
    const source = querySource({ client, snapshot }, query);
    source.subscribe(() => {});
    return () => ({ ...source.current, data: (source.current.data as { title: string }[]).map((row) => row.title) });
  };
  mount(list);
  return { client, id: project * 100, openPanel: () => mount(panel) };
}

test("a panel that was open all along follows a write", async () => {
  const { client, id, openPanel } = await loadPage(1);
  const panel = openPanel();
  await client.catchUp();
  await client.update("issue", { id, title: "renamed" }).outcome;
  expect(panel().data).toEqual(["renamed"]);
});

test("a panel that is opened after a saved write shows that write", async () => {
  const { client, id, openPanel } = await loadPage(2);
  expect(await client.update("issue", { id, title: "renamed" }).outcome).toEqual({ status: "saved" });
  expect(openPanel()()).toMatchObject({ data: ["renamed"] });
});

test("offline, a panel does not bring back a row whose deletion was saved", async () => {
  const { client, id, openPanel } = await loadPage(3);
  expect(await client.delete("issue", { id }).outcome).toEqual({ status: "saved" });
  client.setOffline(true);
  expect(openPanel()()).toMatchObject({ data: [] });
});

test("a panel that is opened beside a pending write shows that write", async () => {
  const { client, id, openPanel } = await loadPage(4);
  client.update("issue", { id, title: "renamed" });
  expect(openPanel()()).toMatchObject({ data: ["renamed"] });
});

test("a snapshot that comes with a navigation is shown to a client that is not past it", async () => {
  const { client } = await loadPage(5);
  const [query, headers] = [q.issue.where("project_id", "=", 6), new Headers({ cookie: "a" })];
  const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket };
  await rig.sql("UPDATE issue SET title = 'later' WHERE id = 600");
  await rig.caughtUp();
  const snapshot = await prefetch({ ...options, headers, queries: [query] });
  client.setOffline(true);
  expect(querySource({ client, snapshot }, query).current).toMatchObject({ status: "complete", data: { length: 30 } });
});

test("a panel that is opened while the client connects again shows a pending write", async () => {
  const { client, id, openPanel } = await loadPage(7);
  client.setOffline(true);
  client.update("issue", { id, title: "renamed" });
  client.setOffline(false);
  expect(openPanel()()).toMatchObject({ data: ["renamed"] });
});

function newClient(more: object = {}) {
  const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket, ...more };
  const client = createClient({ ...options, connectOnServer: true, log() {} });
  onTestFinished(() => client.close());
  return client;
}

function snapshotOf(query: Query) {
  const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket };
  return prefetch({ ...options, headers: new Headers({ cookie: "a" }), queries: [query], timeoutMs: 60_000 });
}

/** Lists each title that a component is shown. */
function titlesShown(scope: Scope, query: Query) {
  const [source, titles] = [querySource(scope, query), [] as (string | undefined)[]];
  const note = () => titles.push((source.current.data as { title: string } | undefined)?.title);
  source.subscribe(note);
  note();
  return { source, titles };
}

test("on a device's first visit, a prefetched row never goes away as the client connects", async () => {
  const query = q.issue.where("id", "=", 800).one();
  const snapshot = await snapshotOf(query);
  const { source, titles } = titlesShown({ client: newClient(), snapshot }, query);
  await expect.poll(() => source.current !== source.rendered && source.current.status).toBe("complete");
  expect(new Set(titles)).toEqual(new Set(["issue 0"]));
});

test("a client says that it is online only once it shows what the node has sent", async () => {
  const client = newClient();
  const epoch = new Promise((resolve) =>
    client.status.subscribe(({ connection }) => connection === "online" && resolve(client.inspect().position.epoch)),
  );
  expect(await epoch).not.toBe("");
});

test("a list loads more at once, though its client is at an earlier version than the snapshot for want of news", async () => {
  const query = q.issue.where("project_id", "=", 10).orderBy("id").limit(5);
  const client = newClient();
  await client.preload(query).complete;
  await client.fetch(query);
  await rig.sql("UPDATE issue SET title = 'elsewhere' WHERE id = 900");
  await rig.caughtUp();
  const source = pagesSource({ client, snapshot: await snapshotOf(query) }, query);
  source.subscribe(() => {});
  source.loadMore();
  expect(source.current).not.toBe(source.rendered);
  await expect.poll(() => source.current.data.length).toBe(10);
});

test("a list that still shows its snapshot loads more once it can", async () => {
  const query = q.issue.where("project_id", "=", 10).orderBy("id").limit(5);
  const snapshot = await snapshotOf(query);
  const source = pagesSource({ client: newClient(), snapshot }, query);
  source.subscribe(() => {});
  source.loadMore();
  await expect.poll(() => source.current.data.length).toBe(10);
});

test.for(["offline", "a pending write", "the wrong token"])(
  "an earlier visit's rows do not replace a snapshot: %s",
  async (how) => {
    const query = q.issue.where("id", "=", 801).one();
    const db = new DatabaseSync(":memory:");
    const storage = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
    const first = newClient({ storage });
    await first.fetch(query);
    await first.close();
    await rig.sql(`UPDATE issue SET title = '${how}' WHERE id = 801`);
    await rig.caughtUp();
    const snapshot = await snapshotOf(query);
    const client = newClient({ storage, token: tokenFor(how === "the wrong token" ? 2 : 1) });
    client.setOffline(how !== "the wrong token");
    const { titles } = titlesShown({ client, snapshot }, query);
    if (how === "a pending write") await client.update("issue", { id: 802, title: "mine" }).queued;
    await expect.poll(() => client.status.current.connection).not.toBe("connecting");
    expect(titles).toEqual([how]);
  },
);

test("a snapshot that comes after the client has gone offline does not hide its pending writes", async () => {
  const query = q.issue.where("id", "=", 803).one();
  const client = newClient();
  await client.preload(query).complete;
  client.setOffline(true);
  await rig.sql("UPDATE issue SET title = 'elsewhere' WHERE id = 901");
  await rig.caughtUp();
  const snapshot = await snapshotOf(query);
  await client.update("issue", { id: 803, title: "mine" }).queued;
  const { titles } = titlesShown({ client, snapshot }, query);
  await client.update("issue", { id: 803, title: "mine again" }).queued;
  expect([...new Set(titles)]).toEqual(["mine", "mine again"]);
});

test("a write is made on the snapshot for as long as the page shows that", async () => {
  const list = q.issue.where("id", "in", [101, 102]);
  const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket };
  const snapshot = await prefetch({ ...options, headers: new Headers({ cookie: "a" }), queries: [list] });
  const bases: string[] = [];
  class Spy extends WebSocket {
    override send(data: string) {
      if (`${data}`.includes('"expect"')) bases.push(JSON.parse(data).basis, ...(JSON.parse(data).bases ?? []));
      super.send(data);
    }
  }
  const client = createClient({ ...options, WebSocket: Spy as never, connectOnServer: true, log() {} });
  onTestFinished(() => client.close());
  client.setOffline(true);
  const source = querySource({ client, snapshot }, list);
  source.subscribe(() => {});
  const edit = (id: number) => client.update("issue", { id, title: "mine" }, { ifUnchanged: ["title"] }).outcome;
  const outcomes = [edit(101), edit(102)];
  await rig.sql("UPDATE issue SET title = 'theirs' WHERE id = 102");
  client.setOffline(false);
  expect(await Promise.all(outcomes)).toMatchObject([{ status: "saved" }, { code: "changed" }]);
  const lineOf = (basis?: string) => basis?.split(":")[0];
  expect(bases.map(lineOf)).toContain(lineOf(Object.values(snapshot.answers)[0]!.basis));
  expect(await edit(102)).toEqual({ status: "saved" });
});
