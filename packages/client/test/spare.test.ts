/** Two tabs share a spare socket, on a real cluster. */
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { createClient, type StorageDatabase, type StorageDriver } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { DatabaseSync } from "@photostructure/sqlite";
import { webLocks } from "./locks.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { schema } from "./tracker.ts";

let rig: Rig;
beforeAll(async () => void (rig = await startRig({ sql: someIssues, nodes: 2 })));
afterAll(() => rig.stop());

/** Returns once the socket of two tabs rests. `said` has the text frames of all their sockets, both ways. */
async function restingTabs() {
  const page = new EventTarget();
  vi.stubGlobal("navigator", { locks: webLocks() });
  vi.stubGlobal("addEventListener", page.addEventListener.bind(page));
  const sockets: Socket[] = [];
  class Socket extends WebSocket {
    said = "";
    /** Its path has broken, and nobody was told. */
    cut = false;
    constructor(url: string, protocols?: string[]) {
      super(url, protocols);
      sockets.push(this);
    }
    override send(frame: string) {
      this.said += frame;
      if (!this.cut) super.send(frame);
    }
    override emit(event: string, ...args: unknown[]) {
      if (event === "message" && !args[1]) this.said += args[0];
      return this.cut || super.emit(event, ...args);
    }
  }
  const db = new DatabaseSync(":memory:");
  const own = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
  let opened: Promise<StorageDatabase> | undefined;
  const storage: StorageDriver = { ...own, sharedByTabs: true, open: (name) => (opened ??= own.open(name, () => {})) };
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket: Socket, connectOnServer: true };
  const tabs = [1, 2].map(() => createClient({ ...options, schema, storage, log() {} }));
  onTestFinished(async () => void (await Promise.all(tabs.map((tab) => tab.close())), vi.unstubAllGlobals()));
  const resting = () => sockets.find((socket) => /"watched","by".*rest_ms/.test(socket.said));
  await expect.poll(resting, { timeout: 30_000 }).toBeDefined();
  const spare = sockets.at(-1)!;
  const tookOver = () => expect.poll(() => spare.said, { timeout: 10_000 }).toContain('"welcome"');
  const node = rig.addresses.indexOf(new URL(resting()!.url).host);
  return { page, tabs, sockets, present: resting()!, spare, node, tookOver };
}

test("the spare tells the tabs that their node has fallen silent, and takes its place without a dial", async () => {
  const { tabs, sockets, spare, node, tookOver } = await restingTabs();
  const dialed = sockets.length;
  await rig.ask({ do: "pause", node });
  onTestFinished(() => rig.ask({ do: "resume", node }));
  await tookOver();
  await Promise.all(tabs.map((tab) => tab.catchUp()));
  expect(spare.said).toMatch(/"alarm".*"ping".*"ready".*"hello"/);
  expect(sockets).toHaveLength(dialed);
});

test("a page that comes back into view finds that the path to its node has broken", async () => {
  const { page, present, spare, tookOver } = await restingTabs();
  present.cut = true;
  page.dispatchEvent(new Event("visibilitychange"));
  await tookOver();
  expect(spare.said).toMatch(/"ping".*"ready".*"hello"/);
  expect(spare.said).not.toContain('"alarm"');
});

test("a drain hands the tabs over on the spare", async () => {
  const { tabs, sockets, spare, node, tookOver } = await restingTabs();
  const dialed = sockets.length;
  const connections: string[] = [];
  tabs[1]!.status.subscribe(() => connections.push(tabs[1]!.status.current.connection));
  await rig.ask({ do: "restart", node });
  await tookOver();
  expect(spare.said).toMatch(/"prepare".*"prepared".*"hello"/);
  expect(sockets.slice(dialed).filter(({ url }) => !url.includes("?watch="))).toEqual([]);
  expect(connections.filter((connection) => connection !== "online")).toEqual([]);
});
