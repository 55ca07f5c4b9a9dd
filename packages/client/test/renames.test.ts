/** An app whose names are older than Postgres's. */
import { readFileSync } from "node:fs";
import { DatabaseSync } from "@photostructure/sqlite";
import pg from "pg";
import { describe, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { count, sum } from "../src/aggregates.ts";
import { createClient, queries } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { codesOf } from "./memos.ts";
import { bundleReleased, FORMAT_2, hasRelease } from "./released.ts";
import { levada } from "./restores.ts";
import { tokenFor } from "./rig.ts";
import { startWorld } from "./world.ts";

const tables = `CREATE TABLE job (id serial PRIMARY KEY, hours int, miles int, state text);
  CREATE TABLE part (id int PRIMARY KEY, job_id int REFERENCES job, price int);
  INSERT INTO job (hours, miles, state) VALUES (1, 10, 'open'), (2, 20, 'open'); INSERT INTO part VALUES (1, 1, 5)`;
const rename = (from: string, to: string) => `ALTER TABLE job RENAME ${from} TO ${to};`;
const swap = rename("hours", "t") + rename("miles", "hours") + rename("t", "miles");
const reuse = `${rename("hours", "worked")} ALTER TABLE job ADD hours int;`;

async function startJobs(triggers = true, config = {}) {
  const world = await startWorld(tables, ["job", "part"], { poll_for_migrations: !triggers, ...config });
  const { rig, q } = world;
  if (!triggers) await rig.sql("DROP EVENT TRIGGER levada_ddl, levada_start, levada_drop CASCADE");
  return {
    ...world,
    /** Runs a migration, and waits until the nodes serve all that it has left. */
    async migrate(sql: string) {
      await rig.sql(sql);
      const waiting = `SELECT name FROM levada.synced WHERE note->'wanted' <> 'null'
        AND note->'shape'->'columns' <> levada.table_shape(note->'wanted')->'columns'`;
      await expect.poll(() => rig.sql(waiting), { timeout: 20_000 }).toEqual([]);
      await rig.caughtUp();
    },
    /** The first job's values, in the order in which the columns were made. */
    first: async (table = "job") => (await rig.saved(`SELECT t::text FROM ${table} t WHERE id = 1`))[0],
    async offline(client = world.connect()) {
      await client.fetch(q.job);
      client.setOffline(true);
      await expect.poll(() => client.status.current.connection).toBe("offline");
      return client;
    },
    reassign: (...names: string[]) => levada(rig, "apply", ...names.flatMap((name) => ["--reassign", name])),
    /** Waits until the node's status asks about a name. */
    async asksAbout(name: string) {
      const asks = async () => JSON.stringify(await stats(rig.admin, "status"));
      await expect.poll(asks, { timeout: 20_000 }).toContain(`--reassign ${name}`);
    },
    /** Applies the configuration with some tables under other names. */
    async applyAs(names: Record<string, string[]>) {
      const config = JSON.parse(readFileSync(`${rig.files}/levada.json`, "utf8"));
      for (const part of [config.tables, config.rules])
        for (const [former, present] of Object.entries(names)) {
          const settings = part[former];
          delete part[former];
          for (const name of present) part[name] = settings;
        }
      await rig.ask({ do: "apply", config });
    },
    /** Applies a configuration with just these tables beside the tracker's, and says that no row was lost. */
    async list(...names: string[]) {
      const config = JSON.parse(readFileSync(`${rig.files}/levada.json`, "utf8"));
      for (const part of [config.tables, config.rules]) {
        for (const name of ["job", "task"]) delete part[name];
        for (const name of names) part[name] = part.part;
      }
      await rig.ask({ do: "apply", config });
      await levada(rig, "resume", "--migrated");
    },
  };
}

describe.for([true, false])("with event triggers: %s", (triggers) => {
  test("queued writes follow two renames, and so do the old app's queries and later writes", async () => {
    const { q, offline, migrate, first } = await startJobs(triggers);
    const client = await offline();
    const writes = [
      client.update("job", { id: 1, hours: 3, state: "done" }, { ifUnchanged: ["hours"] }),
      client.insert("job", { hours: 9 }),
    ];
    await migrate(rename("hours", "worked"));
    await migrate(rename("worked", "spent") + rename("id", "number") + rename("number", "id"));
    client.setOffline(false);
    expect([await codesOf(writes), await first()]).toEqual([["saved", "saved"], "(1,3,10,done)"]);

    const long = client.watch(q.job.where("hours", ">", 2).orderBy("hours", "desc").select("hours"));
    long.subscribe(() => {});
    await expect.poll(() => long.current).toMatchObject({ status: "complete", data: [{ hours: 9 }, { hours: 3 }] });
    const later = client.update("job", { id: 2, hours: 4 });
    expect(long.current.data).toEqual([3, 2, 1].map((id, i) => ({ id, hours: [9, 4, 3][i] })));
    expect([await codesOf([later]), client.status.current.outdated]).toEqual([["saved"], undefined]);
  });

  test.for([
    ["two columns swap names", swap, "(1,1,10,open)", "(1,1,3,done)"],
    ["a new column takes the name", reuse, "(1,1,10,open,)", "(1,1,10,done,3)"],
  ])("if %s, all that uses it waits for the operator's word", async ([, sql, before, after]) => {
    const { rig, q, connect, offline, migrate, first, asksAbout, reassign } = await startJobs(triggers);
    const client = await offline();
    const writes = [client.update("job", { id: 1, hours: 3 }), client.update("job", { id: 1, state: "done" })];
    await migrate(sql!);
    client.setOffline(false);
    const other = connect({ name: "other" });
    const [whole, tested] = [q.job, q.job.where("hours", ">", 0).select("id")].map((query) => other.watch(query));
    for (const live of [whole, tested]) live.subscribe(() => {});
    await expect
      .poll(() => [whole, tested].map((live) => live.current.reason?.code))
      .toEqual(["migrating", "migrating"]);
    expect(await other.fetch(q.job.select("state").limit(1))).toMatchObject([{ state: "open" }]);
    expect(await codesOf([other.update("job", { id: 2, state: "done" })])).toEqual(["saved"]);
    await asksAbout("job.hours");
    await levada(rig, "apply");
    await rig.caughtUp();
    expect([client.status.current.pendingWrites, await first()]).toEqual([2, before]);

    await reassign("job.hours", "job.miles");
    expect([await codesOf(writes), await first()]).toEqual([["saved", "saved"], after]);
    await expect.poll(() => whole.current).toMatchObject({ status: "complete", data: [{ hours: 3 }, { id: 2 }] });
  });

  test("a write that waits goes to its own column once the name's new owner gets a fresh one", async () => {
    const { offline, migrate, first, asksAbout } = await startJobs(triggers);
    const client = await offline();
    const write = client.update("job", { id: 1, hours: 3 });
    await migrate(reuse);
    client.setOffline(false);
    await asksAbout("job.hours");
    await migrate(rename("hours", "planned"));
    expect([await codesOf([write]), await first()]).toEqual([["saved"], "(1,3,10,open,)"]);
  });

  test("a column that is dropped and added again takes the queued writes", async () => {
    const { rig, offline, migrate, first } = await startJobs(triggers);
    const config = JSON.parse(readFileSync(`${rig.files}/levada.json`, "utf8"));
    config.tables.job = { columns: ["id", "hours", "miles", "state"] };
    await rig.ask({ do: "apply", config });
    const client = await offline();
    const write = client.update("job", { id: 1, hours: 3 });
    await migrate("ALTER TABLE job DROP hours, ADD hours int");
    client.setOffline(false);
    expect([await codesOf([write]), await first()]).toEqual([["saved"], "(1,10,open,3)"]);
  });
});

test.for([true, false])("a connected app is never outdated by a rename, with event triggers: %s", async (triggers) => {
  const { rig, q, connect } = await startJobs(triggers);
  const client = connect();
  const live = client.watch(q.job.limit(1));
  live.subscribe(() => {});
  await expect.poll(() => live.current.status).toBe("complete");
  const [told, shown] = [new Set<string>(), new Set<unknown>()];
  live.subscribe(({ data }: any) => shown.add(data[0]?.hours));
  client.status.subscribe(({ outdated }: any) => outdated && told.add(outdated.message));
  await rig.sql(`${rename("hours", "worked")} UPDATE job SET worked = 7`);
  await expect.poll(() => live.current.data, { timeout: 20_000 }).toMatchObject([{ id: 1, hours: 7 }]);
  expect([...told]).toEqual([]);
  if (triggers) expect(shown).not.toContain(undefined); // without them, the column is backfilled
});

test("a pending write shows in a build that has other names for its table and its column", async () => {
  const { rig, q, schema, connect, migrate, applyAs } = await startJobs();
  const { hours: worked, ...others } = schema.job.columns;
  const later = { task: { key: schema.job.key, columns: { ...others, worked } } };
  await migrate(rename("hours", "worked"));
  await rig.sql("ALTER TABLE job RENAME TO task");
  await applyAs({ job: ["task"] });
  const db = new DatabaseSync(":memory:");
  const storage = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
  const older = connect({ storage });
  await expect.poll(() => older.fetch(q.job).catch(() => []), { timeout: 20_000 }).toHaveLength(2);
  older.setOffline(true);
  await Promise.all([older.update("job", { id: 1, hours: 8 }).queued, older.delete("job", { id: 2 }).queued]);
  await older.close();
  await levada(rig, "pause");
  const live = connect({ storage, schema: later }).watch((queries(later) as any).task);
  live.subscribe(() => {});
  await expect.poll(() => live.current).toMatchObject({ status: "complete", data: [{ id: 1, worked: 8 }] });
});

test("a query by a former name waits while its column is backfilled, and so is never called bad", async () => {
  const { q, connect, migrate } = await startJobs(false);
  const live = connect().watch(q.job.where("hours", ">", 1));
  const codes = new Set<string>();
  live.subscribe(({ reason }: any) => reason && codes.add(reason.code));
  await expect.poll(() => live.current.status).toBe("complete");
  for (const sql of [rename("hours", "worked"), rename("worked", "spent")]) await migrate(sql);
  await migrate("UPDATE job SET spent = 7 WHERE id = 2");
  await expect.poll(() => live.current).toMatchObject({ status: "complete", data: [{ hours: 7 }] });
  codes.delete("migrating");
  expect([...codes]).toEqual([]);
});

test("an open query of each kind keeps its answer through renames of all that it names", async () => {
  const { q, connect, migrate, applyAs, rig } = await startJobs();
  const client = connect();
  const open = [
    q.job.whereExists("parts", (p: any) => p.where("price", ">", 0)).related("parts"),
    q.job.orderBy("hours").after({ hours: 1, id: 1 }).limit(1),
    q.part.related("job").orderBy("job.hours").limit(5),
    (sum as any)(q.job, "hours", { by: ["state"] }),
    count(q.job.where("state", "in", ["open"])),
  ].map((query) => client.watch(query));
  for (const live of open) live.subscribe(() => {});
  const statuses = () => open.map((live) => live.current.reason?.message ?? live.current.status);
  await expect.poll(statuses).toEqual(open.map(() => "complete"));
  const before = open.map((live) => live.current.data);
  await migrate(`${rename("hours", "worked")} ${rename("state", "phase")} ${rename("id", "number")}
    ALTER TABLE part RENAME job_id TO job_number; ALTER TABLE part RENAME price TO cost`);
  await client.catchUp();
  await expect
    .poll(() => open.map((live) => live.current))
    .toEqual(before.map((data) => ({ data, status: "complete" })));

  await rig.sql("ALTER TABLE job RENAME TO task");
  await applyAs({ job: ["task"] });
  await client.catchUp();
  await expect
    .poll(() => open.map((live) => live.current), { timeout: 20_000 })
    .toEqual(before.map((data) => ({ data, status: "complete" })));
  expect(client.status.current.outdated).toBeUndefined();
});

test("queued writes follow a table's renames, with their temporary ids", async () => {
  const { rig, offline, applyAs, first } = await startJobs();
  const client = await offline();
  const made = client.insert("job", { hours: 9 });
  const writes = [client.update("job", { id: 1, hours: 3 }), made, client.insert("part", { id: 2, job_id: made.id })];
  await rig.sql(`${rename("hours", "worked")} ALTER TABLE job RENAME TO task`);
  await applyAs({ job: ["task"] });
  await rig.sql("ALTER TABLE task RENAME TO visit; ALTER TABLE visit RENAME worked TO spent");
  client.setOffline(false);
  await applyAs({ task: ["visit"] });
  expect([await codesOf(writes), await first("visit")]).toEqual([["saved", "saved", "saved"], "(1,3,10,open)"]);
  expect(await rig.saved("SELECT spent FROM visit v JOIN part p ON p.job_id = v.id WHERE p.id = 2")).toEqual(["9"]);
});

const makeTask = "CREATE TABLE task (id int PRIMARY KEY, hours int); INSERT INTO task VALUES (1, 100);";
const makeJob = makeTask.replaceAll("task", "job");
const toTask = "ALTER TABLE job RENAME TO task;";

test.for<[string, ...string[][]]>([
  ["while the renamed one is synced", [toTask + makeJob, "job", "task"]],
  ["and the renamed one is then retired", [toTask + makeJob, "job", "task"], ["DROP TABLE task CASCADE", "job"]],
  ["in a later release", [toTask, "task"], [makeJob, "job"]],
  [
    "that was synced by another",
    [makeTask, "job", "task"],
    ["ALTER TABLE job RENAME TO old; ALTER TABLE task RENAME TO job", "job"],
  ],
])(
  "a queued write waits for the operator's word if another table gets its table's name %s",
  async ([, ...releases]) => {
    const { rig, offline, list, first, asksAbout, reassign } = await startJobs();
    const client = await offline();
    const write = client.update("job", { id: 1, hours: 3 });
    for (const [sql, ...names] of releases) {
      await rig.sql(sql!);
      await list(...names);
    }
    client.setOffline(false);
    await asksAbout("job");
    expect([client.status.current.pendingWrites, await first()]).toEqual([1, "(1,100)"]);
    await reassign("job");
    expect([await codesOf([write]), await first()]).toEqual([["saved"], "(1,3)"]);
  },
);

test("a queued write is saved in a table that is listed again, renamed back, or replaced by a copy", async () => {
  const { rig, offline, list, first } = await startJobs();
  const client = await offline();
  const write = client.update("job", { id: 1, hours: 3 });
  await list();
  await list("job");
  await rig.sql(toTask);
  await list("task");
  await rig.sql("ALTER TABLE task RENAME TO job");
  await list("job");
  await rig.sql("ALTER TABLE job RENAME TO old; CREATE TABLE job (LIKE old INCLUDING ALL); INSERT INTO job TABLE old");
  await list("job");
  client.setOffline(false);
  expect([await codesOf([write]), await first()]).toEqual([["saved"], "(1,3,10,open)"]);
});

test("a list of columns follows a rename until it is applied again, and gains nothing by that", async () => {
  const job = { read: true, write: true, insert: false, update: { columns: ["hours"] } };
  const { offline, migrate, first } = await startJobs(true, { rules: { job, part: { read: true } } });
  const client = await offline();
  const writes = [client.update("job", { id: 1, hours: 3 }), client.update("job", { id: 1, miles: 3 })];
  await migrate(rename("hours", "worked") + rename("miles", "driven"));
  client.setOffline(false);
  expect([await codesOf(writes), await first()]).toEqual([["saved", "forbidden"], "(1,3,10,open)"]);
});

test("the pages of a plain request go on through the rename of their order's column", async () => {
  const jobs = { from: "job", order: [["hours", "asc"]], limit: 1, paged: true };
  const { rig, migrate } = await startJobs(true, { queries: { jobs } });
  await migrate(rename("hours", "worked"));
  const headers = { authorization: `Bearer ${tokenFor(1)}` };
  const page = async (options = "") =>
    (await fetch(`http://${rig.addresses[0]}/query/jobs${options}`, { headers })).json();
  expect((await page(`?_after=${(await page()).next}`)).rows).toMatchObject([{ id: 2, worked: 2 }]);
});

test("a write from before a device's first rows is saved, though its column was once dropped and added", async () => {
  const { connect, migrate, first } = await startJobs();
  await migrate("ALTER TABLE job DROP hours, ADD hours int");
  const away = connect();
  away.setOffline(true);
  const write = away.update("job", { id: 1, hours: 3 });
  away.setOffline(false);
  expect([await codesOf([write]), await first()]).toEqual([["saved"], "(1,10,open,3)"]);
});

test("a node that has yet to hear of a swap does not write by the names that it knows", async () => {
  const { rig, q, connect, first, asksAbout, migrate } = await startJobs();
  const client = connect();
  await client.fetch(q.job);
  for (let i = 0; i < 8; i++) await client.update("job", { id: 1, hours: 1 }).outcome; // so that its statements are prepared
  const waiting = "SELECT 1 FROM pg_stat_activity WHERE application_name = 'levada-write' AND wait_event = 'relation'";
  const migration = apart(
    rig.upstream,
    `${swap} DO $$ BEGIN
    WHILE NOT EXISTS (${waiting}) LOOP PERFORM pg_sleep(0.002), pg_stat_clear_snapshot(); END LOOP; END $$`,
  );
  const locked = "SELECT 1 FROM pg_locks WHERE relation = 'job'::regclass AND mode = 'AccessExclusiveLock'";
  await expect.poll(() => rig.sql(locked)).toEqual(["1"]);
  const write = client.update("job", { id: 1, hours: 3 });
  await migration;
  await asksAbout("job.hours");
  await migrate(swap);
  expect([await codesOf([write]), await first()]).toEqual([["saved"], "(1,3,10,open)"]);
});

test.runIf(hasRelease)("the last release's client has its writes follow a rename, and wait after a swap", async () => {
  const { rig, schema, offline, migrate, first, asksAbout, reassign } = await startJobs();
  const script = await bundleReleased(`export * from "./src/index.ts";`, { globalName: "levada" }, FORMAT_2);
  const released: { createClient: typeof createClient } = new Function(`${script}; return levada`)();
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const client: any = released.createClient({ ...options, schema } as never);
  onTestFinished(() => client.close());
  await offline(client);
  const write = client.update("job", { id: 1, state: "done" });
  await migrate(rename("state", "phase") + swap);
  client.setOffline(false);
  expect([await codesOf([write]), await first()]).toEqual([["saved"], "(1,1,10,done)"]);
  const waiting = client.update("job", { id: 1, hours: 11 });
  await asksAbout("job.hours");
  expect(await first()).toBe("(1,1,10,done)");
  await reassign("job.hours");
  expect([await codesOf([waiting]), await first()]).toEqual([["saved"], "(1,1,11,done)"]);
});

async function apart(connectionString: string, sql: string): Promise<void> {
  const connection = new pg.Client({ connectionString });
  await connection.connect();
  await connection.query(sql).finally(() => connection.end());
}

async function stats(admin: string, page = "stats"): Promise<Record<string, number>> {
  const [credentials, address] = admin.split("@");
  return (
    await fetch(`http://${address}/${page}`, { headers: { authorization: `Basic ${btoa(credentials!)}` } })
  ).json();
}
