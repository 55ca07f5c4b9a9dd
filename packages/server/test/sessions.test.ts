import { queries } from "@levada/client";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { tokenFor } from "../../client/test/rig.ts";
import { prefetch, sql } from "../src/index.ts";
import { startWorldWithBackend } from "./world-backend.ts";

test("a mutator that ends its session is the last of its queue to be saved, and nothing is read until that is back", async () => {
  const ddl = `CREATE TABLE account (id int PRIMARY KEY, active bool); INSERT INTO account VALUES (1, true);
    CREATE TABLE entry (id int PRIMARY KEY)`;
  const mine = ["id", "=", { auth: "sub" }];
  const rules = { account: { session: { while: { and: [mine, ["active", "=", true]] } } }, entry: { read: true } };
  const mutators = {
    add: async (tx: any, id: number) => void (await tx.insert("entry", { id })),
    stay: (tx: any, active: boolean) => tx.update("account", { id: 1, active }),
  };
  const { rig, schema, connect } = await startWorldWithBackend(ddl, ["account", "entry"], mutators, { rules });
  const client: any = connect({ mutators: { add() {}, stay() {} } });
  const page = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket, timeoutMs: 60_000 };
  const [headers, entries] = [new Headers({ cookie: "a" }), (queries(schema) as any).entry];
  const prefetched = async () => Object.keys((await prefetch({ ...page, headers, queries: [entries] })).answers).length;

  for (let id = 0; id < 20; id++) await (client.mutate.stay(true), client.mutate.add(id).outcome); // both seem plain
  client.setOffline(true);
  const add = (from: number) => Array.from({ length: 70 }, (_, n) => client.mutate.add(from + n));
  const writes = [...add(100), client.mutate.stay(false), ...add(200)];
  client.setOffline(false);
  await expect
    .poll(() => client.status.current.error)
    .toEqual({ code: "unauthorized", message: "the session has ended" });
  expect(await rig.saved("SELECT max(id) FROM entry")).toEqual(["169"]);
  expect(await prefetched()).toBe(0);

  await rig.sql("UPDATE account SET active = true");
  const outcomes = await Promise.all(writes.map((write) => write.outcome));
  expect(outcomes.filter(({ status }) => status !== "saved")).toEqual([]);
  expect(await prefetched()).toBe(1);
  expect(await rig.saved("SELECT count(*) FROM entry")).toEqual(["160"]);
});

test("no queued mutator starts after a ban that is a new row, and is saved", async () => {
  // The check is slow, so that the ban commits between two mutators of a queue.
  const ddl = `CREATE TABLE ban (id int PRIMARY KEY); CREATE TABLE banned (at timestamptz);
    CREATE TABLE entry (id int PRIMARY KEY CHECK (id <> 130 OR pg_sleep(0.2) IS NOT NULL), at timestamptz DEFAULT clock_timestamp())`;
  const rules = { ban: { session: { unless: ["id", "=", { auth: "sub" }] } }, entry: { read: true } };
  let banning: Promise<unknown> | undefined;
  let reached = false;
  const add = async (tx: any, id: number) => void ((reached ||= id === 130), await tx.insert("entry", { id }));
  const { rig, connect } = await startWorldWithBackend(ddl, ["ban", "entry"], { add }, { rules });
  const ban = () => rig.sql("INSERT INTO ban VALUES (1); COMMIT; INSERT INTO banned VALUES (clock_timestamp())");
  const admin = setInterval(() => reached && (banning ??= ban()), 2);
  onTestFinished(() => clearInterval(admin));
  const client: any = connect({ mutators: { add() {} } });
  for (let id = 0; id < 200; id++) client.mutate.add(id);
  await expect.poll(() => client.status.current.error?.code).toBe("unauthorized");
  await banning;
  // One may have begun its transaction before the ban.
  expect(Number(await rig.saved("SELECT count(*) FROM entry WHERE at > (TABLE banned)"))).toBeLessThanOrEqual(1);
});

const banDdl = "CREATE TABLE ban (id int PRIMARY KEY); CREATE TABLE entry (id int PRIMARY KEY)";
const banRules = { rules: { ban: { session: { unless: ["id", "=", { auth: "sub" }] } }, entry: { read: true } } };
const withOneConnection = (pool: any) => ((pool.options.max = 1), pool);

test("a ban that is a new row stops a mutator that is under way, but not one that makes it", async () => {
  let meanwhile = async () => {};
  const add = (tx: any, table: string) => meanwhile().then(() => tx.insert(table, { id: 1 }));
  const { rig, connect } = await startWorldWithBackend(banDdl, ["ban", "entry"], { add }, banRules, withOneConnection);
  meanwhile = async () => void (await rig.sql("INSERT INTO ban VALUES (2)"));
  const banned = connect({ mutators: { add() {} }, user: 2, token: tokenFor(2) });
  banned.mutate.add("entry");
  await expect.poll(() => banned.status.current.error?.code).toBe("unauthorized");
  meanwhile = async () => {};
  connect({ mutators: { add() {} } }).mutate.add("ban"); // it gets the connection once the first has ended
  await expect.poll(() => rig.sql("SELECT id FROM ban ORDER BY 1")).toEqual(["1", "2"]);
  expect(await rig.sql("SELECT count(*) FROM entry")).toEqual(["0"]);
});

test("the ban of a team stops a mutator that then leaves it", async () => {
  const ddl = `${banDdl}; CREATE TABLE member (id int PRIMARY KEY, team int); INSERT INTO member VALUES (1, 7), (2, 8)`;
  const unless = { exists: { from: "member", on: { team: "id" }, where: ["id", "=", { auth: "sub" }] } };
  const config = { rules: { ban: { session: { unless } } } };
  async function leave(tx: any, id: number) {
    await rig.sql("INSERT INTO ban VALUES (7) ON CONFLICT DO NOTHING");
    await sql(tx, "DELETE FROM member WHERE id = $1", [id]);
  }
  const { rig, connect } = await startWorldWithBackend(ddl, ["ban", "member"], { leave }, config, withOneConnection);
  connect({ mutators: { leave() {} } }).mutate.leave(1);
  await expect.poll(() => rig.sql("TABLE ban")).toEqual(["7"]);
  const other = connect({ mutators: { leave() {} }, user: 2, token: tokenFor(2) });
  await other.mutate.leave(2).outcome; // it gets the connection once the first has ended
  expect(await rig.sql("SELECT id FROM member")).toEqual(["1"]);
});

test("with no second connection to look for such a ban, a mutator holds it off", async () => {
  const locks = "SELECT mode FROM pg_locks WHERE relation = 'ban'::regclass AND mode = 'ShareLock'";
  const opaque = (pool: any) => ({ connect: () => withOneConnection(pool).connect() });
  const { connect } = await startWorldWithBackend(
    banDdl,
    ["ban", "entry"],
    { it: (tx) => sql(tx, locks) },
    banRules,
    opaque,
  );
  const outcome = await connect({ mutators: { it() {} } }).mutate.it().outcome;
  expect(outcome).toEqual({ status: "saved", value: [{ mode: "ShareLock" }] });
});

test("mutators that could take all connections leave one to look for such a ban", async () => {
  const locks = "SELECT mode FROM pg_locks WHERE relation = 'ban'::regclass AND mode = 'ShareLock'";
  const it = (tx: any) => sql(tx, `SELECT pg_sleep(0.05); ${locks}`);
  const pooler = (pool: any) => ((pool.options.max = 2), { connect: () => pool.connect() });
  const { connect } = await startWorldWithBackend(banDdl, ["ban", "entry"], { it }, banRules, pooler);
  const clients = [1, 2, 3, 4].map((user) => connect({ mutators: { it() {} }, user, token: tokenFor(user) }));
  for (const client of clients) await client.mutate.it().outcome;
  const burst = () => Promise.all(clients.map((client) => client.mutate.it().outcome));
  await expect.poll(burst).toEqual(clients.map(() => ({ status: "saved", value: [] })));
});

test("a device whose fresh token has no session forgets its rows, and gets them back with the session", async () => {
  const ddl = `CREATE TABLE account (id int PRIMARY KEY, epoch int); INSERT INTO account VALUES (1, 1)`;
  const session = {
    while: {
      and: [
        ["id", "=", { auth: "sub" }],
        ["epoch", "=", { auth: "epoch" }],
      ],
    },
  };
  const { connect } = await startWorldWithBackend(
    ddl,
    ["account"],
    {},
    { rules: { account: { read: true, session } } },
  );
  let epoch = 1;
  const client: any = connect({ token: () => tokenFor(1, { epoch }) });
  const live = client.watch({ ast: { from: "account" } });
  live.subscribe(() => {});
  await expect.poll(() => live.current.data).toHaveLength(1);

  epoch = 2;
  client.refreshToken();
  await expect.poll(() => client.status.current.error?.code).toBe("unauthorized");
  await expect.poll(() => live.current.data).toEqual([]);

  epoch = 1;
  client.refreshToken();
  await expect.poll(() => live.current.data).toHaveLength(1);
});
