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

test("a transaction with settings runs its own deferred triggers, and nobody else's", async () => {
  const { run, audit } = await startScripted(audited);
  const [debit, credit] = ["INSERT INTO entry VALUES (-5)", "INSERT INTO entry VALUES (5)"];
  expect(await run(debit, writing(1), writing(2, "ROLLBACK"), writing(3), writing(4), credit)).toBe("done");
  expect(await audit()).toEqual(["1:1", "3:3", "4:4"]);
  expect(await run(`BEGIN; ${debit}; COMMIT`, writing(1, `${debit}; ${credit}; COMMIT`), writing(2), credit)).toBe(
    "done",
  );
  expect(await audit()).toEqual(["1:1", "2:2"]);
  expect(await run(debit, writing(1))).toBe("rejected");

  expect(await run("INSERT INTO paper VALUES (0)", writing(1))).toBe("done");
  expect(await audit()).toContain("1:1");
});
