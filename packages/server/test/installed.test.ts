/** The commit waits for unawaited work wherever its code lies: in a package, in a library's transaction, or in a bundle. */
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { drizzle } from "drizzle-orm/node-postgres";
import { build } from "esbuild";
import { expect, onTestFinished, test } from "vitest";
import { poolOf } from "../src/orm.ts";
import { startBackend } from "./backend.ts";

function install(name: string, code: string) {
  const root = mkdtempSync(join(tmpdir(), "levada-"));
  onTestFinished(() => rmSync(root, { recursive: true }));
  mkdirSync(join(root, "node_modules", name), { recursive: true });
  writeFileSync(join(root, "node_modules", name, "index.js"), `module.exports = ${code}`);
  return createRequire(join(root, "app.js"))(name);
}

const ddl = "CREATE TABLE part (id int PRIMARY KEY)";
const schema = { part: { key: ["id"], columns: { id: { kind: "int", name: "int4" } } } };

test("the write has the inserts that an installed mutator does not await", async () => {
  const add = install(
    "mutators",
    `(tx) => [1, 2].forEach(async (id) => { await require("node:timers/promises").setTimeout(50); await tx.insert("part", { id }); })`,
  );
  const { pool, post } = await startBackend(ddl, (tx) => add(tx), { schema, timeoutMs: 600_000 });
  expect(await post()).toBe("done");
  expect((await pool.query("TABLE part")).rowCount).toBe(2);
});

test("an installed helper is waited for although it left tx alone in an earlier write", async () => {
  const add = install(
    "sometimes",
    `(tx, id) => [id].forEach(async () => { await require("node:timers/promises").setTimeout(50); if (id) await tx.insert("part", { id }); })`,
  );
  let id = 0;
  const { pool, post } = await startBackend(ddl, (tx) => add(tx, id), { schema, timeoutMs: 600_000 });
  for (id of [0, 1]) expect(await post(crypto.randomUUID())).toBe("done");
  expect((await pool.query("TABLE part")).rowCount).toBe(1);
});

test("the write has a transaction that its mutator does not await", async () => {
  const late = (tx: any) =>
    drizzle(poolOf(tx)).transaction((db) => sleep(50).then(() => db.execute("INSERT INTO part VALUES (1)")));
  const { pool, post } = await startBackend(ddl, (tx) => void late(tx), { timeoutMs: 600_000 });
  expect([await post(), (await pool.query("TABLE part")).rowCount]).toEqual(["done", 1]);
});

test("a minified handler waits for a chain on an operation", async () => {
  const entryPoints = [new URL("../src/index.ts", import.meta.url).pathname];
  const bundle = await build({ entryPoints, globalName: "server", bundle: true, minify: true, write: false });
  const { createMutatorHandler } = install("bundle", `(() => { ${bundle.outputFiles[0]!.text}; return server; })()`);
  const chain = (tx: any) =>
    void tx
      .insert("part", { id: 1 })
      .then(() => sleep(50))
      .then(() => tx.insert("part", { id: 2 }));
  const { pool, post } = await startBackend(ddl, chain, { schema, timeoutMs: 600_000 }, createMutatorHandler);
  expect([await post(), (await pool.query("TABLE part")).rowCount]).toEqual(["done", 2]);
});
