/** docs/storage.md: the client with only React Native's globals, and the example for Node. */
import { runInNewContext } from "node:vm";
import { DatabaseSync } from "@photostructure/sqlite";
import { build } from "esbuild";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { root } from "../../testing/dev.ts";
import { checkTypes, projectOf, scratchFolder, startTodos, writeFiles } from "../../testing/examples.ts";
import type { Client, Query } from "../src/index.ts";
import { tokenFor, type Rig } from "./rig.ts";

let rig: Rig, folder: string;
beforeAll(async () => {
  const scratch = await scratchFolder();
  await writeFiles((folder = scratch.path), await projectOf("storage.md"));
  rig = await startTodos();
  return scratch.remove;
});
afterAll(() => rig.stop());

const todos: Query<readonly { title: string }[]> = { ast: { from: "todo", order: [["title", "asc"]] } };
const titles = (client: Client) => Array.from(client.watch(todos).current.data, ({ title }) => title);

/** Syncs, writes offline, and then starts again. The user's one todo must have this title, which sorts after É. */
async function expectDataToLast(open: () => Client, user: number, title: string) {
  const first = open();
  await first.fetch(todos);
  first.setOffline(true);
  const row = { id: crypto.randomUUID(), person_id: user, title: "\ufeffÉclair 🍰" };
  expect(await first.insert("todo", row as never).queued).toBe(true);
  await first.close();

  const second = open();
  onTestFinished(() => second.close());
  await second.loaded;
  expect(second.status.current).toMatchObject({ storage: "device", pendingWrites: 1 });
  expect(titles(second)).toEqual([row.title, title]);
  second.setOffline(false);
  await expect.poll(() => second.status.current.pendingWrites).toBe(0);
  await second.fetch(todos);
  expect(titles(second)).toEqual([row.title, title]);
}

test("the client needs no global that React Native 0.74 lacks", async () => {
  const contents = `import { createClient } from "@levada/client";
    import { sqliteStorage } from "@levada/client/sqlite";
    import { schema } from "${folder}/src/schema.ts";
    globalThis.open = (url, token, execute) =>
      createClient({ url, schema, user: 1, token, storage: sqliteStorage(execute) });`;
  const { outputFiles } = await build({ stdin: { contents, resolveDir: root }, bundle: true, write: false });
  const timers = { setTimeout, clearTimeout, setInterval, clearInterval, queueMicrotask };
  const globals = { ...timers, WebSocket, TextEncoder, atob, btoa, console, AbortController };
  const app = { ...globals, performance: { now: () => performance.now() }, navigator: { product: "ReactNative" } };
  const open = runInNewContext(`delete Array.prototype.toSorted; ${outputFiles[0]!.text}; open`, app);

  const db = new DatabaseSync(`${folder}/native.db`);
  const execute = async (sql: string, params: string[]) => db.prepare(sql).all(...params);
  await expectDataToLast(() => open(rig.addresses[0], tokenFor(1), execute), 1, "Read the guide");
});

test("the example for Node keeps rows and writes", async () => {
  const { openDevice } = await import(`${folder}/src/device.ts`);
  const open = () => openDevice(`${folder}/node.db`, rig.addresses[0], 2, tokenFor(2));
  await expectDataToLast(open, 2, "Plan a surprise for Ada");
  await checkTypes(folder);
});
