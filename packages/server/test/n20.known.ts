import { expect, test } from "vitest";
import { startWorldWithBackend } from "./world-backend.ts";

test("a delete by a temporary id reaches no row that differs from the shown one in numbers and times", async () => {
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
