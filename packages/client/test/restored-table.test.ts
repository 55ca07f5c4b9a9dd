import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

const memo = "CREATE TABLE memo (id int PRIMARY KEY, name text)";

async function retriesOf(admin: string): Promise<number> {
  const [login, host] = admin.split("@");
  const metrics = await fetch(`http://${host}/metrics`, { headers: { authorization: `Basic ${btoa(login!)}` } });
  return Number(/write_retries\S* (\d+)/.exec(await metrics.text())?.[1] ?? 0);
}

test("a query of a table that was dropped for a restore is served again", async () => {
  const { rig, q, connect } = await startWorld(memo, ["memo"]);
  const client = connect();
  await client.insert("memo", { id: 1, name: "lost" }).outcome;
  let result: any;
  client.watch(q.memo).subscribe((next: unknown) => (result = next));
  const seen = () => expect.poll(() => [result?.status, result?.data.map((row: any) => row.name)]);
  await seen().toEqual(["complete", ["lost"]]);
  await rig.sql("DROP TABLE memo");
  await seen().toEqual(["refused", []]);
  await rig.sql(`${memo}; INSERT INTO memo VALUES (2, 'restored')`);
  await rig.ask({ do: "levada resume" });
  await seen().toEqual(["complete", ["restored"]]);
});

test("a write that was sent during a restore is saved under the client's next id, also in a second restore", async () => {
  const { rig, connect } = await startWorld(`${memo}; CREATE TABLE other (id int PRIMARY KEY)`, ["memo", "other"]);
  const client = connect();
  const told: string[] = [];
  client.status.subscribe(({ error }: any) => told.push(error?.code));
  const retries = () => retriesOf(rig.admin);
  for (const id of [1, 2]) {
    await client.insert("memo", { id, name: "lost" }).outcome;
    const before = await retries();
    await rig.sql(`DROP TABLE memo; ${memo}`);
    const waiting = client.insert("other", { id });
    await expect.poll(retries).toBeGreaterThan(before);
    await rig.ask({ do: "levada resume" });
    expect(await waiting.outcome).toMatchObject({ status: "saved" });
    expect(told.splice(0)).toContain("client_expired");
  }
});

test("after a restore that leaves a table, only the sent writes to that table are given up", async () => {
  const { rig, connect } = await startWorld(`${memo}; CREATE TABLE other (id int PRIMARY KEY)`, ["memo", "other"]);
  const client = connect();
  await client.insert("memo", { id: 1 }).outcome;
  const before = await retriesOf(rig.admin);
  await rig.sql(`DROP TABLE memo; ${memo}; UPDATE levada.seal SET ledger = 0`);
  const writes = [
    client.insert("memo", { id: 2 }),
    client.insert("other", { id: 1 }),
    client.insert("memo", { id: 3 }),
  ];
  await expect.poll(() => retriesOf(rig.admin)).toBeGreaterThan(before);
  await rig.ask({ do: "levada resume" });
  expect(await Promise.all(writes.map(({ outcome }) => outcome))).toMatchObject([
    { status: "saved" },
    { status: "unknown", code: "client_expired" },
    { status: "saved" },
  ]);
  expect(await client.insert("other", { id: 1 }).outcome).toMatchObject({ status: "saved" });
});

test.each([
  ["after the sequences have been moved on, a queued delete of a lost row leaves its row alone", false, ["new"]],
  ["before levada resume, a queued delete of a lost row reaches its row", true, []],
])("if the app inserts %s", async (_, early, left) => {
  const numbered = "CREATE TABLE memo (id serial PRIMARY KEY, name text)";
  const insert = "INSERT INTO memo (name) VALUES ('new')";
  const { rig, connect } = await startWorld(numbered, ["memo"]);
  const client = connect();
  const { id } = await client.insert("memo", { name: "lost" }).outcome;
  await client.catchUp();
  client.setOffline(true);
  const removal = client.delete("memo", { id });
  await rig.sql(`DROP TABLE memo; ${numbered}; ${early ? insert : ""}`);
  await rig.ask({ do: "levada resume" });
  await expect.poll(() => rig.sql("SELECT moved FROM levada.seal")).toEqual(["t"]);
  if (!early) await rig.sql(insert);
  client.setOffline(false);
  await removal.outcome;
  expect((await rig.saved("SELECT name FROM memo")) ?? []).toEqual(left);
});
