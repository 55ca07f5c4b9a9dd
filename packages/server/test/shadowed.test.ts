/** A relation or a total may be named like a column. Saving such a row whole must leave that column alone. */
import { expect, test } from "vitest";
import { sum } from "../../client/src/aggregates.ts";
import { startWorldWithBackend } from "./world-backend.ts";

test("no way of saving a row writes a query's value into the column of its name", async () => {
  const tables = `CREATE TABLE bill (id int PRIMARY KEY, title text, amount int8, notes jsonb);
    CREATE TABLE pay (id int PRIMARY KEY, bill int REFERENCES bill, amount int);
    INSERT INTO bill VALUES (1, 'roof', 1000, '["keep"]'); INSERT INTO pay VALUES (1, 1, 70)`;
  const mutators = {
    save: (tx: any, row: object) => tx.update("bill", row),
    retitle: async (tx: any) => tx.update("bill", { ...(await tx.read(shadowing)), title: "by the backend" }),
  };
  const { rig, q, schema, connect } = await startWorldWithBackend(tables, ["bill", "pay"], mutators);
  const [pays] = Object.keys(schema.bill.relations);
  const shadowing = q.bill
    .related(pays, (rows: any) => sum(rows, "amount" as never), "amount")
    .related(pays, undefined, "notes")
    .one();
  const client = connect({ mutators: { save() {}, retitle() {} } });
  const row = await client.fetch(shadowing);
  const stored = async ({ outcome }: any) => [
    (await outcome).status,
    ...(await rig.saved("SELECT concat_ws(' ', title, amount, notes) FROM bill")),
  ];

  expect(await stored(client.update("bill", { ...row, title: "door" }))).toEqual(["saved", 'door 1000 ["keep"]']);
  expect(await stored(client.mutate.retitle())).toEqual(["saved", 'by the backend 1000 ["keep"]']);
  expect(() => client.mutate.save({ ...row, notes: undefined })).toThrow("amount has a query's");
  expect(() => client.mutate.save({ ...row, amount: undefined })).toThrow("notes has a query's");
  expect(() => client.update("bill", structuredClone({ ...row, notes: undefined }))).toThrow("amount has a query's");
  expect(await stored(client.update("bill", { ...row, amount: 5n }))).toEqual(["saved", 'roof 5 ["keep"]']);
});
