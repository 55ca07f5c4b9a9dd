/** Takes a rig's Postgres back, as a restore does. Ids are not skipped, so a lost row's id goes to the next new one. */
import { execFile } from "node:child_process";
import { promisify } from "node:util";
import { binary } from "../../testing/dev.ts";
import type { Rig } from "./rig.ts";

export const levada = (rig: Rig, ...args: string[]) =>
  promisify(execFile)(binary, [...args, "--upstream", rig.upstream, "--config", `${rig.files}/levada.json`]);

/** Runs SQL in the place of a restore of some rows. That starts a generation, so every earlier write is held. */
export async function restoreRows(rig: Rig, sql = "SELECT 1"): Promise<void> {
  await levada(rig, "pause");
  await rig.sql(sql);
  await levada(rig, "resume", "--rows-only", "--skip-ids", "0");
  await rig.caughtUp();
}

let backups = 0;

/** Copies some tables, together with what Levada knows of writes. What it returns puts all that back, and keeps the generation. */
export async function backUp(rig: Rig, ...ofApp: string[]): Promise<(thenSql?: string) => Promise<void>> {
  const backup = `backup${++backups}`;
  const own = ["fence", "ledger", "origin", "held", "skipped", "made"];
  const tables = [...own.map((name) => `levada.${name}`), ...ofApp];
  const copies = tables.map((table, i) => `CREATE TABLE ${backup}.t${i} AS TABLE ${table}`);
  await rig.caughtUp();
  await rig.sql(`BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE SCHEMA ${backup}; ${copies.join("; ")}; COMMIT`);
  return async (thenSql = "") => {
    const emptied = tables.map((table) => `DELETE FROM ${table}`).reverse();
    const filled = tables.map((table, i) => `INSERT INTO ${table} TABLE ${backup}.t${i}`);
    const rewound = ofApp.map(
      (table) =>
        `SELECT setval(pg_get_serial_sequence('${table}', 'id'), coalesce(max(id), 0) + 1, false) FROM ${table}`,
    );
    await rig.sql([`LOCK ${tables} IN EXCLUSIVE MODE`, ...emptied, ...filled, ...rewound, thenSql].join("; "));
    await levada(rig, "resume", "--whole", "--skip-ids", "0");
    await rig.caughtUp();
  };
}
