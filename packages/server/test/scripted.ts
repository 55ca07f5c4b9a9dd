import { poolOf } from "../src/orm.ts";
import { startBackend } from "./backend.ts";

/** A deferred trigger checks that the entries balance. Another notes the value of `app.who` for each paper. */
export const audited = `CREATE TABLE entry (amount int); CREATE TABLE paper (id int); CREATE TABLE audit (id int, who text);
  CREATE FUNCTION balanced() RETURNS trigger LANGUAGE plpgsql AS
    $$ BEGIN IF (SELECT sum(amount) FROM entry) <> 0 THEN RAISE 'unbalanced'; END IF; RETURN NULL; END $$;
  CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON entry INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION balanced();
  CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS
    $$ BEGIN INSERT INTO audit VALUES (NEW.id, current_setting('app.who', true)); RETURN NULL; END $$;
  CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON paper INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit()`;

/** A transaction that inserts a paper under its own name. */
export const writing = (who: number, end = "COMMIT") =>
  `BEGIN; SET LOCAL app.who = ${who}; INSERT INTO paper VALUES (${who}); ${end}`;

/** `run` makes one write of some texts of SQL. `audit` empties that table, and returns what it had. */
export async function startScripted(ddl: string, options = {}) {
  let script: string[] = [];
  const { pool, post } = await startBackend(
    ddl,
    async (tx) => {
      const db = await poolOf(tx).connect();
      for (const text of script) await db.query(text);
    },
    options,
  );
  const taken = "WITH a AS (DELETE FROM audit RETURNING *) SELECT concat(id, ':', who) AS line FROM a ORDER BY id";
  return {
    run: (...texts: string[]) => ((script = texts), post(crypto.randomUUID())),
    audit: async () => (await pool.query(taken)).rows.map(({ line }) => line),
  };
}
