import { expect, test } from "vitest";
import { poolOf } from "../src/orm.ts";
import { audited, startScripted, writing } from "./scripted.ts";
import { startWorldWithBackend } from "./world-backend.ts";

test("a deferred trigger sees what a library's transaction has set locally", async () => {
  const sql = `CREATE TABLE paper (id int PRIMARY KEY); CREATE TABLE audit (who text);
    CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS
      $$ BEGIN INSERT INTO public.audit VALUES (current_setting('app.who')); RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON paper INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit()`;
  const { rig, connect } = await startWorldWithBackend(sql, [], {
    async it(tx) {
      const db = await poolOf(tx).connect();
      await db.query("BEGIN; SELECT set_config('app.who', '42', true); INSERT INTO paper VALUES (1); COMMIT");
    },
  });
  expect(await connect().mutate.it().outcome).toMatchObject({ status: "saved" });
  expect(await rig.saved("SELECT who FROM audit")).toEqual(["42"]);
});

test("deferred triggers run when a transaction begins and when it commits, and keys at the end", async () => {
  const { run, audit } = await startScripted(`${audited}; CREATE TABLE seat (n int UNIQUE INITIALLY DEFERRED)`);
  const [debit, credit] = ["INSERT INTO entry VALUES (-5)", "INSERT INTO entry VALUES (5)"];
  const papers = ["INSERT INTO paper VALUES (0)", writing(1), writing(2, "ROLLBACK"), writing(3)];
  expect(await run(debit, credit, ...papers, writing(4, `${debit}; ${credit}; COMMIT`), debit, credit)).toBe("done");
  expect(await audit()).toEqual(["0:", "1:1", "3:3", "4:4"]);
  expect(await run(debit, writing(1), credit)).toBe("rejected");
  expect(await run(`BEGIN; ${debit}; COMMIT`, credit)).toBe("rejected");
  expect(await run("INSERT INTO seat VALUES (1), (1)", writing(1), "DELETE FROM seat")).toBe("done");
});

test("so does one that the transaction's role cannot name", async () => {
  const { run, audit } = await startScripted(`${audited}; CREATE SCHEMA hidden; CREATE TABLE hidden.paper (id int);
    CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON hidden.paper INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit();
    CREATE VIEW shown AS TABLE hidden.paper; GRANT ALL ON shown, audit TO PUBLIC`);
  expect(await run(writing(1).replace("INSERT INTO paper", "SET LOCAL ROLE pg_monitor; INSERT INTO shown"))).toBe(
    "done",
  );
  expect(await audit()).toEqual(["1:1"]);
});

test("a deferred trigger sees each row with the settings under which it was written", async () => {
  const { run, audit } = await startScripted(`${audited}; CREATE TABLE draft (id int);
    CREATE FUNCTION publish() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO paper VALUES (NEW.id); RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER publish AFTER INSERT ON draft DEFERRABLE FOR EACH ROW EXECUTE FUNCTION publish()`);
  const own = (id: number) => `SET LOCAL app.who = 1; INSERT INTO paper VALUES (${id})`;
  const script = [own(1), writing(2), writing(3, "ROLLBACK"), own(4), writing(5), `BEGIN; ${own(6)}; COMMIT`];
  const throughDrafts = ["SET CONSTRAINTS ALL DEFERRED", ...script.map((text) => text.replace("paper", "draft"))];
  const afterFlush = ["BEGIN; SET LOCAL app.who = 9; COMMIT", "SET CONSTRAINTS ALL IMMEDIATE", ...throughDrafts];
  for (const texts of [script, throughDrafts, afterFlush]) {
    expect(await run(...texts)).toBe("done");
    expect(await audit()).toEqual(["1:1", "2:2", "4:1", "5:5", "6:1"]);
  }
  expect(await run(...script, "INSERT INTO entry VALUES (1)")).toBe("rejected");
});

test("and with the role", async () => {
  const { run, audit } = await startScripted(
    `${audited.replace("current_setting('app.who', true)", "current_user")}; GRANT ALL ON paper, audit TO PUBLIC`,
  );
  const as = (role: string, id: number) => `SET LOCAL ROLE ${role}; INSERT INTO paper VALUES (${id})`;
  const inner = `BEGIN; ${as("pg_read_all_stats", 2)}; COMMIT`;
  expect(await run(as("pg_monitor", 1), inner, "INSERT INTO paper VALUES (3)")).toBe("done");
  expect(await audit()).toEqual(["1:pg_monitor", "2:pg_read_all_stats", "3:pg_monitor"]);
});

test("SET CONSTRAINTS ends with its transaction, and gives no trigger another's settings", async () => {
  const { run, audit } = await startScripted(`${audited}; ALTER TABLE paper ADD UNIQUE (id) DEFERRABLE`);
  const balance = "INSERT INTO entry VALUES (-5); INSERT INTO entry VALUES (5)";
  const flush = "SET CONSTRAINTS ALL IMMEDIATE; INSERT INTO paper VALUES (3); COMMIT";
  expect(await run("SET LOCAL app.who = 1; INSERT INTO paper VALUES (1)", writing(2, flush), balance)).toBe("done");
  expect(await audit()).toEqual(["1:1", "2:2", "3:2"]);
  const named = writing(4, "SET CONSTRAINTS audit IMMEDIATE; DELETE FROM paper; COMMIT");
  expect(await run("INSERT INTO paper VALUES (5)", named)).toBe("done");
  expect(await audit()).toEqual(["4:4", "5:"]);
  const twice = "INSERT INTO paper VALUES (7), (7); DELETE FROM paper";
  expect(await run(`BEGIN; SET CONSTRAINTS ALL DEFERRED; ${twice}; COMMIT`)).toBe("done");
  expect(await run("BEGIN; SET CONSTRAINTS ALL DEFERRED; COMMIT", twice)).toBe("rejected");
  for (const own of ["ALL", "paper_id_key"]) {
    const [insert, remove] = twice.split(";") as [string, string];
    const inner = "BEGIN; SET CONSTRAINTS audit IMMEDIATE; COMMIT";
    expect(await run(`SET CONSTRAINTS ${own} DEFERRED`, insert, inner, insert, remove), own).toBe("done");
  }
});

test("a transaction may name a trigger that has run for all earlier rows", async () => {
  const { run } = await startScripted(`${audited}; CREATE TABLE draft (id int);
    CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER checked AFTER INSERT ON draft DEFERRABLE FOR EACH ROW EXECUTE FUNCTION pass()`);
  const insert = "INSERT INTO draft VALUES (1)";
  const helper = `BEGIN; SET LOCAL app.who = 1; SET CONSTRAINTS checked DEFERRED; ${insert}; SET CONSTRAINTS checked IMMEDIATE; COMMIT`;
  expect([await run(helper, helper), await run(insert, helper)]).toEqual(["done", "done"]);
});
