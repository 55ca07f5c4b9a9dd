import { expect, test } from "vitest";
import { WebSocket } from "ws";
import { newPhone } from "./memos.ts";
import { startWorld } from "./world.ts";

function startWith(count: number) {
  const tables = Array.from({ length: count }, (_, i) => `t${i}`);
  const columns = "id int, n int, big int8[] NOT NULL, mood mood, é text, PRIMARY KEY (é, id)";
  const sql = tables.map((table) => `CREATE TABLE ${table} (${columns});`).join("");
  return startWorld(`CREATE TYPE mood AS ENUM ('sad', 'glad'); ${sql}`, tables);
}

test.each([2, 70])("an app with %i tables hears of each misfit in one that it has not queried", async (count) => {
  const { rig, q, connect } = await startWith(count);
  const client = connect();
  await client.fetch(q.t0);
  for (const [sql, misfit] of [
    ["ALTER TABLE t1 DROP n", "t1.n is not synced"],
    ["ALTER TABLE t1 ADD n int", undefined],
    ["ALTER TABLE t1 RENAME n TO m", undefined],
    ["ALTER TABLE t1 DROP m", "t1.n is not synced"],
    ["ALTER TABLE t1 ADD n int; ALTER TABLE t1 RENAME mood TO temper", undefined],
    ["ALTER TABLE t1 ALTER big DROP NOT NULL", "t1.big allows new values"],
    ["DROP TABLE t1", "the table t1 is not synced"],
  ]) {
    await rig.sql(sql!);
    await expect.poll(() => client.status.current.outdated?.message).toBe(misfit && `update the app: ${misfit}`);
  }
});

test("only the tables that differ are described for that, once, and a reload knows the misfit offline", async () => {
  const { rig, q, connect } = await startWith(70);
  const [phone, answers] = [newPhone(), [] as string[][]];
  class Socket extends WebSocket {
    override emit(event: string, ...args: any[]) {
      if (event === "message" && String(args[0]).startsWith('{"type":"compared"'))
        answers.push(JSON.parse(String(args[0])).schema.tables.map(({ name }: { name: string }) => name));
      return super.emit(event, ...args);
    }
  }
  const open = () => connect({ storage: phone.storage(), WebSocket: Socket });
  const first = open();
  await first.fetch(q.t0);
  await expect.poll(() => answers).toEqual([[]]);
  await rig.sql("ALTER TABLE t1 DROP n");
  await expect.poll(() => first.status.current.outdated?.code).toBe("old_schema");
  await first.close();

  const second = open();
  second.setOffline(true);
  await second.loaded;
  expect(second.status.current.outdated?.code).toBe("old_schema");
  second.setOffline(false);
  await second.catchUp();
  expect(answers).toEqual([[], ["t1"]]);
});
