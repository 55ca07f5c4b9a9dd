import { expect, test } from "vitest";
import { sum } from "../src/aggregates.ts";
import { startWorld } from "./generated.ts";

const sql = `
  CREATE TABLE bid (id int PRIMARY KEY, amount numeric);
  CREATE TABLE tip (id int PRIMARY KEY, amount numeric);
  CREATE TABLE post (id int PRIMARY KEY, meta jsonb);`;

/** The processor time, in seconds, that this process uses for something. Other load on the machine does not count. */
async function costOf(action: () => Promise<unknown>) {
  const before = process.cpuUsage();
  await action();
  const { user, system } = process.cpuUsage(before);
  return (user + system) / 1e6;
}

// Both numbers have 131,072 digits, which Postgres allows. The first is the control.
test("no value that another user has stored keeps a reader busy for seconds", { timeout: 400_000 }, async () => {
  const { rig, q, connect } = await startWorld(sql, ["bid", "tip", "post"]);
  for (const digit of ["1", "0"]) {
    const number = `1${digit.repeat(131_070)}1`;
    await rig.sql(`DELETE FROM bid; DELETE FROM tip; DELETE FROM post; INSERT INTO bid VALUES (1, ${number});
      INSERT INTO tip VALUES (1, ${number}); INSERT INTO post VALUES (1, '{"score": ${number}}')`);
    await rig.caughtUp();
    for (const [what, query] of Object.entries({
      "a row with a numeric": q.bid,
      "a test of a part of jsonb": q.post.where(["meta", "score"], ">", 0),
      "a sum": sum(q.tip, "amount" as never),
    })) {
      const reader = connect();
      const seconds = await costOf(() => reader.fetch(query).catch(() => {}));
      await reader.close();
      console.log(`${what}, with the digit ${digit}: ${seconds.toFixed(2)} s`);
      expect.soft(seconds, what).toBeLessThan(2);
    }
  }
});
