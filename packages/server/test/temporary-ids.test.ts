/** A write that uses a mutator's temporary id reaches the row that the device showed under it, or fails. */
import { expect, test } from "vitest";
import { startWorldWithBackend } from "./world-backend.ts";

const ddl = `CREATE TABLE task (id serial PRIMARY KEY, title text, luck float8);
  CREATE TABLE step (id int PRIMARY KEY, title text); INSERT INTO step VALUES (1, 'junk'), (2, 'precious')`;

test.each([
  ["are reordered", "UPDATE step SET id = 3 WHERE id = 1", "saved", ["precious"]],
  ["lose that one", "DELETE FROM step WHERE id = 1", "rejected", ["precious"]],
  ["have another in its place", "UPDATE step SET title = 'new' WHERE id = 1", "rejected", ["new", "precious"]],
])("a task is deleted while the steps that it was made from %s", async (_, change, status, left) => {
  const { rig, q, connect } = await startWorldWithBackend(ddl, ["task", "step"], {
    async fromSteps(tx): Promise<number[]> {
      const steps: any[] = await tx.read(q.step);
      return Promise.all(steps.map(({ title }) => tx.insert("task", { title, luck: Math.random() })));
    },
  });
  const client = connect();
  client.watch(q.step).subscribe(() => {});
  await client.fetch(q.step);
  client.setOffline(true);
  const [id] = await client.mutate.fromSteps().guess;
  const removal = client.delete("task", { id });
  await rig.sql(change);
  client.setOffline(false);
  expect(await removal.outcome).toMatchObject({ status });
  expect(await rig.saved("SELECT title FROM task ORDER BY 1")).toEqual(left);
});

test("a row keeps its temporary id in a replay that inserts in another order", async () => {
  let titles = ["junk", "precious"];
  let release!: () => void;
  const released = new Promise<void>((resolve) => (release = resolve));
  const { rig, q, connect } = await startWorldWithBackend(ddl, ["task"], {
    async add(tx): Promise<void> {
      if (tx.location === "server") await released;
      await tx.read(q.task); // so that a new task has it replayed
      for (const title of titles) await tx.insert("task", { title });
    },
  });
  const client = connect();
  const tasks = client.watch(q.task);
  tasks.subscribe(() => {});
  await client.fetch(q.task);
  const idOf = (title: string) => tasks.current.data.find((task: any) => task.title === title)?.id;
  await client.mutate.add().guess;
  const id = idOf("junk");
  titles = ["new", "precious", "junk"];
  await rig.sql("INSERT INTO task (title) VALUES ('other')");
  await expect.poll(() => idOf("new")).toBeDefined();
  expect(idOf("junk")).toBe(id);
  const removals = [id, idOf("new")].map((id) => client.delete("task", { id }).outcome);
  release();
  expect(await Promise.all(removals)).toMatchObject([{ status: "saved" }, { code: "missing_id" }]);
  expect(await rig.saved("SELECT title FROM task ORDER BY 1")).toEqual(["new", "other", "precious"]);
});

test("a delete by a temporary id reaches no row whose numbers and times were copied from another row than the shown one's", async () => {
  const ddl = `CREATE TABLE payment (id serial PRIMARY KEY, amount int, due date);
    CREATE TABLE bill (id int PRIMARY KEY, amount int, due date); INSERT INTO bill VALUES (1, 10, '2026-01-01')`;
  const { rig, q, connect } = await startWorldWithBackend(ddl, ["payment", "bill"], {
    async payAll(tx): Promise<number[]> {
      const bills: any[] = await tx.read(q.bill);
      return Promise.all(bills.map(({ amount, due }) => tx.insert("payment", { amount, due })));
    },
  });
  const client = connect();
  await client.preload(q.bill).complete;
  client.setOffline(true);
  const [id] = await client.mutate.payAll().guess;
  const removal = client.delete("payment", { id });
  await rig.sql("DELETE FROM bill; INSERT INTO bill VALUES (2, 500, '2026-02-01')");
  client.setOffline(false);
  expect((await removal.outcome).status, "another bill's payment was deleted").not.toBe("saved");
  await expect.poll(() => rig.saved("SELECT amount::text FROM payment")).toEqual(["500"]);
});

test("a row without a title is found although its time, its numbers and its parent's price differ", async () => {
  const ddl = `CREATE TABLE product (id int PRIMARY KEY, price int); INSERT INTO product VALUES (4, 10);
    CREATE TABLE counter (id int PRIMARY KEY, next int); INSERT INTO counter VALUES (1, 100);
    CREATE TABLE line (id serial PRIMARY KEY, product_id int REFERENCES product, price int, number int, place int, at float8)`;
  const { rig, q, connect } = await startWorldWithBackend(ddl, ["product", "counter", "line"], {
    async add(tx): Promise<number> {
      const [{ price }, { next }, lines]: any[] = await Promise.all(
        [q.product.one(), q.counter.one(), q.line].map((query) => tx.read(query)),
      );
      await tx.update("counter", { id: 1, next: next + 1 });
      return tx.insert("line", { product_id: 4, price, number: next, place: lines.length, at: performance.now() });
    },
  });
  const client = connect();
  for (const query of [q.product, q.counter, q.line]) await client.preload(query).complete;
  client.setOffline(true);
  const removal = client.delete("line", { id: await client.mutate.add().guess });
  await rig.sql(
    "UPDATE product SET price = 11; UPDATE counter SET next = 101; INSERT INTO line VALUES (DEFAULT, 4, 11, 100, 0)",
  );
  client.setOffline(false);
  expect((await removal.outcome).status).toBe("saved");
  expect(await rig.saved("SELECT number::text FROM line")).toEqual(["100"]);
});
