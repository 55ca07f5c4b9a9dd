/** Without a foreign key, rows in Postgres can refer to a row that only a pending insert has. */
import { expect, test } from "vitest";
import { queries } from "../src/index.ts";
import { startWorld } from "./world.ts";

const tables = `CREATE TABLE customer (id int PRIMARY KEY, name text NOT NULL);
  CREATE TABLE job (id int PRIMARY KEY, customer int NOT NULL);
  INSERT INTO customer VALUES (1, 'Mia');
  INSERT INTO job VALUES (1, 1), (2, 9)`;

const asked: Record<string, (q: any) => unknown> = {
  order: (q) => q.job.related("payer").orderBy("payer.name").limit(1),
  exists: (q) => q.job.whereExists("payer"),
  related: (q) => q.customer.related("jobs"),
};

test.for(Object.keys(asked))("%s: a complete answer has the rows that already refer to a new row", async (name) => {
  const { schema: generated, connect } = await startWorld(tables, ["customer", "job"]);
  const schema = {
    customer: { ...generated.customer, relations: { jobs: { table: "job", on: { customer: "id" } } } },
    job: { ...generated.job, relations: { payer: { table: "customer", on: { id: "customer" }, one: true } } },
  };
  const client = connect({ schema });
  const list = client.watch(asked[name]!(queries(schema)));
  list.subscribe(() => {});
  const isComplete = () => expect.poll(() => list.current.status).toBe("complete");
  await isComplete();
  client.setOffline(true);
  const write = client.insert("customer", { id: 9, name: "Ann" });
  await write.queued;
  const pending = list.current;
  client.setOffline(false);
  expect(await write.outcome).toMatchObject({ status: "saved" });
  await isComplete();
  if (pending.status === "complete") expect(pending.data, "complete without an orphan").toEqual(list.current.data);
});
