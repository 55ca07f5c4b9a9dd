import { randomUUID } from "node:crypto";
import { expect, test } from "vitest";
import { sql } from "../src/index.ts";
import { startHandler } from "./handle.ts";

test("a mutator may take a role that has no right to the schema levada, and commits in that role", async () => {
  const role = `app_${randomUUID().slice(0, 8)}`;
  const ddl = `CREATE TABLE note (id serial PRIMARY KEY); CREATE TABLE seen (who text);
    CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO seen VALUES (current_user); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER see AFTER INSERT ON note INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION see();
    CREATE ROLE ${role}; GRANT ALL ON note, note_id_seq, seen TO ${role}`;
  const { rig, mutate } = await startHandler(ddl, ["note"]);
  const write = await mutate(async (tx) => {
    await sql(tx, `SET LOCAL ROLE ${role}`);
    return tx.insert("note", {});
  });
  expect(write).toEqual({ outcome: "done", value: 1 });
  expect(await rig.sql("TABLE seen")).toEqual([role]);
});
