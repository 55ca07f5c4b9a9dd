import { expect, test } from "vitest";
import { startBackend } from "./backend.ts";
import { install } from "./install.ts";

const ddl = "CREATE TABLE part (id int PRIMARY KEY)";
const schema = { part: { key: ["id"], columns: { id: { kind: "int", name: "int4" } } } };

test("an installed helper is waited for although it left tx alone in an earlier write", async () => {
  const add = install(
    "sometimes",
    `(tx, id) => [id].forEach(async () => { await require("node:timers/promises").setTimeout(1000); if (id) await tx.insert("part", { id }); })`,
  );
  let id = 0;
  const { pool, post } = await startBackend(ddl, (tx) => add(tx, id), { schema, timeoutMs: 600_000 });
  for (id of [0, 1]) expect(await post(crypto.randomUUID())).toBe("done");
  expect((await pool.query("TABLE part")).rowCount, "the write was saved without its helper's row").toBe(1);
});
