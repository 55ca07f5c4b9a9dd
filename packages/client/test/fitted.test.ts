/** A pending write shows a value as its column will store it, so an answer that says `complete` stays as it is. */
import { expect, test } from "vitest";
import { count, sum } from "../src/aggregates.ts";
import { day, times } from "../src/expressions.ts";
import { col } from "../src/index.ts";
import cases from "../../../testdata/fitted.json" with { type: "json" };
import { startWorld } from "./world.ts";

test("each pending value is the one that Postgres stores", async () => {
  const columns = cases.columns.map(({ type }, i) => `c${i} ${type}`);
  const { q, connect } = await startWorld(`${cases.types}; CREATE TABLE t (id int PRIMARY KEY, ${columns})`, ["t"]);
  const client = connect();
  await client.fetch(q.t);
  const all = client.watch(q.t);
  await expect.poll(() => all.current.status).toBe("complete");
  let id = 0;
  for (const [i, { type, values }] of cases.columns.entries())
    for (const value of values) {
      const shown = () => all.current.data.at(-1)[`c${i}`];
      const { outcome } = client.insert("t", { id: ++id, [`c${i}`]: value });
      const pending = shown();
      expect(await outcome).toMatchObject({ status: "saved" });
      expect(pending, `${value} as ${type}`).toEqual(shown());
    }
});

test("filters, totals, days and defaults go by those values, also after a column is widened", async () => {
  const { rig, q, connect } = await startWorld(
    "CREATE TABLE line (id int PRIMARY KEY, price numeric(9,2) NOT NULL DEFAULT 0.995, at timestamptz(0))",
    ["line"],
  );
  const client = connect();
  const watched = [
    sum(q.line.compute("dozen", times(col("price"), 12)), "dozen" as never),
    q.line.where("price", ">=", "1").select(),
    q.line
      .compute("day", day(col("at"), "UTC"))
      .where("day", "=", "2026-02-01")
      .select(),
  ].map((query) => client.watch(query));
  const shown = () =>
    watched.map(({ current: { status, data } }) => `${status} ${data?.map?.(({ id }: any) => id) ?? data}`).join("; ");
  async function insert(row: object, expected: string) {
    const { outcome } = client.insert("line", row);
    const pending = shown();
    await outcome;
    expect([pending, shown()]).toEqual([expected, expected]);
  }
  await expect.poll(shown).toBe("complete null; complete ; complete ");
  await insert({ id: 1, price: "0.996", at: "2026-01-31T23:59:59.7Z" }, "complete 12; complete 1; complete 1");
  await insert({ id: 2 }, "complete 24; complete 1,2; complete 1");
  await rig.sql("ALTER TABLE line ALTER at TYPE timestamptz(3); INSERT INTO line VALUES (3, 0)");
  await rig.sql("ALTER TABLE line ALTER price TYPE numeric; INSERT INTO line VALUES (4, 1)");
  await expect.poll(shown).toBe("complete 36; complete 1,2,4; complete 1");
  await insert({ id: 5, price: "0.996", at: "2026-01-31T23:59:59.7Z" }, "complete 47.952; complete 1,2,4; complete 1");
});

test("an answer that turns on how Postgres will spell a value is partial, unless the row had that value", async () => {
  const columns = cases.respelled.map(({ type }, i) => `c${i} ${type}`);
  const { q, connect } = await startWorld(`CREATE TABLE t (id int PRIMARY KEY, done bool, ${columns})`, ["t"]);
  const client = connect();
  const all = client.watch(q.t);
  for (const [id, { written, printed }] of cases.respelled.entries()) {
    const found = q.t.where(`c${id}`, "=", printed).where("done", "=", true);
    const watched = [client.watch(found), client.watch(count(found))];
    const shown = () => watched.map(({ current: { status, data } }) => `${status} ${data.length ?? data}`).join();
    await expect.poll(shown).toBe("complete 0,complete 0");
    client.insert("t", { id, done: false, [`c${id}`]: written });
    const { outcome } = client.update("t", { id, done: true });
    expect([shown(), all.current.status, all.current.data[id][`c${id}`]]).toEqual([
      "partial 0,partial 0",
      "complete",
      written,
    ]);
    await outcome;
    client.update("t", { ...all.current.data[id] });
    expect(shown()).toBe("complete 1,complete 1");
  }
});
