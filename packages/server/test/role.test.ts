import { randomUUID } from "node:crypto";
import { safeMutators } from "@levada/client";
import type pg from "pg";
import { expect, test } from "vitest";
import { schema as tracker } from "../../client/test/tracker.ts";
import { sql } from "../src/index.ts";
import { startHandler } from "./handle.ts";
import { startWorldWithBackend } from "./world-backend.ts";

/** The table `seen` says in which role each note's deferred trigger ran. */
async function startWithRole() {
  const role = `app_${randomUUID().slice(0, 8)}`;
  const ddl = `CREATE TABLE note (id serial PRIMARY KEY); CREATE TABLE seen (who text);
    CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO seen VALUES (current_user); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER see AFTER INSERT ON note INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION see();
    CREATE ROLE ${role}; GRANT ALL ON note, note_id_seq, seen TO ${role}`;
  return { ...(await startHandler(ddl, ["note"])), role };
}

test("a mutator may take a role that has no right to the schema levada, and commits in that role", async () => {
  const { rig, mutate, role } = await startWithRole();
  const write = await mutate(async (tx) => {
    await sql(tx, `SET LOCAL ROLE ${role}`);
    return tx.insert("note", {});
  });
  expect(write).toEqual({ outcome: "done", value: 1 });
  expect(await rig.sql("TABLE seen")).toEqual([role]);
});

test("however a mutator takes a role, it commits in that role, and the next write has the backend's", async () => {
  const { rig, mutate, role } = await startWithRole();
  const whoAmI = () => mutate((tx) => sql(tx, "SELECT session_user::text, current_user::text, pg_backend_pid()"));
  const own = await whoAmI();
  for (const set of ["ROLE", "LOCAL SESSION AUTHORIZATION", "SESSION AUTHORIZATION"]) {
    for (const value of [1, undefined]) {
      const write = await mutate(async (tx) => {
        await sql(tx, `SET ${set} ${role}`);
        await sql(tx, "INSERT INTO note DEFAULT VALUES");
        return value;
      });
      expect.soft(write, set).toEqual({ outcome: "done", value });
      expect.soft(await whoAmI(), `after SET ${set}`).toEqual(own);
    }
  }
  expect(await rig.sql("SELECT who || count(*) FROM seen GROUP BY who")).toEqual([`${role}6`]);
});

test("a role that SET LOCAL hides does not outlive its mutator", async () => {
  const { mutate, role } = await startWithRole();
  const whoAmI = () => mutate((tx) => sql(tx, "SELECT current_user::text, pg_backend_pid()"));
  const own = await whoAmI();
  const write = await mutate((tx) => sql(tx, `SET ROLE ${role}; SET LOCAL ROLE NONE`));
  expect(write.outcome).toBe("done");
  expect(await whoAmI()).toEqual(own);
});

test("the two documented grants do for acting as the user, although new functions are not for PUBLIC", async () => {
  const role = `app_${randomUUID().slice(0, 8)}`;
  const ddl = `ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC; CREATE TABLE note (id serial PRIMARY KEY, body text);
    CREATE ROLE ${role}; GRANT ALL ON note, note_id_seq, person TO ${role}`;
  const anybody = { exists: { from: "person", on: {} } };
  const rules = { note: { read: true, write: anybody, insert: { columns: "all" }, update: { columns: "all" } } };
  const mutators = safeMutators(tracker, {
    add: async (tx: any) => tx.update("note", { id: await tx.insert("note", {}, "it"), body: "" }),
  });
  const inRole = (pool: pg.Pool) => ({
    connect: () => pool.connect().then((connection) => connection.query(`SET ROLE ${role}`).then(() => connection)),
  });
  const { rig, connect, errors } = await startWorldWithBackend(ddl, ["note"], mutators as never, { rules }, inRole);
  await rig.sql(`GRANT USAGE ON SCHEMA levada TO ${role};
    GRANT EXECUTE ON FUNCTION levada.claim(text), levada.report(text, text) TO ${role}`);
  let outcome: unknown;
  void connect()
    .mutate.add()
    .outcome.then((settled: unknown) => (outcome = settled), Boolean);
  await expect.poll(() => errors[0] ?? outcome).toBeDefined();
  expect([errors, outcome]).toEqual([[], { status: "saved" }]);
  const open = `SELECT proname FROM pg_proc WHERE pronamespace = 'levada'::regnamespace
    AND (prosecdef OR proname = 'advance') AND has_function_privilege('public', oid, 'EXECUTE')`;
  expect(await rig.sql(open)).toEqual(["statement_named"]);
});
