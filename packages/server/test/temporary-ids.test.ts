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
