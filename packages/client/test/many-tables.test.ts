import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

const tables = Array.from({ length: 70 }, (_, i) => `t${i}`);
const sql = tables.map((t) => `CREATE TABLE ${t} (id int PRIMARY KEY, n int); INSERT INTO ${t} VALUES (1, 1);`);

test("an app with many tables writes to one that it has not been told of, and then reads it", async () => {
  const { rig, q, connect } = await startWorld(sql.join(""), tables);
  const client = connect();
  const first = client.watch(q.t0);
  expect(await client.fetch(q.t0)).toEqual([{ id: 1, n: 1 }]);
  const write = client.insert("t1", { id: 2, n: 5 });
  expect(client.watch(q.t1).current.data).toEqual([{ id: 2, n: 5 }]);
  expect(await write.outcome).toEqual({ status: "saved" });
  expect(await client.fetch(q.t1)).toHaveLength(2);
  expect(first.current.data).toEqual([{ id: 1, n: 1 }]);

  await rig.sql("ALTER TABLE t2 DROP n");
  await expect.poll(() => client.status.current.outdated?.message).toBe("update the app: t2.n is not synced");
  await client.fetch(q.t2);
  expect(client.status.current.outdated?.message).toBe("update the app: t2.n is not synced");
});

test("what is shown stays the same object when the device learns of a further table", async () => {
  const { rig, q, connect } = await startWorld(sql.join(""), tables);
  const client = connect();
  await client.fetch(q.t0);
  const [first, heard] = [client.watch(q.t0), [] as unknown[]];
  const shown = first.current;
  first.subscribe((result: unknown) => heard.push(result));

  const second = client.watch(q.t1); // which begins on a table that only the app knows
  second.subscribe(() => {});
  expect(await client.fetch(q.t1)).toEqual([{ id: 1, n: 1 }]);
  expect(first.current).toBe(shown);
  expect(heard).toEqual([]);

  await rig.sql("UPDATE t0 SET n = 2; UPDATE t1 SET n = 3");
  await client.catchUp();
  expect([first.current.data, second.current.data]).toEqual([[{ id: 1, n: 2 }], [{ id: 1, n: 3 }]]);
});
