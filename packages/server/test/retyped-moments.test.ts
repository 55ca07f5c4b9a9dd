/** The backend is released after the migration, so for a while its schema has a column's old type. */
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startHandler } from "./handle.ts";

const ddl = `CREATE TABLE event (id int PRIMARY KEY, title text, starts timestamp, day date);
  INSERT INTO event VALUES (1, 'a', '2027-03-01 10:00', '2027-03-01')`;

test.for(["timestamptz", "timestamp"])("a mutator keeps the times of columns that have become %s", async (type) => {
  const { rig, q, mutate } = await startHandler(ddl, ["event"]);
  await rig.sql(`ALTER TABLE event ALTER starts TYPE ${type}, ALTER day TYPE ${type};
    UPDATE event SET starts = '2027-03-01 10:00Z', day = '2027-03-01 23:30Z'`);
  const write = await mutate(async (tx) => {
    await sql(tx, "SET LOCAL timezone = 'Europe/Berlin'");
    await tx.update("event", { ...(await tx.read(q.event.one())), title: "b" });
    return tx.read(q.event.one());
  });
  const value = { id: 1, title: "b", starts: "2027-03-01T10:00:00.000000Z", day: "2027-03-01T23:30:00.000000Z" };
  expect(write).toEqual({ outcome: "done", value });
});

test.for(["23:30:00.000", "24:00:00", "23:59:60"])(
  "a date given with the time %s is that day, in any zone",
  async (time) => {
    const { q, mutate } = await startHandler(ddl, ["event"]);
    const write = await mutate(async (tx) => {
      await sql(tx, "SET LOCAL timezone = 'Europe/Berlin'");
      await tx.update("event", { id: 1, day: `2027-03-05T${time}Z` });
      return (await tx.read(q.event.where("day", "=", "2027-03-05").one())).day;
    });
    expect(write).toEqual({ outcome: "done", value: "2027-03-05" });
  },
);
