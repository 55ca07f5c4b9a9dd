// What the old build has put into Postgres: its dump, and the list of its objects.
import { execFile } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { promisify } from "node:util";
import type { Build } from "./build.ts";
import { wantSame } from "./check.ts";
import { pools, urlOf } from "./postgres.ts";
import { dir, say, until } from "./processes.ts";

const RELEASED = "internal/pg/install/released.txt";
const file = `${dir}/old.dump`;

const tool = (name: string, ...args: string[]) => promisify(execFile)(`${process.env.PG_TOOLS}/${name}`, args);

async function levadasObjects(): Promise<string[]> {
  const { rows } = await pools.postgres.query<{ line: string }>(`
    select type || ' ' || identity as line from pg_depend, pg_identify_object(classid, objid, 0)
    where (refclassid, refobjid) = ('pg_namespace'::regclass, to_regnamespace('levada')) and type <> 'default acl'`);
  return rows.map(({ line }) => line);
}

/** This build must know every object of the old one's for Levada's own. */
export async function checkRecorded(): Promise<void> {
  const recorded = readFileSync(RELEASED, "utf8").split("\n").filter(Boolean);
  const missing = (await levadasObjects()).filter((line) => !recorded.includes(line));
  if (!process.env.UPGRADE_RECORD)
    return wantSame(`run with UPGRADE_RECORD=1 to add these to ${RELEASED}`, missing, []);
  writeFileSync(RELEASED, [...recorded, ...missing].sort().join("\n") + "\n");
}

export const dump = () => tool("pg_dump", "-Fc", "-f", file, urlOf("postgres"));

/** The schema levada has later objects than the dump, so pg_restore reports that it cannot drop that. */
export async function restoreInPlace(): Promise<void> {
  await until("a restore without a deadlock", () =>
    tool("pg_restore", "--clean", "--if-exists", "--dbname", urlOf("postgres"), file).catch((error) => {
      writeFileSync(`${dir}/pg_restore.log`, error.stderr);
      if (!/errors ignored on restore/.test(error.stderr) || /deadlock/.test(error.stderr)) throw error;
    }),
  );
}

export async function restoreAfresh(): Promise<void> {
  const steps = [
    "drop database app with (force)",
    "create database app owner app",
    "grant create on database app to levada",
  ];
  await tool("psql", urlOf("postgres", "postgres"), ...steps.flatMap((sql) => ["-c", sql]));
  await restoreInPlace();
}

/** Both commands of docs/deploying.md. */
export async function uninstall(build: Build): Promise<void> {
  await until("levada uninstall", () =>
    build.run("uninstall", { upstream: urlOf("levada"), log: build.nodeFlags(0).log }),
  );
  await build.run("uninstall", { upstream: urlOf("postgres") });
  const { rows } = await pools.postgres.query(`select nspname from pg_namespace where nspname like 'levada%'
    union all select pubname from pg_publication union all select evtname from pg_event_trigger
    union all select slot_name from pg_replication_slots`);
  wantSame("levada uninstall has left something", rows, []);
  say("Levada is uninstalled");
}
