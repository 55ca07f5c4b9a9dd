/** A page that shows a snapshot does not go back to the rows of a node that is behind it. */
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { prefetch } from "../../server/src/index.ts";
import { querySource, type Scope } from "../src/binding.ts";
import { createClient, type Query } from "../src/index.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { q, schema } from "./tracker.ts";

let rig: Rig;
beforeAll(async () => void (rig = await startRig({ sql: someIssues })));
afterAll(() => rig.stop());

/** A client whose socket holds back all that the node sends while `link.held` is set. */
function heldClient() {
  const link = { held: undefined as (() => void)[] | undefined };
  class Socket extends WebSocket {
    override emit(event: string, ...args: unknown[]) {
      if (event !== "message" || !link.held) return super.emit(event, ...args);
      return link.held.push(() => super.emit(event, ...args)) > 0;
    }
  }
  const common = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket: Socket };
  const client = createClient({ ...common, connectOnServer: true, log() {} });
  onTestFinished(() => client.close());
  return { client, link };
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

test("a complete answer from before the snapshot does not replace it", async () => {
  const query = q.issue.where("id", "=", 900).one();
  const { client, link } = heldClient();
  await client.preload(query).complete;
  await client.fetch(query);
  link.held = [];
  await rig.sql("UPDATE issue SET title = 'new' WHERE id = 900");
  await rig.caughtUp();
  const { source, titles } = titlesShown({ client, snapshot: await snapshotOf(query) }, query);
  for (const deliver of link.held.splice(0)) deliver();
  link.held = undefined;
  await rig.sql("UPDATE issue SET title = 'newer' WHERE id = 900");
  await expect.poll(() => source.current.data).toMatchObject({ title: "newer" });
  expect(titles, "the page went back to an older row").not.toContain("issue 0");
});

/** A new client, and a snapshot of a version that its node has yet to reach. */
async function behind(query: Query) {
  const { user, answers } = await snapshotOf(query);
  const [key, { data, position }] = Object.entries(answers)[0]!;
  const later = {
    data: { ...(data as object), title: "ahead" },
    position: { ...position!, version: position!.version + 1_000_000 },
  };
  return { client: heldClient().client, snapshot: { user, answers: { [key]: later } } };
}

test("while its node is behind, a page keeps the snapshot and calls nothing older complete", async () => {
  const [query, other] = [q.issue.where("id", "=", 800).one(), q.issue.where("project_id", "=", 8)];
  const scope = await behind(query);
  const { client } = scope;
  const { source, titles } = titlesShown(scope, query);
  const list = titlesShown(scope, other).source;
  await expect.poll(() => client.inspect().position.step).toBeGreaterThan(3);
  expect(new Set(titles)).toEqual(new Set(["ahead"]));
  expect(list.current).toMatchObject({ status: "partial", data: { length: 30 } });

  const write = client.update("issue", { id: 800, title: "mine" });
  expect(source.current).toMatchObject({ status: "partial", data: { title: "mine" } });
  await write.outcome;
  // The node passes the snapshot with no news for this client.
  await rig.sql("SELECT pg_logical_emit_message(true, 'filler', repeat('x', 1000000))::text");
  await rig.caughtUp();
  await expect.poll(() => [source.current.status, list.current.status]).toEqual(["complete", "complete"]);
});

test("a client with no news leaves a later snapshot, and its other queries stay complete", async () => {
  const [query, other] = [q.issue.where("id", "=", 700).one(), q.issue.where("project_id", "=", 6)];
  const { client } = heldClient();
  const statuses: string[] = [];
  client.watch(query).subscribe(() => {});
  client.watch(other).subscribe(({ status }) => statuses.push(status));
  await Promise.all([client.fetch(query), client.fetch(other)]);
  await rig.caughtUp();
  const { source } = titlesShown({ client, snapshot: await snapshotOf(query) }, query);
  let told = source.current;
  source.subscribe((result) => (told = result));
  await expect.poll(() => told === client.watch(query).current).toBe(true);
  expect(statuses).toEqual(["complete"]);
});

test("a snapshot of another history holds nothing back", async () => {
  const query = q.issue.where("id", "=", 500).one();
  const scope = await behind(query);
  Object.values(scope.snapshot.answers)[0]!.position.history = "lost";
  const { source } = titlesShown(scope, query);
  await expect.poll(() => source.current).toMatchObject({ status: "complete", data: { title: "issue 0" } });
});

test("a patch that was on its way when a snapshot came leaves other queries complete", async () => {
  const [query, other] = [q.issue.where("id", "=", 400).one(), q.issue.where("project_id", "=", 3)];
  const { client, link } = heldClient();
  const statuses = new Set<string>();
  await client.fetch(other);
  client.watch(other).subscribe(({ status }) => statuses.add(status));
  link.held = [];
  for (const title of ["first", "second"]) {
    await rig.sql(`UPDATE issue SET title = '${title}' WHERE id = 300`);
    await rig.caughtUp();
  }
  titlesShown({ client, snapshot: await snapshotOf(query) }, query);
  const { step } = client.inspect().position;
  while (client.inspect().position.step === step) {
    link.held.shift()?.();
    await new Promise((resolve) => setTimeout(resolve, 10));
  }
  for (const deliver of link.held.splice(0)) deliver();
  link.held = undefined;
  await client.catchUp();
  expect([...statuses]).toEqual(["complete"]);
});

test("a query that was complete before a snapshot came turns partial if its node is behind", async () => {
  const [query, other] = [q.issue.where("id", "=", 200).one(), q.issue.where("project_id", "=", 2)];
  const scope = await behind(query);
  const list = scope.client.watch(other);
  list.subscribe(() => {});
  await scope.client.fetch(other);
  titlesShown(scope, query);
  await expect.poll(() => list.current.status).toBe("partial");
});
