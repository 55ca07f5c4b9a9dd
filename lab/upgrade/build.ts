// One build of Levada, and the processes of a cluster that run on it: three log servers, two nodes and a backend.
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { existsSync, writeFileSync } from "node:fs";
import { resolve } from "node:path";
import { promisify } from "node:util";
import { transformSync } from "esbuild";
import { queriesOf, type Library, type Schema } from "./app.ts";
import type { BackendOptions } from "./backend.ts";
import { urlOf } from "./postgres.ts";
import { at, dir, launch, ports, say, until } from "./processes.ts";

export const LOGS = [0, 1, 2];
export const NODES = [0, 1];
export const secret = randomBytes(32).toString("hex");
const env = { ...process.env, LEVADA_CLUSTER_SECRET: secret, LEVADA_ADMIN_TOKEN: secret, LEVADA_ALL_COLUMNS: "true" };

const flags = (values: Record<string, string>) =>
  Object.entries(values).flatMap(([name, value]) => [`--${name}`, value]);

function answers(address: string, path: string): Promise<void> {
  return until(address + path, async () => {
    const response = await fetch(`http://${address}${path}`);
    if (!response.ok) throw new Error(await response.text());
  });
}

export class Build {
  readonly name: "old" | "new";
  readonly root: string;
  /** The earliest builds have no SQLite storage, declared queries or lists of columns. Only the Go app runs on those. */
  readonly early: boolean;
  /** Its clients keep a write that is held. Those of earlier builds are told to upgrade. */
  readonly holds: boolean;
  /** Its TypeScript client has attachments. */
  readonly attaches: boolean;
  /** Those that have `levada setup` need it before their first start. */
  readonly hasSetup: boolean;
  /** Set by `configure`, unless the build is early. */
  schema!: Schema;

  constructor(name: Build["name"], root: string) {
    this.name = name;
    this.root = root;
    this.early = !existsSync(this.clientFile("sqlite.js"));
    this.holds = existsSync(`${root}/internal/write/held.go`);
    this.attaches = existsSync(`${root}/packages/client/src/attachments.ts`);
    this.hasSetup = existsSync(`${root}/cmd/levada/setup.go`);
  }

  clientFile(name: string): string {
    return `${this.root}/packages/client/dist/${name}`;
  }

  library(): Promise<Library> {
    return import(this.clientFile("index.js"));
  }

  /** Runs a command of levada, which must succeed. */
  async run(command: string, values: Record<string, string>): Promise<string> {
    return (await promisify(execFile)(`${this.root}/bin/levada`, [command, ...flags(values)], { env, cwd: dir }))
      .stdout;
  }

  get database() {
    return { upstream: urlOf("levada"), config: `${dir}/${this.name}.json` };
  }

  nodeFlags(i: number) {
    return {
      ...this.database,
      log: LOGS.map((j) => `nats://${at("log", j)}`).join(),
      "log-mib": "256",
      data: `${dir}/node${i}`,
      listen: at("node", i),
      admin: at("admin", i),
      "peer-listen": at("peer", i),
      ...(!this.early && { advertise: at("node", i) }),
    };
  }

  /** Writes the configuration, and has this build generate the app's schema. */
  async configure(): Promise<void> {
    const mine = ["owner", "=", { auth: "sub" }];
    const own = (...columns: string[]) => ({
      read: mine,
      write: mine,
      ...(!this.early && { insert: { columns }, update: { columns } }),
    });
    const open = { read: true };
    const rules = {
      issue: own("owner", "tag", "title", "big", "price", "meta", "blob", "labels"),
      comment: own("issue_id", "owner", "tag"),
      note: own("id", "owner", "tag"),
      counter: { read: ["id", "=", { auth: "sub" }] },
      tick: open,
      word: open,
    };
    const tables = Object.fromEntries(Object.keys(rules).map((table) => [table, {}]));
    const config = { auth: { secret }, tables, rules, mutators: { url: `http://${at("backend")}`, secret } };
    writeFileSync(this.database.config, JSON.stringify(config));
    if (this.early) return;

    const module = `${dir}/${this.name}-schema.mjs`;
    const { code } = transformSync(await this.run("generate", this.database), { loader: "ts" });
    writeFileSync(module, code.replace("@levada/client", this.clientFile("index.js")));
    this.schema = (await import(module)).schema;
    const declared = Object.entries(queriesOf(await this.library(), this.schema)).map(([name, query]) => [
      name,
      query.ast,
    ]);
    const queries = { ...Object.fromEntries(declared), notes: { from: "note" } };
    writeFileSync(this.database.config, JSON.stringify({ ...config, queries }));
  }

  async startLog(i: number): Promise<void> {
    const name = `log${i}`;
    const routes = LOGS.map((j) => at("route", j)).join();
    const values = {
      name,
      routes,
      data: `${dir}/${name}`,
      listen: at("log", i),
      "route-listen": at("route", i),
      admin: at("logAdmin", i),
    };
    launch(name, `${this.root}/bin/levada`, ["log", ...flags(values)], { env });
    await answers(values.admin, "/healthz");
  }

  async startNode(i: number): Promise<void> {
    launch(`node${i}`, `${this.root}/bin/levada`, ["serve", ...flags(this.nodeFlags(i))], { env });
    await answers(at("node", i), "/ready");
    say(`the ${this.name} node${i} is ready`);
  }

  startBackend(): void {
    const options: BackendOptions = {
      root: this.root,
      schema: this.schema,
      database: urlOf("app"),
      port: ports.backend,
      secret,
    };
    launch("backend", process.execPath, [resolve("bin/upgrade/backend.js"), JSON.stringify(options)]);
  }
}
