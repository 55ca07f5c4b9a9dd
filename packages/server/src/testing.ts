/**
 * Lets an app's own tests ask who can read and write what. Nothing here judges a rule: every answer comes from a real node
 * on a throwaway Postgres database, which `levada sandbox` runs. docs/testing.md has examples.
 */
import { spawn } from "node:child_process";
import { createHmac, randomBytes } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { delimiter, dirname, join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { createClient, LevadaError } from "@levada/client";
import type {
  AnyQuery,
  Claims,
  Client,
  PartialInsert,
  Mutators,
  PartialUpsert,
  RowChanger,
  RowWriter,
  Saved,
  SavedRow,
  Schema,
  Status,
  TableName,
  Write,
} from "@levada/client";
import pg from "pg";
import { NeedsRelease } from "./failure.ts";
import { createMutatorHandler } from "./handler.ts";
import { expectIsolation, type IsolationOptions } from "./isolation.ts";
import type { BackendMutators } from "./mutators.ts";
import { toNodeHandler } from "./node.ts";

export interface SandboxOptions<S extends Schema, M extends BackendMutators<S>> extends Partial<IsolationOptions> {
  readonly schema: S;
  /** Those of your backend, which need its `isolation` too. They run in this process. */
  readonly mutators?: M;
  /** Runs your migrations in the new database, after any SQL that `levada.json` names under `project`. */
  readonly setup?: (databaseUrl: string) => unknown;
  /** A Postgres server on which to make the throwaway database. By default, a private one is started. */
  readonly postgres?: string;
  /** The folder that has `levada.json`. By default, the working directory. */
  readonly root?: string;
  /** The path of `levada`. By default, the one that your project has installed. */
  readonly binary?: string;
}

/** How a write ended: saved, rejected with that code, or refused by a mutator with that message. */
export type Verdict = "saved" | "forbidden" | "not_found" | "constraint" | `mutator: ${string}`;

type ArgsOf<F> = F extends (tx: never, ...args: infer Args) => unknown ? Args : never;

/** Reads and writes as one user's client does. A write that is malformed throws, so that it cannot pass for a denial. */
export interface User<S extends Schema, M> extends Omit<RowChanger<S, Promise<Verdict>>, "upsert"> {
  upsert<T extends TableName<S>>(table: T, row: PartialUpsert<S, T>): Promise<Verdict>;
  insert<T extends TableName<S>>(table: T, row: PartialInsert<S, T>): Promise<Verdict>;
  /** Gives all the rows of a table that the user may read, in the order of their keys. */
  read<T extends TableName<S>>(table: T): Promise<readonly SavedRow<S, T>[]>;
  /** Gives the user's answer to any query, declared or not. */
  read<Data>(query: AnyQuery<Data>): Promise<Saved<S, Data>>;
  readonly mutate: { readonly [N in keyof M]: (...args: ArgsOf<M[N]>) => Promise<Verdict> };
}

export interface Sandbox<S extends Schema, M = {}> {
  readonly databaseUrl: string;
  /** Gives the user whose token has these claims, or for `null` a signed-out visitor. Each read sees all earlier commits. */
  as(claims: Claims | null): User<S, M>;
  /** Runs SQL that no rule restricts, and gives its rows. Without values it may be several statements. */
  sql<R = Record<string, unknown>>(text: string, values?: unknown[]): Promise<R[]>;
  /** Removes the node and the database. That also happens if the tests' process dies. */
  stop(): Promise<void>;
}

type AnyClient = Client<Schema, Mutators<Schema>>;

/** The folders in which npm would look for a program, for test runners that npm did not start. */
function programFolders(folder: string): string[] {
  return [join(folder, "node_modules", ".bin"), ...(dirname(folder) === folder ? [] : programFolders(dirname(folder)))];
}

function startCommand({ root = ".", binary = "levada", postgres = "" }: SandboxOptions<Schema, {}>) {
  const PATH = [...programFolders(resolve(root)), process.env["PATH"]].join(delimiter);
  const env = { ...process.env, PATH, LEVADA_SANDBOX_POSTGRES: postgres };
  const child = spawn(binary, ["sandbox"], { cwd: root, env });
  let said = "";
  child.stderr.on("data", (chunk) => (said += chunk));
  child.stdin.on("error", () => {}); // it has ended, and `ended` says why
  const ended = once(child, "close").then(
    ([status]) => (status === 0 ? undefined : new Error(said.trim() || "levada sandbox was killed")),
    (cause) => new Error(`cannot run ${binary} in ${root}: install the package levada, or set binary`, { cause }),
  );
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  const failed = ended.then((error) => Promise.reject(error ?? new Error("the sandbox was stopped")));
  failed.catch(() => {});
  return {
    /** Rejects when the command ends. */
    failed,
    say: (message: object) => child.stdin.write(`${JSON.stringify(message)}\n`),
    hear: () => Promise.race([failed, lines.next().then(({ value }) => (value ? JSON.parse(value) : failed))]),
    stop: () => (child.stdin.end(), ended),
  };
}

/** A client would try again for ever. */
const badToken = ["unauthorized", "token_expired", "no_token"];
const isRefused = ({ error }: Status) => !!error && badToken.includes(error.code);

function sign(claims: Claims, secret: string): string {
  const part = (json: object) => Buffer.from(JSON.stringify(json)).toString("base64url");
  const signed = `${part({ alg: "HS256", typ: "JWT" })}.${part({ exp: Math.ceil(Date.now() / 1000) + 86_400, ...claims })}`;
  return `${signed}.${createHmac("sha256", secret).update(signed).digest("base64url")}`;
}

async function verdictOf({ outcome }: Write): Promise<Verdict> {
  const result = await outcome;
  if (result.status === "saved") return "saved";
  const { code, message } = result;
  if (code === "forbidden" || code === "not_found" || code === "constraint") return code;
  if (code === "mutator") return `mutator: ${message}`;
  throw new LevadaError(result);
}

/** Starts a node with your project's tables and rules, on a database of its own. It takes a few seconds. */
export async function startSandbox<S extends Schema, M extends BackendMutators<S> = {}>(
  options: SandboxOptions<S, M>,
): Promise<Sandbox<S, M>> {
  const { schema, mutators = {} } = options as unknown as SandboxOptions<Schema, Mutators<Schema>>;
  // Without mutators, the level decides nothing.
  const { isolation = options.mutators ? undefined! : "read committed", isolationFor } = options;
  expectIsolation({ isolation, isolationFor, mutators });
  const WebSocket = globalThis.WebSocket ?? (await import("ws")).WebSocket;
  const secret = randomBytes(32).toString("hex");
  const command = startCommand(options);
  const backend = createServer();
  const clients = new Map<string, AnyClient>();
  let pool: pg.Pool | undefined, databaseUrl: string, url: string;

  /** For each write under way, what ends it if its mutator needs another release. A node would keep it for good. */
  const waiting = new Set<{ mutator: string; fail(error: unknown): void }>();
  function onError(error: unknown, { mutator }: { mutator: string }): void {
    if (!(error instanceof NeedsRelease)) return console.error(`levada: mutator ${mutator}:`, error);
    for (const write of waiting) if (write.mutator === mutator) write.fail(error);
  }

  async function stop(): Promise<void> {
    await Promise.all(Array.from(clients.values(), (client) => client.close()));
    backend.close().closeAllConnections();
    if (pool && !pool.ending) await pool.end();
    const error = await command.stop();
    if (error) throw error;
  }

  try {
    databaseUrl = (await command.hear()).database;
    await options.setup?.(databaseUrl);
    pool = new pg.Pool({ connectionString: databaseUrl }).on("error", () => {}); // a statement would fail too
    backend.on(
      "request",
      toNodeHandler(createMutatorHandler({ schema, mutators, pool, secret, isolation, isolationFor, onError })),
    );
    await once(backend.listen(0, "127.0.0.1"), "listening");
    command.say({ secret, mutators: `http://127.0.0.1:${(backend.address() as AddressInfo).port}` });
    url = (await command.hear()).node;
  } catch (error) {
    await stop().catch(() => {});
    if (!String(error).includes("there is no table")) throw error;
    throw new Error("the sandbox's database starts empty: create your tables in the option setup", { cause: error });
  }

  // The client's half of each mutator does nothing, so that the app's code runs just once.
  const guesses: Mutators<Schema> = Object.fromEntries(Object.keys(mutators).map((name) => [name, () => {}]));

  /** Runs something with the client that has these claims. That is kept, since a node slows a user who connects often. */
  async function withClient<T>(claims: Claims | null, ask: (client: AnyClient) => Promise<T>): Promise<T> {
    const key = JSON.stringify(claims);
    const user = claims ? { user: claims.sub, token: sign(claims, secret) } : { user: null };
    const common = { url, schema, mutators: guesses, WebSocket, connectOnServer: true, log() {} };
    const client = clients.get(key) ?? createClient({ ...common, ...user });
    // A client that was refused would try again, and save its write in the rows of a later test.
    if (!clients.has(key))
      client.status.subscribe((status) => {
        if (!isRefused(status) || clients.get(key) !== client) return;
        clients.delete(key);
        void client.close();
      });
    clients.set(key, client);
    let stopListening = () => {};
    const refused = new Promise<never>((_, reject) => {
      stopListening = client.status.subscribe((status) => isRefused(status) && reject(new LevadaError(status.error!)));
    });
    return Promise.race([ask(client), refused, command.failed]).finally(stopListening);
  }

  /** Returns a version that has every earlier commit. */
  async function catchUp(client: AnyClient): Promise<number> {
    await client.catchUp();
    return client.inspect().position.version;
  }

  async function read(claims: Claims | null, { ast }: AnyQuery): Promise<unknown> {
    if (claims) return withClient(claims, (client) => catchUp(client).then(() => client.fetch({ ast })));
    // A visitor cannot write, and so cannot catch up. A new client is given the node's version, which may lag a moment.
    const version = await withClient({ sub: "levada-sandbox" }, catchUp);
    for (;;) {
      const visitor = createClient({ url, schema, user: null, WebSocket, connectOnServer: true, log() {} });
      const data = await Promise.race([visitor.fetch({ ast }), command.failed]).finally(visitor.close);
      if (visitor.inspect().position.version >= version) return data;
    }
  }

  async function write(claims: Claims | null, make: (client: AnyClient) => Write): Promise<Verdict> {
    const verdict = await withClient(claims, (client) => verdictOf(make(client)));
    // Postgres streams a commit a moment before its own queries see it. This waits for the write's transaction to end.
    await pool!.query("DO 'BEGIN LOCK levada.ledger IN SHARE MODE; END'");
    return verdict;
  }

  /** A client whose write cannot go through is given up, with that write. */
  async function mutate(claims: Claims | null, mutator: string, args: never): Promise<Verdict> {
    const entry = { mutator, fail(_error: unknown) {} };
    const stuck = new Promise<never>((_, reject) => (entry.fail = reject)).catch(async (error) => {
      const client = clients.get(JSON.stringify(claims));
      clients.delete(JSON.stringify(claims));
      void client?.close();
      throw error;
    });
    waiting.add(entry);
    const saving = write(claims, (client) => client.mutate[mutator]!(args));
    return Promise.race([stuck, saving]).finally(() => waiting.delete(entry));
  }

  function as(claims: Claims | null): User<Schema, object> {
    const operation = (verb: keyof RowWriter<Schema>) => (table: string, row: object) =>
      write(claims, (client) => client[verb](table, row as never));
    const mutator = (name: string) => (args: never) => mutate(claims, name, args);
    return {
      read: (what: string | AnyQuery) =>
        read(claims, typeof what === "string" ? { ast: { from: what } } : what) as never,
      insert: operation("insert"),
      update: operation("update"),
      upsert: operation("upsert"),
      delete: operation("delete"),
      mutate: Object.fromEntries(Object.keys(mutators).map((name) => [name, mutator(name)])),
    };
  }

  const sql = async (text: string, values?: unknown[]) => [await pool!.query(text, values)].flat().at(-1)!.rows;
  return { databaseUrl, as, sql, stop } as never;
}
