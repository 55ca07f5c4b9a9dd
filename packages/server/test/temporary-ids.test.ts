/** A write that uses a mutator's temporary id reaches the row that the device showed under it, or fails. */
import { readFileSync } from "node:fs";
import { defineMutators, defineSchema } from "@levada/client";
import type { GuessedRow } from "@levada/client/internal";
import { expect, test } from "vitest";
import { outcomeOf } from "../../client/src/sync/results.ts";
import { groups } from "../../client/src/tabs/group.ts";
import { matchRows, reportIds } from "../src/made.ts";
import { transaction } from "../src/index.ts";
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
      return Promise.all(steps.map(({ title }) => tx.insert("task", { title, luck: Math.random() }, title)));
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

test.for([true, false])("a row keeps its temporary id in a replay in another order; labels: %s", async (labels) => {
  let titles = ["junk", "precious"];
  let release!: () => void;
  const released = new Promise<void>((resolve) => (release = resolve));
  const { rig, q, connect } = await startWorldWithBackend(ddl, ["task"], {
    async add(tx): Promise<void> {
      if (tx.location === "server") await released;
      await tx.read(q.task); // so that a new task has it replayed
      for (const title of titles) await tx.insert("task", { title }, labels ? title : undefined);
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

const bills = `CREATE TABLE payment (id serial PRIMARY KEY, amount int, due date, number int);
  CREATE TABLE receipt (id serial PRIMARY KEY, payment int, note text);
  CREATE TABLE bill (id serial PRIMARY KEY, amount int CHECK (amount > 0), due date);
  INSERT INTO bill (amount, due) VALUES (10, '2026-01-01')`;

/** Its client is offline, and has the bills and payments. `payAll` gives the ids of the payments, and then of their receipts. */
async function startBilling(labelled = true) {
  const label = (text: unknown) => (labelled ? text : undefined);
  const world = await startWorldWithBackend(bills, ["payment", "receipt", "bill"], {
    async payAll(tx): Promise<number[]> {
      const open: any[] = await tx.read(world.q.bill);
      let number = (await tx.read(world.q.payment)).length;
      const [payments, receipts]: number[][] = [[], []];
      for (const { id, amount, due } of open)
        payments!.push(await tx.insert("payment", { amount, due, number: ++number }, label(id)));
      if (tx.location === "server") payments!.reverse();
      for (const payment of payments!) receipts!.push(await tx.insert("receipt", { payment }, label(`of ${payment}`)));
      return [...payments!, ...receipts!];
    },
    async payTwice(tx): Promise<void> {
      await Promise.all([1, "1"].map((same) => tx.insert("payment", { amount: 1 }, same)));
    },
  });
  const client = world.connect({ log() {} });
  await Promise.all([world.q.bill, world.q.payment].map((query) => client.preload(query).complete));
  client.setOffline(true);
  return { ...world, client };
}

const otherBill = "DELETE FROM bill; INSERT INTO bill VALUES (2, 500, '2026-02-01')";

test.for([true, false])("a delete by a temporary id reaches no other bill's payment; labels: %s", async (labels) => {
  const { rig, client } = await startBilling(labels);
  const [payment, receipt] = await client.mutate.payAll().guess;
  const removals = [client.delete("payment", { id: payment }), client.delete("receipt", { id: receipt })];
  await rig.sql(otherBill);
  client.setOffline(false);
  for (const { outcome } of removals) expect((await outcome).code).toBe("missing_id");
  expect(await rig.saved("SELECT amount::text FROM payment, receipt")).toEqual(["500"]);
});

test("a labelled row keeps its edit, though it gets another number", async () => {
  const { rig, client } = await startBilling();
  const [id] = await client.mutate.payAll().guess;
  const edit = client.update("payment", { id, amount: 11 });
  await rig.sql("INSERT INTO payment (amount, number) VALUES (99, 1)");
  client.setOffline(false);
  expect(await edit.outcome).toEqual({ status: "saved" });
  expect(await rig.saved("SELECT amount::text FROM payment ORDER BY number")).toEqual(["99", "11"]);
});

test.for([true, false])("a label or a value may have temporary ids; labels: %s", async (labels) => {
  const { rig, client } = await startBilling(labels);
  client.insert("bill", { amount: 20, due: "2026-03-01" });
  const [, , , id] = await client.mutate.payAll().guess;
  const edit = client.update("receipt", { id, note: "edited" });
  client.setOffline(false);
  expect(await edit.outcome).toEqual({ status: "saved" });
  const edited = "SELECT amount::text FROM payment, receipt WHERE payment = payment.id AND note = 'edited'";
  expect(await rig.saved(edited)).toEqual(["20"]);
});

test("a mutator is saved, though a label has the id of a row that is rejected", async () => {
  const { rig, client } = await startBilling();
  const bill = client.insert("bill", { amount: -1, due: "2026-03-01" });
  const paid = client.mutate.payAll();
  const removal = client.delete("payment", { id: (await paid.guess)[1] });
  client.setOffline(false);
  const outcomes = await Promise.all([bill, paid, removal].map(({ outcome }) => outcome));
  expect(outcomes).toMatchObject([{ code: "constraint" }, { status: "saved" }, { code: "missing_id" }]);
  expect(await rig.saved("SELECT amount::text FROM payment")).toEqual(["10"]);
});

test("a repeated label throws, on the device and on the backend", async () => {
  const { rig, q, client, errors } = await startBilling();
  const write = client.mutate.payTwice();
  await write.guess;
  expect(client.watch(q.payment).current.data).toEqual([]);
  client.setOffline(false);
  expect((await write.outcome).status).toBe("rejected");
  expect(`${errors}`).toContain('two new rows of payment have the label "1"');
  expect(await rig.saved("SELECT amount::text FROM payment")).toEqual([]);
});

test.for([
  ["is the same", "SELECT 'nothing'", "saved", "11"],
  ["is another's", otherBill, "rejected", "500"],
])("a queue that was stored without labels is saved; on the backend its row %s", async ([, change, status, amount]) => {
  const { rig, q, client } = await startBilling();
  const paid = client.mutate.payAll();
  const { screen } = groups.get(client.close)!;
  const write = screen.pending[0]!;
  const guessed = [
    { table: "payment", values: { amount: "10", due: "2026-01-01", number: "1" }, firm: [], distinct: true },
    { table: "receipt", values: { payment: 0 }, firm: [] },
  ];
  const body = { ...write.body, guessed };
  Object.assign(write, { body, json: JSON.stringify(body), open: false });
  const [id] = await paid.guess;
  const edit = client.update("payment", { id, amount: 11 });
  await edit.queued;
  await screen.idle(() => (screen.replica.rebase(), screen.show()));
  await screen.idle(() => {});
  expect(client.watch(q.payment).current.data).toMatchObject([{ id, amount: 11 }]);
  await rig.sql(change!);
  client.setOffline(false);
  expect([(await paid.outcome).status, (await edit.outcome).status]).toEqual(["saved", status]);
  expect(await rig.saved("SELECT amount::text FROM payment")).toEqual([amount]);
});

test("a label is free again once its row has been rolled back", async () => {
  const { rig, connect } = await startWorldWithBackend(ddl, ["task"], {
    async add(tx): Promise<number> {
      const fails = async () => Promise.reject(await tx.insert("task", { title: "undone" }, "task"));
      if (tx.location === "server") await transaction(tx, fails).catch(() => {});
      return tx.insert("task", { title: "kept" }, "task");
    },
  });
  const client = connect();
  const id = await client.mutate.add().guess;
  expect(await client.update("task", { id, title: "edited" }).outcome).toEqual({ status: "saved" });
  expect(await rig.saved("SELECT title FROM task")).toEqual(["edited"]);
});

test("queued writes reach their new row after a migration has made its key a padded text", async () => {
  const sql =
    "CREATE TABLE club (id bigserial PRIMARY KEY, name text); CREATE TABLE fan (id int PRIMARY KEY, club int8)";
  const { rig, q, connect } = await startWorldWithBackend(sql, ["club", "fan"], { echo: (_, args) => args });
  const client = connect();
  await client.fetch(q.club);
  client.setOffline(true);
  const club = client.insert("club", { name: "new" });
  const writes = [
    client.update("club", { id: club.id, name: `see ${club.id}` }),
    client.insert("fan", { id: 1, club: club.id }),
    client.mutate.echo([club.id, Number(club.id)]),
  ];
  await rig.sql(`ALTER TABLE club ALTER id TYPE text, ALTER id SET DEFAULT lpad(nextval('club_id_seq')::text, 3, '0');
    ALTER TABLE fan ALTER club TYPE text; INSERT INTO club VALUES ('1', 'other')`);
  client.setOffline(false);
  const saved = { status: "saved" };
  expect(await club.outcome).toEqual({ ...saved, id: "001" });
  expect(await Promise.all(writes.map(({ outcome }) => outcome))).toEqual([
    saved,
    saved,
    { ...saved, value: ["001", "001"] },
  ]);
  expect(client.realId(club.id)).toBe("001");
  expect(await rig.saved("SELECT name FROM club ORDER BY name")).toEqual(["other", "see 001"]);
  expect(await rig.saved("SELECT club FROM fan")).toEqual(["001"]);
});

type Case = { name: string; guessed: GuessedRow[]; made: [string, string, string?][]; want: (string | null)[] };
const cases: Case[] = JSON.parse(readFileSync(new URL("../../../testdata/labels.json", import.meta.url), "utf8"));

test.each(cases)("rows are matched as in Postgres, with $name", ({ guessed, made, want }) => {
  const rows = made.map(([table, id, label]) => ({ table, id, label, values: {} }));
  expect(
    reportIds(guessed, rows)
      .ids.slice(0, guessed.length)
      .map(([, id]) => id),
  ).toEqual(want);
});

test("an earlier release's backend gives a labelled row no id, and still gives its value", () => {
  const message = '{"matched":true,"ids":[[null,null],["t","7",false]],"value":1}';
  const outcome = outcomeOf({ code: "saved", message }, { block: 5e15, tables: ["t"], guessed: [["t", "a"]] });
  expect(outcome).toEqual({ status: "saved", ids: {}, value: 1 });
});

const former = (values: Record<string, string>, distinct = false) => ({ table: "t", values, distinct });

test.each<[string, GuessedRow[], Record<string, string>[], (string | undefined)[]]>([
  ["the same values", [["t", { a: "1", b: "2" }]], [{ b: "2", a: "1" }], ["0"]],
  ["one other value", [["t", { a: "1", b: "2" }]], [{ a: "1", b: "3" }], [undefined]],
  ["a further column", [former({ a: "1" })], [{ a: "1", b: "2" }], [undefined]],
  ["a column less", [former({ a: "1", b: "2" })], [{ a: "1" }], [undefined]],
  ["a twin on the backend", [former({ a: "1" })], [{ a: "1" }, { a: "1" }], [undefined]],
  ["twins that nothing refers to", [former({}), former({})], [{}, {}], ["0", "1"]],
  ["twins that may have children", [former({}, true), former({})], [{}, {}], [undefined, undefined]],
])("a row without a label is matched only to an equal one, with %s", (_, guessed, made, want) => {
  const rows = made.map((values, id) => ({ table: "t", id: `${id}`, label: `${id}`, values }));
  expect(matchRows(guessed, rows).map((row) => row?.id)).toEqual(want);
});

const int = { kind: "int", name: "int4" } as const;
const typed = defineSchema({
  task: { key: ["id"], columns: { id: { ...int, serial: true, default: true }, n: int } },
  step: { key: ["id"], columns: { id: int } },
});

// The compiler checks that the types ask for a label just where Postgres makes the id.
defineMutators(typed, {
  async add(tx) {
    await tx.insert("task", { n: 1 }, 7n);
    await tx.insert("task", { id: 1, n: 1 });
    await tx.insert("step", { id: 1 });
    // @ts-expect-error it has no label
    await tx.insert("task", { n: 1 });
    // @ts-expect-error there is no such column
    await tx.insert("task", { n: 1, m: 2 }, "a");
  },
});
