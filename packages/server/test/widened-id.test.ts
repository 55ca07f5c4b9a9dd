import { expect, test } from "vitest";
import { startBackend } from "./backend.ts";

test("a mutator waits for the backend's release if its new row's id does not fit the former type", async () => {
  const schema = { t: { key: ["id"], columns: { id: { kind: "int", name: "int4", serial: true, default: true } } } };
  const ids: unknown[] = [];
  const add = async (tx: any) => void ids.push(await tx.insert("t", {}));
  const { pool, post } = await startBackend("CREATE TABLE t (id bigserial PRIMARY KEY)", add, { schema });
  expect(await post(crypto.randomUUID())).toBe("done");
  await pool.query("SELECT setval('t_id_seq', 100000000000000000)");
  expect([await post(), ids]).toEqual([503, [1]]);
});
