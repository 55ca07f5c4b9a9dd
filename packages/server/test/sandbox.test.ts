/** The test kit of docs/testing.md, in a project that levada init has made. */
import { spawn } from "node:child_process";
import { once } from "node:events";
import { delimiter, dirname } from "node:path";
import { col, queries, type Schema } from "@levada/client";
import { sum } from "@levada/client/aggregates";
import { divide } from "@levada/client/expressions";
import { sql } from "@levada/server";
import { startSandbox, type Sandbox } from "@levada/server/testing";
import pg from "pg";
import { beforeAll, expect, onTestFinished, test } from "vitest";
import { binary, root, run } from "../../testing/dev.ts";
import { checkTypes, initProject, writeFiles } from "../../testing/examples.ts";

let folder: string, files: Record<string, string>, schema: Schema, sandbox: Sandbox<Schema>;

beforeAll(async () => {
  const project = await initProject("testing.md");
  ({ path: folder, files } = project);
  await writeFiles(folder, { ...files, "vitest.config.ts": "export default { test: { testTimeout: 120_000 } };" });
  ({ schema } = await import(`${folder}/src/schema.ts`));
  sandbox = await startSandbox({ schema, root: folder, binary });
  return () => sandbox.stop().finally(project.remove);
});

function runExample() {
  const env = { ...process.env, PATH: dirname(binary) + delimiter + process.env.PATH, NO_COLOR: "1" };
  return run(`${root}node_modules/.bin/vitest`, ["run"], { cwd: folder, env });
}

/** Until the test ends, and without telling levada.json. */
async function editRules(from: string, to: string) {
  await writeFiles(folder, { "src/rules.ts": files["src/rules.ts"]!.replace(from, to) });
  onTestFinished(() => writeFiles(folder, files));
}

test("the example passes, and so does the compiler", async () => {
  expect(await runExample()).toMatch(/Tests +3 passed/);
  await checkTypes(folder);
});

test("the example fails when a rule gives too much away", async () => {
  await editRules('c.claim("role", "=", "editor")', 'c.test("id", ">", 0)');
  await expect(runExample()).rejects.toThrow(/× a draft is read only by its author.*Tests +2 failed/s);
});

test("a rule that does not fit the tables is reported, and nothing starts", async () => {
  await editRules('"published", "="', '"publishde", "="');
  await expect(startSandbox({ schema, root: folder, binary })).rejects.toThrow("publishde");
  await expect(startSandbox({ schema, root: folder, binary: "no-such" })).rejects.toThrow("install the package levada");
});

test("every read sees the commit just before it, and every SQL the write just before it", async () => {
  const [ada, visitor] = [sandbox.as({ sub: 1 }), sandbox.as(null)];
  await sandbox.sql("INSERT INTO post VALUES (1, 1, '', true)");
  for (let round = 0; round < 100; round++) {
    await sandbox.sql("UPDATE post SET title = $1", [`${round}`]);
    expect(await (round % 2 ? ada : visitor).read("post")).toMatchObject([{ title: `${round}` }]);
    expect(await ada.update("post", { id: 1, title: `by Ada ${round}` } as never)).toBe("saved");
    expect(await sandbox.sql("SELECT title FROM post")).toEqual([{ title: `by Ada ${round}` }]);
  }
  await sandbox.sql("TRUNCATE post");
  expect(await ada.read("post")).toEqual([]);
});

test("a sum of an expression has only the rows that its user may read", async () => {
  await sandbox.sql("INSERT INTO post VALUES (1, 1, '', true), (2, 1, '', false)");
  onTestFinished(async () => void (await sandbox.sql("TRUNCATE post")));
  const total = sum((queries(schema) as any).post.compute("share", divide(col("id"), 4)), "share" as never);
  expect([await sandbox.as({ sub: 1 }).read(total), await sandbox.as(null).read(total)]).toEqual(["0.75", "0.25"]);
});

test("a test's migration may give a column's name to another, and nobody is asked", async () => {
  const other = await startSandbox({ schema, root: folder, binary });
  onTestFinished(() => other.stop());
  await other.sql("INSERT INTO post VALUES (1, 1, 'Hello', true)");
  await other.sql("ALTER TABLE post RENAME title TO old; ALTER TABLE post ADD title text NOT NULL DEFAULT ''");
  expect(await other.as({ sub: 1 }).update("post", { id: 1, title: "new" } as never)).toBe("saved");
  expect(await other.sql("SELECT old, title FROM post")).toEqual([{ old: "Hello", title: "new" }]);
});

test("a mistake in a test throws, where it might pass for a denial or hang", async () => {
  const ada = sandbox.as({ sub: 1 });
  await expect(ada.update("post", { id: 1, titel: "" } as never)).rejects.toMatchObject({ code: "bad_write" });
  await expect(ada.read("posts")).rejects.toMatchObject({ code: "bad_query" });
  await expect(sandbox.as({ sub: 1, exp: 1 }).read("post")).rejects.toMatchObject({ code: "token_expired" });
  expect(await sandbox.as(null).delete("post", { id: 1 } as never)).toBe("forbidden");
});

test("a user who was refused in one test is served in the next, without the refused write", async () => {
  const session = 'session: { while: (c) => c.and(c.test("id", "=", claim("sub")), c.test("published", "=", true)) },';
  await editRules("public: true,", `public: true, ${session}`);
  const other = await startSandbox({ schema, root: folder, binary });
  onTestFinished(() => other.stop());
  const ada = other.as({ sub: 1 });
  await other.sql("INSERT INTO post VALUES (1, 1, 'Hello', false)");
  await expect(ada.update("post", { id: 1, title: "banned" } as never)).rejects.toMatchObject({ code: "unauthorized" });
  await other.sql("UPDATE post SET published = true");
  expect(await ada.read("post")).toMatchObject([{ title: "Hello" }]);
});

test("mutators need their isolation, and one that would wait for a release fails its test at once", async () => {
  const mutators = { locks: (tx: any) => sql(tx, "LOCK post"), adds: (tx: any) => sql(tx, "SELECT").then(() => {}) };
  await expect(startSandbox({ schema, mutators, root: folder, binary })).rejects.toThrow("Choose one");
  const other = await startSandbox({ schema, mutators, isolation: "repeatable read", root: folder, binary });
  onTestFinished(() => other.stop());
  const ada = other.as({ sub: 1 });
  await expect(ada.mutate.locks()).rejects.toThrow('give it the isolation "read committed"');
  expect(await ada.mutate.adds()).toBe("saved");
});

const leftOnServer = async () =>
  sandbox.sql(`SELECT datname FROM pg_database WHERE datname LIKE 'levada_sandbox%'
    UNION ALL SELECT database FROM pg_replication_slots WHERE database <> current_database()`);

test("on a given server it has a database of its own, which setup prepares and stop removes", async () => {
  async function setup(url: string) {
    const client = await new pg.Client(url).connect();
    await client.query("INSERT INTO post VALUES (7, 7, 'from setup', true)").finally(() => client.end());
  }
  const other = await startSandbox({ schema, root: folder, binary, postgres: sandbox.databaseUrl, setup });
  expect(await other.as(null).read("post")).toMatchObject([{ id: 7 }]);
  expect(await sandbox.sql("SELECT FROM post WHERE id = 7")).toEqual([]);
  expect(await leftOnServer()).not.toEqual([]);
  await other.stop();
  expect(await leftOnServer()).toEqual([]);
});

test("nothing is left when the tests' process is killed", async () => {
  const options = JSON.stringify({ schema, binary, postgres: sandbox.databaseUrl });
  const script = `import("@levada/server/testing").then((kit) => kit.startSandbox(${options})).then(() => console.log())`;
  const child = spawn(process.execPath, ["-e", script], { cwd: folder, stdio: ["ignore", "pipe", "inherit"] });
  await once(child.stdout, "data");
  expect(await leftOnServer()).not.toEqual([]);
  child.kill("SIGKILL");
  await expect.poll(leftOnServer).toEqual([]);
});
