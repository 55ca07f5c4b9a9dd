/** The commit waits for unawaited work wherever its code lies: in a package, in a library's transaction, or in a bundle. */
import { setTimeout as sleep } from "node:timers/promises";
import { drizzle } from "drizzle-orm/node-postgres";
import { build } from "esbuild";
import { expect, test } from "vitest";
import { poolOf } from "../src/orm.ts";
import { startBackend } from "./backend.ts";
import { install } from "./install.ts";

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

test("a library whose work has once left tx alone is no longer waited for", async () => {
  const track = install("statistics", `(sent) => void (async () => { await sent(); })()`);
  const waits = [200, 6_000_000];
  const { post } = await startBackend(ddl, () => track(() => sleep(waits.shift(), 0, { ref: false })), {
    timeoutMs: 6_000_000,
  });
  expect([await post(), await post(crypto.randomUUID())]).toEqual(["done", "done"]);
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
