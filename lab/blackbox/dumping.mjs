// What the scenes that restore dumps share. They need pg_dump: set CHECK_PG=17.
import { execFile } from "node:child_process";
import { promisify } from "node:util";

export const pgProgram = (name, ...args) => promisify(execFile)(`${process.env.PG_BIN}/${name}`, args);
/** Runs one of Postgres's programs on the primary, as its administrator. */
export const pgTool = (c, name, ...args) => pgProgram(name, "--dbname", c.url("postgres", c.pg.primary.port), ...args);
export const errorsOf = (output) => output.match(/error: .*/gi)?.join("; ") ?? "no errors";

/** A restore fires no row trigger. Rows of these tables are only ever inserted, so one commit tells the history which of them are lost. */
export const tellHistory = (c, tables) => c.sql(tables.map((table) => `insert into oracle.change (tbl, old) select '${table}', r from (
  select new r from oracle.change where tbl = '${table}' and new is not null
  except select old from oracle.change where tbl = '${table}'
  except select to_jsonb(t) || jsonb_build_object('_', t::text) from ${table} t) lost`).join(";"));

/**
 * No dump has the history, and a restore that leaves a table or adds one holds every write. So most restores give the history's tables
 * to an extension, whose tables no dump is expected to have.
 */
export const setHistoryAside = (c) => c.sql(`do $$ declare t regclass; begin
  for t in select oid from pg_class c where relnamespace = 'oracle'::regnamespace and relkind = 'r' and not exists (select from pg_depend where (objid, deptype) = (c.oid, 'e'))
  loop execute format('alter extension plpgsql add table %s', t); end loop;
end $$`);

/** Makes a dump, and gives the times between which it took its snapshot. */
export async function takeDump(c, file, ...args) {
  const began = Date.now();
  await pgTool(c, "pg_dump", "-Fc", "-f", file, ...args);
  return { began, ended: Date.now() };
}

/** An `audited` restore leaves the history as it is, like an audit log that the dump lacks. That has then kept the rows of the lost writes' triggers, so even a lost write must not run again. */
export async function judgeAudit(s, db, restores) {
  if (!restores.every(({ audited }) => audited)) return;
  const { rows } = await db.query("select new->'device' device, new->'tag' tag from oracle.change where tbl = 'trace' and new is not null group by 1, 2 having count(*) > 1");
  for (const { device, tag } of rows) s.wrong("at-most-once", `${s.devices[device - 1].writes[tag - 1].what}; its trigger wrote twice to a table that the dump lacks`);
}
