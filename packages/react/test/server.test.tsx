/** Rendering on a server, against a real node: no client's rows may reach the HTML, and only the request's snapshot does. */
import { createClient, type ClientOptions, type Snapshot } from "@levada/client";
import { prefetch } from "@levada/server";
import { renderToString } from "react-dom/server";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { startRig, tokenFor, type Rig } from "../../client/test/rig.ts";
import { q, schema } from "../../client/test/tracker.ts";
import { freePort } from "../../testing/dev.ts";
import { LevadaProvider, usePages, useQuery, useSuspenseQuery } from "../src/index.ts";

let rig: Rig;
beforeAll(async () => {
  rig = await startRig({ sql: "INSERT INTO issue (id, project_id, title) VALUES (1, 1001, 'ada'), (2, 1002, 'ben')" });
});
afterAll(() => rig.stop());

const issues = q.issue.limit(10);
const as = (user: number) => ({
  url: rig.addresses,
  schema,
  user,
  token: tokenFor(user, { projects: [1000 + user] }),
  WebSocket,
});
const signedIn = new Headers({ cookie: "session=1" });

function clientOf(user: number, options: Partial<ClientOptions<typeof schema>> = {}) {
  const client = createClient({ ...as(user), ...options });
  onTestFinished(() => client.close());
  return client;
}

function Titles() {
  const results = [useQuery(issues), useSuspenseQuery(issues), usePages(issues)];
  return results.map(({ data }) => data.map((issue) => issue.title)).join("|");
}

const render = (client: ReturnType<typeof clientOf>, snapshot?: Snapshot) =>
  renderToString(
    <LevadaProvider client={client} snapshot={snapshot}>
      <Titles />
    </LevadaProvider>,
  );

test("a client made on a server asks for no token, opens no socket, and keeps no query or write", async () => {
  const [token, Socket] = [vi.fn(() => tokenFor(1)), vi.fn()];
  const client = clientOf(1, { token, WebSocket: Socket });
  const write = client.insert("issue", { id: 3, project_id: 1, title: "left by another request", status: 0 });
  await expect(client.fetch(issues)).rejects.toMatchObject({ code: "on_server" });
  expect(await write.outcome).toMatchObject({ status: "rejected", code: "on_server" });
  client.refreshToken();
  await clientOf(1, { connectOnServer: true }).fetch(issues);
  expect([token.mock.calls, Socket.mock.calls, client.watch(issues).current.data]).toEqual([[], [], []]);
  const { length } = client.inspect().queries;
  client.watch(issues.limit(11));
  expect(client.inspect().queries).toHaveLength(length);
});

test("even the rows of a client that was told to connect stay out of the HTML", async () => {
  const client = clientOf(1, { connectOnServer: true });
  expect(await client.fetch(issues)).toMatchObject([{ title: "ada" }]);
  expect(render(client)).toBe("||");
});

test("requests that overlap each get their own user's rows", async () => {
  const page = async (user: number) =>
    render(clientOf(user), await prefetch({ ...as(user), headers: signedIn, queries: [issues], timeoutMs: 60_000 }));
  const users = Array.from({ length: 12 }, (_, i) => 1 + (i % 2));
  expect(await Promise.all(users.map(page))).toEqual(users.map((user) => (user === 1 ? "ada|ada|ada" : "ben|ben|ben")));
});

test("a snapshot of another user is ignored, and without credentials in the request none is read", async () => {
  const options = { ...as(1), queries: [issues], timeoutMs: 60_000 };
  expect(render(clientOf(2), await prefetch({ ...options, headers: signedIn }))).toBe("||");
  expect(await prefetch({ ...options, headers: new Headers() })).toEqual({ user: "1", answers: {} });
});

test("a page is rendered without rows when the node is down or refuses the token, and the log says why", async () => {
  const warn = vi.spyOn(console, "warn").mockImplementation(() => {});
  onTestFinished(() => warn.mockRestore());
  const options = { ...as(1), headers: signedIn, queries: [issues] };
  expect((await prefetch({ ...options, url: `127.0.0.1:${await freePort()}`, timeoutMs: 100 })).answers).toEqual({});
  expect((await prefetch({ ...options, token: tokenFor(2), timeoutMs: 600_000 })).answers).toEqual({});
  expect(warn.mock.calls.flat()).toEqual([
    expect.stringContaining("was not prefetched"),
    expect.stringContaining("not for the user 1"),
  ]);
});
