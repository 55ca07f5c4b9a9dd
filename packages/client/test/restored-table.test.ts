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

test("a write that was sent during a restore is held, and saved by its retry, also in a second restore", async () => {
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
    expect(await waiting.outcome).toMatchObject({ status: "unknown", code: "held" });
    expect(told.splice(0)).toContain("client_expired");
    expect(await client.keptWrites[0].retry().outcome).toEqual({ status: "saved" });
  }
  expect(await rig.saved("SELECT id FROM other ORDER BY id")).toEqual(["1", "2"]);
});

test.for(["after", "before"])(
  "if the app inserts %s levada resume, a queued delete of a lost row leaves the new row alone",
  async (when) => {
    const numbered = "CREATE TABLE memo (id serial PRIMARY KEY, name text)";
    const insert = "INSERT INTO memo (name) VALUES ('new')";
    const { rig, connect } = await startWorld(numbered, ["memo"]);
    const client = connect();
    const { id } = await client.insert("memo", { name: "lost" }).outcome;
    client.setOffline(true);
    const removal = client.delete("memo", { id });
    await rig.sql(`DROP TABLE memo; ${numbered}; ${when === "before" ? insert : ""}`);
    await rig.ask({ do: "levada resume" });
    if (when === "after") await rig.sql(insert);
    client.setOffline(false);
    expect(await removal.outcome).toMatchObject({ code: "held" });
    expect(await rig.saved("SELECT name FROM memo")).toEqual(["new"]);
  },
);
