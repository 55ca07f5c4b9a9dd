/** docs/drizzle.md from end to end: levada init and generate, the compiler, a node that takes only declared queries, a mutator. */
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { createClient, queries as builderOf, type Client, type Mutators, type Schema } from "@levada/client";
import { sqliteStorage } from "@levada/client/sqlite";
import { createMutatorHandler, toNodeHandler } from "@levada/server";
import { DatabaseSync } from "@photostructure/sqlite";
import { build } from "esbuild";
import pg from "pg";
import { beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { secret, startRig, tokenFor, type Rig } from "../../client/test/rig.ts";
import { binary, freePort, run, start } from "../../testing/dev.ts";
import { checkTypes, initProject, writeFiles } from "../../testing/examples.ts";

let folder: string, files: Record<string, string>, rig: Rig, schema: Schema, app: any;

const mutators: Mutators<any> = {
  async postpone(tx, { to }: { to: string }) {
    const [first]: any = await tx.read(
      builderOf<any>(schema)
        .tasks!.orderBy("dueAt" as never)
        .related("assignee" as never),
    );
    await tx.upsert("tasks", { id: first.id, ownerId: first.assignee.id, dueAt: to });
  },
};

beforeAll(async () => {
  const project = await initProject("drizzle.md", "--drizzle", "src/db.ts");
  ({ path: folder, files } = project);
  await checkTypes(folder); // of the rules and queries that init wrote
  await writeFiles(folder, files);
  await run(binary, ["declare"], { cwd: folder });
  [{ schema }, app] = await Promise.all([import(`${folder}/src/schema.ts`), import(`${folder}/src/queries.ts`)]);

  const { tables, rules, queries } = JSON.parse(await readFile(`${folder}/levada.json`, "utf8"));
  const port = await freePort();
  const sql = `DROP TABLE person; ${files["schema.sql"]}
    INSERT INTO person VALUES (1, 'Ada'), (2, 'Ben'), (3, 'Cy');
    INSERT INTO task SELECT n, 1 + n / 4, 'low', null, date '2026-01-01' + n + time '12:00' FROM generate_series(1, 4) n`;
  rig = await startRig({
    sql,
    config: { tables, rules, queries, mutators: { url: `http://127.0.0.1:${port}`, secret } },
  });
  const pool = new pg.Pool({ connectionString: rig.upstream }).on("error", () => {});
  const backend = createServer(
    toNodeHandler(createMutatorHandler({ schema, mutators, pool, secret, isolation: "read committed" })),
  );
  await once(backend.listen(port, "127.0.0.1"), "listening");
  return () => (backend.close(), pool.end().then(rig.stop).then(project.remove));
});

function connect(db = new DatabaseSync(":memory:")): Client<any, any> {
  const storage = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
  const common = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
  const client = createClient({ ...common, schema, mutators, storage, log() {} });
  onTestFinished(() => client.close());
  return client;
}

const due = () => app.queries.due({ before: "2027-01-01T00:00:00Z" });
const shown = (client: Client) => (client.watch(due()).current.data as object[]).map(app.describe);

test("a declared list has Drizzle's names on every page, under rules that have them too", async () => {
  const client = connect();
  const pages = client.pages(due());
  pages.subscribe(() => {});
  expect(((await client.fetch(due())) as object[])[0]).toEqual({
    id: 1,
    ownerId: 1,
    priority: "low",
    look: null,
    dueAt: "2026-01-02T12:00:00.000000Z",
    assignee: { id: 1, name: "Ada" },
  });
  pages.loadMore();
  await expect.poll(() => pages.current).toMatchObject({ status: "complete", data: [{ id: 1 }, { id: 2 }, { id: 3 }] });
  expect(client.status.current.outdated).toBeUndefined();
});

test("writes and mutators show at once and after a reload, and reach the right columns", async () => {
  const db = new DatabaseSync(":memory:");
  const first = connect(db);
  await first.fetch(due());
  first.setOffline(true);
  first.update("tasks", { id: 2, priority: "high", look: { color: "red" }, dueAt: "2026-01-05T12:00:00Z" });
  first.update("tasks", { id: 4, dueAt: "2026-01-01T00:00:00Z" });
  await first.mutate["postpone"]!({ to: "2026-02-01T12:00:00Z" } as never).queued;
  const expected = ["Ada: high, red, 2026-01-05", "Ada: low, plain, 2026-02-01"];
  await expect.poll(() => shown(first)).toEqual(expected);
  await first.close();

  const second = connect(db);
  const failed: unknown[] = [];
  second.onFailedWrite((write) => failed.push(write));
  await second.loaded;
  await expect.poll(() => shown(second)).toEqual(expected);
  second.setOffline(false);
  await expect.poll(() => second.status.current.pendingWrites).toBe(0);
  expect(failed).toMatchObject([
    { code: "not_found", ops: [{ update: "tasks", row: { id: 4, dueAt: expect.any(String) } }] },
  ]);
  expect(
    await rig.saved("SELECT concat_ws(' ', priority, look, due_at::date) FROM task WHERE task_id < 3 ORDER BY task_id"),
  ).toEqual(["low 2026-02-01", 'high {"color": "red"} 2026-01-05']);
});

test("the compiler knows Drizzle's types, and no Drizzle reaches a bundle", async () => {
  const mistakes = `import type { Client } from "@levada/client";
    import type { schema } from "./schema.ts";
    declare const client: Client<typeof schema>;
    client.update("tasks", { id: 1, look: null, dueAt: new Date() });
    // @ts-expect-error
    client.update("tasks", { id: 1, priority: "urgent" });
    // @ts-expect-error
    client.update("tasks", { id: 1, look: { colour: "red" } });
    // @ts-expect-error
    client.update("tasks", { id: 1, owner_id: 1 });`;
  await writeFiles(folder, { "src/mistakes.ts": mistakes });
  await checkTypes(folder);
  const { metafile } = await build({
    entryPoints: [`${folder}/src/queries.ts`],
    bundle: true,
    write: false,
    metafile: true,
  });
  expect(Object.keys(metafile.inputs).filter((file) => /drizzle|db\.ts/.test(file))).toEqual([]);
});

test("levada dev follows an edit of the Drizzle schema", async () => {
  const addresses = ["listen", "admin", "tokens"].map(async (flag) => `--${flag}=127.0.0.1:${await freePort()}`);
  const flags = [...(await Promise.all(addresses)), `--postgres-port=${await freePort()}`];
  const dev = await start(binary, ["dev", ...flags], /Ctrl-C/, { cwd: folder });
  onTestFinished(dev.stop);
  const types = () => readFile(`${folder}/src/schema.ts`, "utf8");
  await writeFiles(folder, { "src/db.ts": files["src/db.ts"]!.replace("name: text", "fullName: text") });
  await expect.poll(types).toContain('fullName: { sqlName: "full_name"');
  await writeFiles(folder, { "src/db.ts": files["src/db.ts"]! });
  await expect.poll(types).not.toContain("fullName");
});

test("levada generate writes the same, leaves out what is not synced, and refuses names that clash", async () => {
  const generate = (...flags: string[]) =>
    run(binary, ["generate", "--upstream", rig.upstream, ...flags], { cwd: folder });
  await generate("--check", "--out", "src/schema.ts");

  const config = JSON.parse(await readFile(`${folder}/levada.json`, "utf8"));
  config.tables.task = { exclude: ["owner_id"] };
  await writeFiles(folder, { "levada.json": JSON.stringify(config) });
  expect(await generate()).not.toMatch(/owner|assignee/i);

  await writeFiles(folder, {
    "src/db.ts": files["src/db.ts"]!.replace("look: jsonb().$type<Look>(),", "").replace(
      "dueAt: timestamp(",
      'look: timestamp("due_at", ',
    ),
  });
  await expect(generate()).rejects.toThrow("task.look and task.due_at would both be called look");
});
