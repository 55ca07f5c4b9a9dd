/** What small changes to long rows cost a real client of a real node. */
import { DatabaseSync } from "@photostructure/sqlite";
import { expect, test } from "vitest";
import { WebSocket } from "ws";
import { sqliteStorage } from "../src/sqlite.ts";
import { tokenFor } from "./rig.ts";
import { startWorld } from "./world.ts";

const STEPS = 900;

test("a growing text costs what was added, and is whole after a reload", async ({ annotate }) => {
  const families = [{ columns: ["notes"], read: ["author", "=", { auth: "sub" }] }];
  const { rig, q, connect } = await startWorld(
    `CREATE TABLE answer (id int PRIMARY KEY, author int, state text, body text, notes text);
    INSERT INTO answer VALUES (1, 2, 'writing', '', repeat('private ', 50))`,
    ["answer"],
    { rules: { answer: { read: true, write: true, insert: false, update: { columns: "all" }, families } } },
  );
  function view(options: object) {
    const patches: Buffer[] = [];
    class Watched extends WebSocket {
      override emit(event: string, ...args: unknown[]) {
        if (event === "message" && args[1]) patches.push(Buffer.from(args[0] as ArrayBuffer));
        return super.emit(event, ...args);
      }
    }
    const client = connect({ ...options, WebSocket: Watched });
    const live = client.watch(q.answer.one());
    let check = () => {};
    live.subscribe(() => check());
    const shows = (column: string, value: string) =>
      new Promise<void>((resolve) => (check = () => void (live.current.data?.[column] === value && resolve()))());
    const header = (patch: Buffer) => (patch.length < 126 ? 2 : 4);
    const takeBytes = () => patches.splice(0).reduce((sum, patch) => sum + header(patch) + patch.length, 0);
    return { client, live, shows, patches, takeBytes };
  }
  const db = new DatabaseSync(":memory:");
  const storage = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
  let viewer = view({ storage });
  let body = "";
  async function append(text: string) {
    await rig.sql(`UPDATE answer SET body = body || '${text}'`);
    await viewer.shows("body", (body += text));
  }
  const author = view({ user: 2, token: tokenFor(2) });
  await Promise.all([viewer.shows("body", ""), author.shows("body", "")]);
  viewer.takeBytes();
  for (let step = 0; step < STEPS; step++) {
    author.client.update("answer", { id: 1, body: (body += `é${step}`.padEnd(4)) });
    await viewer.shows("body", body); // so that no two steps share a patch
  }
  expect(viewer.patches.length).toBeGreaterThanOrEqual(STEPS);
  const streamed = viewer.takeBytes();
  await annotate(`${streamed} bytes for ${Buffer.byteLength(body)}`);
  expect(streamed).toBeLessThan(60_000);

  await author.client.catchUp();
  author.takeBytes();
  await rig.sql("UPDATE answer SET state = 'done', notes = notes || 'a secret'");
  await Promise.all([viewer.shows("state", "done"), author.shows("notes", `${"private ".repeat(50)}a secret`)]);
  expect(Buffer.concat(viewer.patches).includes("secret")).toBe(false);
  expect(Math.max(viewer.takeBytes(), author.takeBytes())).toBeLessThan(100);

  await viewer.client.close();
  viewer = view({ storage });
  viewer.client.setOffline(true);
  await viewer.shows("body", body);
  viewer.client.setOffline(false);
  await append(" while it resumes");
  await viewer.client.catchUp();
  viewer.takeBytes();
  const pending = viewer.client.update("answer", { id: 1, state: "read by the viewer" });
  await Promise.all([append(" and afterwards"), pending.outcome]);
  expect(viewer.live.current.data).toMatchObject({ body, state: "read by the viewer" });
  expect(viewer.takeBytes()).toBeLessThan(200);
}, 300_000);
