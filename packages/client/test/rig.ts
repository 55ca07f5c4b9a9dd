/** A real Postgres and real nodes, with the tracker's tables. */
import { spawn } from "node:child_process";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { expect } from "vitest";
import { keepLogs } from "../../testing/clues.ts";
import { binary, root, untilWritesAreVisible } from "../../testing/dev.ts";
import { claim, defineRules } from "../src/index.ts";
import { schema } from "./tracker.ts";

export const secret = "a secret for tests, which is long enough";

export function tokenFor(sub: number, claims: object = {}, seconds = 3600): string {
  const part = (json: object) => Buffer.from(JSON.stringify(json)).toString("base64url");
  const signed = `${part({ alg: "HS256", typ: "JWT" })}.${part({ sub, exp: Math.ceil(Date.now() / 1000 + seconds), ...claims })}`;
  return `${signed}.${createHmac("sha256", secret).update(signed).digest("base64url")}`;
}

const tables = `
  CREATE TABLE person (id bigint PRIMARY KEY, name text NOT NULL);
  CREATE TABLE issue (id bigint PRIMARY KEY, project_id bigint NOT NULL, assignee_id bigint,
    status smallint NOT NULL DEFAULT 0, updated_at timestamptz NOT NULL DEFAULT now(), title text NOT NULL);
  CREATE TABLE comment (id bigint PRIMARY KEY, issue_id bigint NOT NULL, author_id bigint NOT NULL, body text NOT NULL);
  CREATE INDEX ON issue (project_id, updated_at DESC);
  CREATE INDEX ON comment (issue_id);
  INSERT INTO person SELECT n, 'person ' || n FROM generate_series(1, 100) n;`;

/** Ten projects of 30 issues, with ids from 100 times the project's. */
export const someIssues = `
  INSERT INTO issue SELECT p * 100 + n, p, 1 + n % 5, n % 3, timestamptz '2026-01-01Z' + n * interval '1.000001 s', 'issue ' || n
  FROM generate_series(1, 10) p, generate_series(0, 29) n;`;

/** The part of a table's rules that lets inserts and updates set every column. */
export const allColumns = { insert: { columns: "all" }, update: { columns: "all" } } as const;

const rules = defineRules(schema, {
  person: { read: true },
  issue: {
    read: (c) => c.or(c.test("project_id", "<", 1000), c.test("project_id", "in", claim("projects"))),
    write: (c) => c.test("project_id", ">", 0),
    ...allColumns,
  },
  comment: { read: true, write: (c) => c.test("author_id", "=", claim("sub")), ...allColumns },
});

interface Started {
  readonly addresses: string[];
  /** The first node's admin address, with its credentials. */
  readonly admin: string;
  readonly upstream: string;
  readonly files: string;
}

export type Rig = Awaited<ReturnType<typeof startRig>>;

/** Tables that `sql` makes must be named in `more`, and are open to all. `config` replaces parts of the configuration. */
export async function startRig(options: {
  sql: string;
  nodes?: number;
  /** The nodes carry the log themselves. */
  equal?: boolean;
  more?: string[];
  env?: object;
  queries?: object;
  config?: object;
}) {
  const { sql, nodes = 1, more = [] } = options;
  const child = spawn("go", ["run", "./packages/client/test/rig"], {
    cwd: root,
    env: { ...process.env, ...options.env },
    stdio: ["pipe", "pipe", "inherit"],
  });
  const answers = createInterface(child.stdout)[Symbol.asyncIterator]();
  async function ask<T>(request: object): Promise<T> {
    child.stdin.write(JSON.stringify(request) + "\n");
    const { value, error } = JSON.parse((await answers.next()).value ?? '{"error": "the rig has ended"}');
    if (error) throw new Error(error);
    return value;
  }
  const config = {
    auth: { secret },
    text_order: "levada",
    queries: options.queries, // without any, the nodes serve every query
    tables: Object.fromEntries([...Object.keys(schema), ...more].map((name) => [name, { sync_new_columns: true }])),
    rules: { ...rules, ...Object.fromEntries(more.map((name) => [name, { read: true, write: true, ...allColumns }])) },
    ...options.config,
  };
  const { addresses, admin, upstream, files } = await ask<Started>({
    do: "start",
    binary,
    sql: tables + sql,
    nodes,
    equal: options.equal,
    config,
  });
  keepLogs(files);
  return {
    addresses,
    admin,
    upstream,
    files,
    ask,
    /** Puts the first configuration in force, with further tables and other rules. */
    apply: (tables: object, rules: object) =>
      ask({
        do: "apply",
        config: { ...config, tables: { ...config.tables, ...tables }, rules: { ...config.rules, ...rules } },
      }),
    sql: (sql: string) => ask<string[]>({ do: "sql", sql }),
    /** For a query about what clients' writes have done. */
    saved: (query: string) => ask<string[]>({ do: "sql", sql: `${untilWritesAreVisible}; ${query}` }),
    /** Waits until every node has all that is committed. A new client may otherwise be shown an earlier version. */
    async caughtUp() {
      const touch = "UPDATE person SET name = name WHERE id = 100 RETURNING pg_current_wal_insert_lsn() - '0/0'";
      const [position] = await ask<string[]>({ do: "sql", sql: touch });
      for (const address of addresses) {
        const version = async () => (await (await fetch(`http://${address}/ready`)).json()).version;
        await expect.poll(version).toBeGreaterThan(Number(position));
      }
    },
    async stop() {
      child.stdin.end();
      await once(child, "exit");
    },
  };
}
