/** A helper that a mutator does not await is a part of its write. What libraries and races leave behind is not. */
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import pg from "pg";
import { afterAll, beforeAll, expect, test } from "vitest";
import { startDev, type Dev } from "../../testing/dev.ts";
import { createMutatorHandler, sql } from "../src/index.ts";

let dev: Dev;
let pool: pg.Pool;
let url: string;
const service = createServer((request, response) => {
  if (request.url === "/endless") response.write("more to come");
  else if (request.url !== "/dead") setTimeout(() => response.end("done"), 100);
});

beforeAll(async () => {
  dev = await startDev();
  pool = new pg.Pool({ connectionString: dev.upstream, idleTimeoutMillis: 600_000 }).on("error", () => {});
  await pool.query("CREATE TABLE part (client text)");
  await once(service.listen(0, "127.0.0.1"), "listening");
  url = `http://127.0.0.1:${(service.address() as AddressInfo).port}`;
  await (await fetch(url)).text(); // so that mutators find a connection that they did not open
});
afterAll(() => (service.close().closeAllConnections(), pool?.end().finally(() => dev.stop())));

type Rest = (add: () => Promise<unknown>) => unknown;

/**
 * Makes a mutator that adds one part and then does the rest. Each call runs it, and gives the outcome, how many parts
 * Postgres has, and whether the handler has stopped waiting for something.
 */
function backend(rest: Rest, timeoutMs: number) {
  let leftRunning = false;
  const handler = createMutatorHandler({
    schema: {},
    mutators: {
      async it(tx, client: string) {
        const add = () => sql(tx, "INSERT INTO part VALUES ($1)", [client]);
        await add();
        await rest(add);
      },
    },
    pool,
    secret: "s",
    isolation: "repeatable read",
    timeoutMs,
    onError: (error) => (leftRunning ||= String(error).includes("still running")),
  });
  return async () => {
    const client = randomUUID();
    const ticket = `1:0:${Math.floor(Date.now() / 1000)}:${client}`;
    const body = JSON.stringify({ mutator: "it", args: client, client, id: 1, ticket, claims: { sub: 1 } });
    const init = { method: "POST", headers: { authorization: "Bearer s" }, body };
    leftRunning = false;
    const response = await handler(new Request("http://backend/", init));
    const { rowCount } = await pool.query("SELECT FROM part WHERE client = $1", [client]);
    return `${response.ok ? (await response.json()).outcome : response.status} ${rowCount}${leftRunning ? " left" : ""}`;
  };
}

const effect = (rest: Rest, timeoutMs = 100_000) => backend(rest, timeoutMs)();

const helper: Rest = async (add) => {
  await sleep(100);
  await add();
};
const never = () => new Promise<never>(() => {});

test.each<[string, Rest]>([
  ["a timer", (add) => void sleep(500).then(add)],
  ["a timer, in an async function", (add) => void helper(add)],
  ["a timer, in forEach", (add) => [add].forEach(helper)],
  ["a timer, with a catch", (add) => void (helper(add) as Promise<void>).catch(() => {})],
  ["a timer, in a list", (add) => void Promise.all([helper(add)])],
  ["a timer, in a function whose promise it returns", (add) => void (async () => helper(add))()],
  ["a timer, after what is no promise", (add) => void (async () => (await 1, await helper(add)))()],
  ["a timer, after an operation", (add) => void (async () => (await add(), await helper(add)))()],
  ["a timer, in an operation's then", (add) => void add().then(() => helper(add))],
  ["a timer, beside one that failed", (add) => Promise.all([helper(add), Promise.reject(new Error())]).catch(() => {})],
  ["a timer, in a race", (add) => void Promise.race([helper(add), never()])],
  ["a timer, in a promise of its own", (add) => void new Promise((end) => setTimeout(() => end(add()), 1100))],
  ["a timer, in a promise's executor", (add) => void new Promise((end) => void sleep(100).then(add).then(end))],
  ["a timer's callback", (add) => void setTimeout(add, 100)],
  ["another service", (add) => void fetch(url).then(add)],
  ["another connection to Postgres", (add) => void pool.query("SELECT pg_sleep(0.1)").then(add)],
  ["a file", (add) => void readFile(new URL(import.meta.url)).then(add)],
])("the write has the part of a helper that waits for %s", async (name, rest) => {
  expect(await effect(rest)).toBe(name.includes("operation") ? "done 3" : "done 2");
});

test("a helper that fails late rejects the write", async () => {
  expect(await effect(() => void sleep(100).then(() => Promise.reject(new Error("late"))))).toBe("rejected 0");
});

test("a forgotten request to a service that is down neither rejects the write nor repeats the mutator", async () => {
  let runs = 0;
  const statistics = () => void (runs++, fetch(`${url}/dead`).catch(() => {}));
  expect(await effect(statistics, 8000)).toBe("done 1 left");
  expect(runs).toBe(1);
});

test("nor does a loop that only the first mutator begins", async () => {
  let loop: Promise<void> | undefined;
  expect(await effect(() => void (loop ??= never().then(() => {})), 8000)).toBe("done 1 left");
});

test("once a mutator's helper has used tx too late, one that outlasts the wait rejects the write", async () => {
  let late!: () => unknown;
  const write = backend((add) => void never().then((late = add)), 8000);
  await write();
  expect(late).toThrow("an await is missing");
  expect(await write()).toBe("rejected 0");
});

const timeout = async () => {
  await sleep(600_000, undefined, { ref: false });
  throw new Error("too slow");
};

test.each<[string, Rest]>([
  ["the loser of a race", () => Promise.race([sleep(1), never()])],
  ["a race's async timeout", () => Promise.race([sleep(1), timeout(), never().then(() => {})])],
  ["a race's timer", () => Promise.race([sleep(1), new Promise((_, reject) => setTimeout(reject, 600_000))])],
  ["a race's loser with a catch", (_, loser = never()) => (loser.catch(() => {}), Promise.race([sleep(1), loser]))],
  ["the loser of its own kind of race", () => new Promise((end) => [timeout(), sleep(1)].map((one) => one.then(end)))],
  ["a far timer", () => void setTimeout(() => {}, 600_000)],
  ["a signal's timer", () => fetch(url, { signal: AbortSignal.timeout(600_000) }).then((answer) => answer.text())],
  ["a body that is not read", () => fetch(`${url}/endless`)],
  ["a pool's idle connection", () => pool.query("SELECT")],
  ["work that is meant to outlive it", () => (setTimeout(() => void timeout()).unref(), sleep(20))],
])("a mutator runs once, and is saved, although it leaves %s", async (_, rest) => {
  let runs = 0;
  expect(await effect((add) => (runs++, rest(add)))).toBe("done 1");
  expect(runs).toBe(1);
});
