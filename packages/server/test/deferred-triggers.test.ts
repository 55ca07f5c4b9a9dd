import { expect, test } from "vitest";
import { poolOf } from "../src/orm.ts";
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
