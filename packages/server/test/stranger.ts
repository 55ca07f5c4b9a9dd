import { sql } from "../src/index.ts";
import { startBackend } from "./backend.ts";

const ddl = `CREATE TABLE list (id int PRIMARY KEY); INSERT INTO list VALUES (1), (2);
  CREATE TABLE item (list int); CREATE INDEX ON item (list)`;
const count = (id: number) => `SELECT FROM list WHERE id = ${id} FOR UPDATE; SELECT FROM item WHERE list = ${id}`;
const add = (id: number) => `INSERT INTO item VALUES (${id})`;
const held = "SELECT mode FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation'";

/** A mutator locks a list, counts its items and adds one. During each run, a stranger does so with another list. */
export async function addBesideStranger() {
  const seen = { runs: 0, modes: [] as unknown[] };
  const { pool, post } = await startBackend(ddl, async (tx): Promise<void> => {
    await sql(tx, count(1));
    seen.runs++;
    seen.modes.push(...(await sql(tx, held)).map(({ mode }) => mode));
    if (!seen.modes.includes("ExclusiveLock")) {
      const [mine] = await sql(tx, "SHOW transaction_isolation");
      await pool.query(`BEGIN ISOLATION LEVEL ${mine!.transaction_isolation}; ${count(2)}; ${add(2)}; COMMIT`);
    }
    await sql(tx, add(1));
  });
  await post();
  return seen;
}
