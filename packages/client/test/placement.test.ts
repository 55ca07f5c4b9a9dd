/** Clients that share rows gather on two of a cluster's nodes. */
import { DatabaseSync } from "@photostructure/sqlite";
import { afterAll, beforeAll, expect, test } from "vitest";
import { WebSocket } from "ws";
import { createClient, queries } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { startRig, tokenFor, type Rig } from "./rig.ts";
import { schema } from "./tracker.ts";

let rig: Rig;
const open = new Set<{ close(): Promise<unknown> }>();
beforeAll(async () => {
  const sql = "INSERT INTO issue (id, project_id, title) SELECT n, n, 'issue' FROM generate_series(1000, 1003) n;";
  rig = await startRig({ sql, nodes: 4, env: { LEVADA_PLACE_FROM: "1" } });
});
afterAll(async () => {
  await Promise.all([...open].map((client) => client.close()));
  await rig.stop();
});

interface Told {
  piece?: string;
  home: string;
  second: string;
}

/** The token names the user's project, by which the rig's rules grant issues. */
function launch(user: number, { db = new DatabaseSync(":memory:"), url = rig.addresses } = {}) {
  const project = 1000 + (user % 4);
  const seen = { dialed: [] as URL[], welcomedAt: [] as string[], told: undefined as Told | undefined };
  class Socket extends WebSocket {
    constructor(url: string, protocols?: string[]) {
      super(url, protocols);
      seen.dialed.push(new URL(url));
      this.on("message", (data, binary) => {
        const message = binary ? {} : JSON.parse(String(data));
        // A welcome may come in parts.
        if (Buffer.from(data as ArrayBuffer).includes('"type":"welcome"')) seen.welcomedAt.push(new URL(url).host);
        if (message.type === "place") seen.told = message;
      });
    }
  }
  const client = createClient({
    url,
    user,
    token: tokenFor(user, { projects: [project] }),
    WebSocket: Socket as never,
    connectOnServer: true,
    schema,
    storage: sqliteStorage((sql, params) => db.prepare(sql).all(...params)),
  });
  open.add(client);
  const issues = client.watch(queries(schema).issue.where("project_id", "=", project));
  issues.subscribe(() => {});
  const shows = (title: string) => expect.poll(() => issues.current.data.map((row) => row.title)).toEqual([title]);
  return { client, db, seen, shows };
}

test("a new client is loaded only on its piece's nodes, starts there again, and goes to the other after a death", async () => {
  const first = Array.from({ length: 32 }, (_, user) => launch(user, { url: [rig.addresses[user >> 3]!] }));
  await Promise.all(first.map(({ shows }) => shows("issue")));

  // The nodes have counted the project once each of them sends a newcomer to the same two, or keeps it as one of those.
  let user = 100;
  let team: ReturnType<typeof launch>[] = [];
  const nodesOfNewcomers = async () => {
    await Promise.all(team.map(({ client }) => client.close()));
    team = Array.from({ length: 6 }, () => launch((user += 4)));
    await Promise.all(team.map(({ shows }) => shows("issue")));
    await expect.poll(() => team.every(({ seen }) => seen.told)).toBe(true);
    const nodes = new Set(team.flatMap(({ seen }) => [...seen.welcomedAt, seen.told!.home, seen.told!.second]));
    const sent = team.some(({ seen }) => seen.dialed[0]!.host !== seen.welcomedAt[0]);
    return sent && team.every(({ seen }) => seen.told!.piece && seen.welcomedAt.length === 1) ? nodes.size : 0;
  };
  await expect.poll(nodesOfNewcomers, { timeout: 60_000, interval: 1000 }).toBe(2);

  const { client, db, seen } = team.at(-1)!;
  await client.catchUp(); // whose patch is stored after the place
  await client.close();
  const again = launch(user, { db });
  await expect.poll(() => again.seen.told).toBeDefined();
  expect(again.seen.welcomedAt).toEqual([seen.told!.home]);
  expect([...again.seen.dialed[0]!.searchParams.get("piece")!].sort()).toEqual([...seen.told!.piece!].sort());

  const { home, second } = again.seen.told!;
  await rig.ask({ do: "kill", node: rig.addresses.indexOf(home) });
  await rig.sql("UPDATE issue SET title = 'after'");
  await again.shows("after");
  expect(again.seen.welcomedAt).toEqual([home, second]);
}, 120_000);
