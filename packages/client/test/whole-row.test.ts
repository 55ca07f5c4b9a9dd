/** A row is saved whole, with a column that its user may not write. */
import { expect, test } from "vitest";
import { codesOf } from "./memos.ts";
import { startWorld } from "./world.ts";

test("a value that the device had synced is left out if Postgres has moved on, and any other is refused", async () => {
  const { rig, q, connect } = await startWorld(
    `CREATE TABLE job (id int PRIMARY KEY, title text, done bool, updated_at timestamptz NOT NULL DEFAULT now(), cost numeric);
    CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at = clock_timestamp(); RETURN NEW; END';
    CREATE TRIGGER touch BEFORE UPDATE ON job FOR EACH ROW EXECUTE FUNCTION touch();
    INSERT INTO job (id, title, done, cost) VALUES (1, 'boiler', false, 1.50)`,
    ["job"],
    { rules: { person: { read: true }, job: { read: true, update: { before: true, columns: ["title", "done"] } } } },
  );
  const client = connect();
  const jobs = client.watch(q.job);
  jobs.subscribe(() => {});
  await client.fetch(q.job);
  client.setOffline(true);
  const save = (change: object, verb = "update") => client[verb]("job", { ...jobs.current.data[0], ...change });
  const writes = [save({ title: "flue" }), save({ done: true }), save({}, "upsert"), save({ cost: "0" }), save({})];
  await rig.sql("UPDATE job SET cost = 2; ALTER TABLE job RENAME cost TO price");
  client.setOffline(false);
  expect(await codesOf(writes)).toEqual(["saved", "saved", "saved", "forbidden", "forbidden"]);
  expect(await rig.saved("SELECT concat_ws(' ', title, done, price) FROM job")).toEqual(["flue t 2"]);
  expect(Object.keys(client.keptWrites[0].ops[0])).toEqual(["update", "row"]);
});
