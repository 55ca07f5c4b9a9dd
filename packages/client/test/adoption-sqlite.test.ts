/** A lone database in SQLite moves into its user's store, in a file that the release before really wrote. */
import { copyFileSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { DatabaseSync } from "@photostructure/sqlite";
import { beforeAll, describe, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { sqliteStorage, type Execute } from "../src/sqlite.ts";
import { rig } from "./fake-tabs.ts";
import { bundleReleased, hasRelease } from "./released.ts";
import { tokenFor } from "./rig.ts";
import { q, schema } from "./tracker.ts";

const present = { createClient, sqliteStorage };
const place = { app: "shop", name: "org" };

describe.runIf(hasRelease)("a lone database", () => {
  let released: typeof present;
  beforeAll(async () => {
    const script = `export * from "./src/index.ts"; export * from "./src/sqlite.ts";`;
    released = new Function(`${await bundleReleased(script, { globalName: "levada" })}; return levada`)();
  });

  /** Runs a client on a connection of its own. An open transaction is then undone, as by the death of a process. */
  async function run<T>(
    build: typeof present,
    file: string,
    work: (client: ReturnType<typeof createClient<typeof schema>>, db: InstanceType<typeof DatabaseSync>) => T,
    { wrap = (execute: Execute) => execute, online = false, first = "" } = {},
  ) {
    const db = new DatabaseSync(file);
    db.exec(first);
    const storage = build.sqliteStorage(wrap((sql, params) => db.prepare(sql).all(...params)));
    const token = online ? tokenFor(1) : () => new Promise<string>(() => {});
    const options = { url: rig.addresses, schema, user: 1, token, WebSocket, connectOnServer: true, log() {} };
    const client = build.createClient({ ...options, ...place, storage });
    try {
      await client.loaded;
      return await work(client, db);
    } finally {
      await client.close();
      if (db.isTransaction) db.exec("ROLLBACK");
      db.close();
    }
  }

  const comment = (id: number) => ({ id, issue_id: 100, author_id: 1, body: "queued" });

  /** Gives a function that makes a copy of the release's file, which has rows and two queued writes. */
  async function releasedFile(first: number) {
    const folder = mkdtempSync(`${tmpdir()}/levada-`);
    onTestFinished(() => rmSync(folder, { recursive: true }));
    const file = `${folder}/released`;
    await run(released, file, (client) => client.fetch(q.issue), { online: true });
    await run(released, file, (client) =>
      Promise.all([first, first + 1].map((id) => client.insert("comment", comment(id)).queued)),
    );
    let copies = 0;
    return (copy = `${folder}/${copies++}`) => (copyFileSync(file, copy), copy);
  }

  test.for([
    ["the process dies", (n: number, step: number) => n >= step, false],
    ["one statement fails", (n: number, step: number) => n === step, false],
    ["one statement takes effect and fails", (n: number, step: number) => n === step, true],
  ] as const)(
    "has one whole queue if %s, at any step, though the release runs again",
    { timeout: 600_000 },
    async ([, fails, late]) => {
      const copy = await releasedFile(1);
      const oldStored = new Set<boolean>();
      for (let step = 1, statements = 0; statements >= step - 1; step++) {
        const file = copy();
        statements = 0;
        const wrap =
          (execute: Execute): Execute =>
          (sql, params) => {
            if (!fails(++statements, step)) return execute(sql, params);
            if (late) void execute(sql, params);
            throw new Error("disk I/O error");
          };
        const add = (id: number) => (client: Parameters<Parameters<typeof run>[2]>[0]) =>
          client.insert("comment", comment(id)).queued;
        const queued = [await run(present, file, add(3), { wrap }), await run(released, file, add(4))];
        oldStored.add(queued[1]!);
        await run(present, file, (client, db) => {
          const ids = client.watch(q.comment.orderBy("id")).current.data.map(({ id }) => Number(id));
          // A write that was not reported as queued may still be on the device.
          const certain = ids.filter((id) => id < 3 || queued[id - 3]);
          expect(certain, `step ${step}`).toEqual([1, 2, ...[3, 4].filter((id) => queued[id - 3])]);
          expect(client.status.current, `step ${step}`).toMatchObject({ storage: "device", pendingWrites: ids.length });
          expect(db.prepare("SELECT DISTINCT name FROM levada").all()).toEqual([{ name: 'levada ["org","1","shop"]' }]);
        });
      }
      expect([...oldStored].sort(), "some failures came before the release was shut out").toEqual([false, true]);
    },
  );

  test.for([
    ["has moved", 10, ""],
    ["has no room to move", 20, "PRAGMA max_page_count = 1"],
  ] as const)("that %s shows its rows, and has its queue sent", async ([, id, first]) => {
    const file = (await releasedFile(id))();
    expect(await run(present, file, (client) => client.watch(q.issue).current.data, { first })).toHaveLength(300);
    await run(present, file, (client) => client.catchUp(), { online: true, first });
    expect(await rig.saved(`SELECT id FROM comment WHERE id >= ${id} ORDER BY id`)).toEqual([`${id}`, `${id + 1}`]);
    expect(await run(present, file, (client) => client.status.current.pendingWrites)).toBe(0);
  });

  test("that has not moved holds up a logout, or goes with it", async () => {
    const db = new DatabaseSync((await releasedFile(30))());
    onTestFinished(() => db.close());
    const storage = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
    const options = { url: "127.0.0.1:1", schema, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
    const client = createClient({ ...options, app: "shop", name: "other", storage, log() {} });
    await expect(client.logout()).rejects.toMatchObject({ code: "unsaved_writes" });
    await client.logout({ discard: true });
    expect(db.prepare("SELECT * FROM levada").all()).toEqual([]);
  });
});
