/** An app may make several drivers for one SQLite file, and have several files. */
import { mkdtempSync, rmSync, symlinkSync } from "node:fs";
import { tmpdir } from "node:os";
import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { tokenFor } from "./rig.ts";
import { schema } from "./tracker.ts";

type Connection = InstanceType<typeof DatabaseSync>;

/** With a `location`, it stands for a client of another process, which this one cannot reach. */
function start(db: Connection, name = "", gate = (): unknown => undefined, location?: () => Promise<string>) {
  const own = sqliteStorage(async (sql, params) => (await gate(), db.prepare(sql).all(...params)));
  const options = { url: "127.0.0.1:1", schema, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
  const client = createClient({ ...options, name, storage: location ? { ...own, location } : own, log() {} });
  client.setOffline(true);
  onTestFinished(client.close);
  return Object.assign(client, { add: (id: number) => client.insert("person", { id, name: `person ${id}` }).queued });
}

function newFolder() {
  const folder = mkdtempSync(`${tmpdir()}/levada-`);
  onTestFinished(() => rmSync(folder, { recursive: true }));
  return folder;
}

function twoConnections(kind: string): [Connection, Connection] {
  if (kind === "one connection") return Array(2).fill(new DatabaseSync(":memory:")) as never;
  const folder = newFolder();
  const first = new DatabaseSync(`${folder}/db`);
  symlinkSync(`${folder}/db`, `${folder}/link`);
  return [first, new DatabaseSync(`${folder}/${kind === "a link" ? "link" : "db"}`)];
}

function twoFiles(kind: string): Connection[] {
  const folder = newFolder();
  return ["a", "b"].map((name) => new DatabaseSync(kind === "in memory" ? ":memory:" : `${folder}/${name}`));
}

test.for(["one connection", "one path", "a link"])("a logout ends a client of another driver with %s", async (kind) => {
  const [first, second] = twoConnections(kind);
  const own = start(first, "own");
  await own.loaded;
  const other = start(second, "other");
  await other.loaded;
  await own.logout();
  expect([other.status.current.error?.code, first.prepare("SELECT * FROM levada").all()]).toEqual(["logged_out", []]);
});

test("a client of another process stores nothing after a logout, though the user has signed in again", async () => {
  const [first, second] = twoConnections("one path");
  const other = start(second, "other", undefined, async () => "elsewhere");
  await other.loaded;
  await start(first, "own").logout();
  await start(first, "other").loaded;
  expect(await other.add(1)).toBe(false);
  await expect.poll(() => other.status.current.error?.code).toBe("logged_out");
  expect(first.prepare("SELECT * FROM levada WHERE store = 'writes'").all()).toEqual([]);
});

test.for(["in memory", "on the disk"])("a logout leaves a client of another file %s alone", async (kind) => {
  const [own, other] = twoFiles(kind).map((db, i) => start(db, `name ${i}`));
  await other!.add(1);
  await own!.logout();
  expect([await other!.add(2), other!.status.current.pendingWrites]).toEqual([true, 2]);
});

test.for(["in memory", "on the disk"])("a client does not wait for a closing one of another file %s", async (kind) => {
  const [one, another] = twoFiles(kind);
  let [held, release]: [Promise<void> | undefined, () => void] = [undefined, () => {}];
  const first = start(one!, "", () => held);
  await first.loaded;
  held = new Promise((resolve) => (release = resolve));
  void first.add(1);
  void first.close();
  const second = start(another!);
  await new Promise(setImmediate); // this SQLite needs only microtasks
  const { storage } = second.status.current;
  release();
  expect(storage).toBe("device");
});
