/** The backend is released after the migration, so for a while its schema has a column under its old name. */
import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { levada } from "../../client/test/restores.ts";
import { sql } from "../src/index.ts";
import { startHandler } from "./handle.ts";
import { startWorldWithBackend } from "./world-backend.ts";

test("a mutator that moves a row loses no value of a column that was renamed", async () => {
  const ddl = "CREATE TABLE doc (id int PRIMARY KEY, body text); INSERT INTO doc VALUES (1, 'the only copy')";
  const { rig, q, mutate } = await startHandler(ddl, ["doc"]);
  await rig.sql("ALTER TABLE doc RENAME body TO content");
  const { outcome } = await mutate(async (tx) => {
    await tx.insert("doc", { ...(await tx.read(q.doc.one())), id: 2 });
    await tx.delete("doc", { id: 1 });
  });
  expect(outcome).toBe(503);
  expect(await mutate((tx) => tx.read(q.doc.select("id")))).toEqual({ outcome: "done", value: [{ id: 1 }] });
});

test("a mutator that uses a table in which a name has passed on waits for the operator's word", async () => {
  const ddl = `CREATE TABLE job (id int PRIMARY KEY, hours int, miles int); INSERT INTO job VALUES (1, 1, 10);
    CREATE TABLE log (id int PRIMARY KEY)`;
  const { rig, mutate } = await startHandler(ddl, ["job", "log"]);
  await rig.sql(["hours TO t", "miles TO hours", "t TO miles"].map((how) => `ALTER TABLE job RENAME ${how}`).join(";"));
  const work = (tx: any) => tx.update("job", { id: 1, hours: 3 });
  expect((await mutate(work)).outcome).toBe(503);
  expect((await mutate((tx) => tx.insert("log", { id: 1 }))).outcome).toBe("done");
  await levada(rig, "apply", "--reassign", "job.hours", "--reassign", "job.miles");
  expect((await mutate(work)).outcome).toBe("done");
  expect(await rig.saved("SELECT job::text FROM job")).toEqual(["(1,1,3)"]);
});

test.for(["read committed", "repeatable read", "serializable"] as const)(
  "at %s, a mutator waits if a label passes on while it runs",
  async (isolation) => {
    const ddl = "CREATE TYPE state AS ENUM ('open', 'closed'); CREATE TABLE job (id int PRIMARY KEY, state state)";
    const { rig, mutate } = await startHandler(ddl, ["job"]);
    let migrated: Promise<unknown> | undefined;
    const { outcome } = await mutate(async (tx) => {
      await (migrated ??= rig.sql(
        "ALTER TYPE state RENAME VALUE 'closed' TO 'done'; ALTER TYPE state ADD VALUE 'closed'",
      ));
      await tx.insert("job", { id: 1, state: "closed" });
    }, isolation);
    expect([outcome, await rig.saved("SELECT id FROM job")]).toEqual([503, []]);
  },
);

test("a mutator is not rejected for what it finds under a name that has passed on", async () => {
  const ddl = "CREATE TABLE job (id int PRIMARY KEY, state text); INSERT INTO job VALUES (1, 'open')";
  async function close(tx: any) {
    const [job] = await sql(tx, "SELECT state FROM job");
    if (job?.state !== "open") throw new Error("it is not open");
    await sql(tx, "UPDATE job SET state = 'closed'");
  }
  const { rig, q, connect, answered } = await startWorldWithBackend(ddl, ["job"], { close });
  const client = connect({ mutators: { close() {} } });
  await client.fetch(q.job.select("id"));
  await rig.sql("ALTER TABLE job RENAME state TO status; ALTER TABLE job ADD state text DEFAULT 'TX'");
  const { outcome } = client.mutate.close();
  await Promise.race([outcome, expect.poll(() => answered.length).toBeGreaterThan(1)]);
  await rig.sql("ALTER TABLE job RENAME state TO region; ALTER TABLE job RENAME status TO state");
  expect(await outcome).toMatchObject({ status: "saved" });
  expect(await rig.saved("SELECT state FROM job")).toEqual(["closed"]);
});

test.for(["saves", "fails"])("a mutator runs again if a name is given back while it runs, and it %s", async (end) => {
  const ddl = "CREATE TYPE state AS ENUM ('open', 'done'); CREATE TABLE job (id int PRIMARY KEY, state state)";
  const relabel = (from: string, to: string) => `ALTER TYPE state RENAME VALUE '${from}' TO '${to}';`;
  let runs = 0;
  async function finish(tx: any) {
    await sql(tx, "INSERT INTO job VALUES (1, 'done')");
    if (runs++ > 0) return;
    await rig.sql(relabel("done", "archived") + relabel("finished", "done"));
    if (end === "fails") throw new Error("it has met the other label");
  }
  const { rig, q, connect } = await startWorldWithBackend(ddl, ["job"], { finish });
  const client = connect({ mutators: { finish() {} } });
  await client.fetch(q.job.select("id"));
  await rig.sql(`${relabel("done", "finished")} ALTER TYPE state ADD VALUE 'done'`);
  expect(await client.mutate.finish().outcome).toMatchObject({ status: "saved" });
  expect(await rig.saved("SELECT state::text FROM job")).toEqual(["done"]);
});

/** Queues a mutator and a write to its new row, renames the table, and releases the backend. */
async function renameUnderQueue() {
  const ddl = "CREATE TABLE job (id serial PRIMARY KEY, title text)";
  const { rig, q, schema, connect, releaseWith, answered } = await startWorldWithBackend(ddl, ["job"], {
    add: (tx) => tx.insert("job", { title: "new" }),
  });
  const client = connect();
  await client.fetch(q.job);
  client.setOffline(true);
  const update = client.update("job", { id: await client.mutate.add().guess, title: "edited" });
  await rig.sql("ALTER TABLE job RENAME TO task");
  const config = JSON.parse(readFileSync(`${rig.files}/levada.json`, "utf8").replaceAll('"job"', '"task"'));
  releaseWith({ ...schema, job: { ...schema.job, sqlName: "task" } });
  return { rig, client, update, answered, apply: () => rig.ask({ do: "apply", config }) };
}

test("a queued mutator's new row keeps its temporary id through the rename of its table", async () => {
  const { rig, client, update, apply } = await renameUnderQueue();
  await apply();
  client.setOffline(false);
  expect(await update.outcome).toMatchObject({ status: "saved" });
  expect(await rig.saved("SELECT title FROM task")).toEqual(["edited"]);
});

test("it keeps that id though the backend gets the mutator before the node knows the table's new name", async () => {
  const { rig, client, update, answered, apply } = await renameUnderQueue();
  client.setOffline(false);
  await expect.poll(() => answered).toContain("add");
  await apply();
  expect(await update.outcome).toMatchObject({ status: "saved" });
  expect(await rig.saved("SELECT title FROM task")).toEqual(["edited"]);
});

test("a mutator is saved though its device has guessed a row of a table that the backend lacks", async () => {
  const ddl = "CREATE TABLE job (id serial PRIMARY KEY); CREATE TABLE log (id serial PRIMARY KEY)";
  const { rig, q, schema, connect, releaseWith } = await startWorldWithBackend(ddl, ["job", "log"], {
    add: (tx) => tx.insert("job", {}),
  });
  releaseWith({ job: schema.job! });
  const add = async (tx: any) => (await tx.insert("log", {}), tx.insert("job", {}));
  const client = connect({ mutators: { add } });
  await client.fetch(q.job);
  expect(await client.mutate.add().outcome).toMatchObject({ status: "saved" });
  expect(await rig.saved("SELECT count(*) FROM job")).toEqual(["1"]);
});
