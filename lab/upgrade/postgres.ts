// A Postgres with the roles of docs/deploying.md, neither of which is a superuser.
import { execFileSync } from "node:child_process";
import { chmodSync, chownSync, mkdirSync, readFileSync } from "node:fs";
import pg from "pg";
import { at, dir, launch, ports, stop, until } from "./processes.ts";

type Role = "postgres" | "levada" | "app";

export const urlOf = (role: Role, database = "app") =>
  `postgres://${role}@${at("postgres")}/${database}?sslmode=disable`;

const poolOf = (role: Role, database?: string) =>
  new pg.Pool({ connectionString: urlOf(role, database) }).on("error", () => {});
export const pools = { postgres: poolOf("postgres"), levada: poolOf("levada"), app: poolOf("app") };

export async function sql<Row extends pg.QueryResultRow>(text: string, ...values: unknown[]): Promise<Row[]> {
  return (await pools.app.query<Row>(text, values)).rows;
}

/** Returns a function that restarts it. */
export async function startPostgres(icu: boolean): Promise<() => Promise<void>> {
  const bin = process.env.PG_BIN;
  const data = `${dir}/postgres`;
  const owner = process.getuid?.() === 0 ? { uid: 65534, gid: 65534 } : undefined; // Postgres refuses to run as root
  chmodSync(dir, 0o755);
  mkdirSync(data, 0o700);
  if (owner) chownSync(data, owner.uid, owner.gid);
  const locale = icu ? ["--locale=C.UTF-8", "--locale-provider=icu", "--icu-locale=en-US"] : ["--locale=C"];
  execFileSync(`${bin}/initdb`, ["-D", data, "-U", "postgres", "-A", "trust", "-N", "-E", "UTF8", ...locale], {
    ...owner,
    cwd: dir,
  });
  const settings = [
    `port=${ports.postgres}`,
    "listen_addresses=127.0.0.1",
    "unix_socket_directories=",
    "wal_level=logical",
    "fsync=off",
    "max_connections=200",
  ];
  const args = ["-D", data, ...settings.flatMap((setting) => ["-c", setting])];
  launch("postgres", `${bin}/postgres`, args, owner);

  const server = poolOf("postgres", "postgres");
  await until("Postgres", () => server.query("create role app login"));
  await server.query("create database app owner app");
  await server.query(`create role levada login replication in role app, pg_read_all_stats;
    grant create on database app to levada`);
  await pools.app.query(readFileSync("lab/upgrade/schema.sql", "utf8"));
  return async () => {
    await stop("postgres", "SIGINT");
    launch("postgres", `${bin}/postgres`, args, owner);
    await until("Postgres", () => sql("select"));
  };
}
