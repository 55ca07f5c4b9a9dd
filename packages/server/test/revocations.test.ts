/** However long a backend stalls between two messages, a revocation waits for its mutator or stops it, and holds up nobody else. */
import { safeMutators } from "@levada/client";
import type pg from "pg";
import { expect, test } from "vitest";
import { schema as tracker } from "../../client/test/tracker.ts";
import { sql, type Isolation } from "../src/index.ts";
import { startWorldWithBackend } from "./world-backend.ts";

// The trigger fails if it is run before the commit, and then waits while the advisory lock 7 is taken.
const ddl = `CREATE TABLE board (id int PRIMARY KEY, closed bool NOT NULL DEFAULT false);
  CREATE TABLE ban (board int PRIMARY KEY); CREATE TABLE topic (id int PRIMARY KEY); INSERT INTO topic VALUES (1);
  CREATE TABLE post (id int PRIMARY KEY, board int, late bool, topic int REFERENCES topic INITIALLY DEFERRED);
  CREATE TABLE entry (id int PRIMARY KEY); CREATE TABLE line (entry int REFERENCES entry INITIALLY DEFERRED);
  CREATE TABLE log (id int) PARTITION BY RANGE (id);
  CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0 AS $$ BEGIN
    INSERT INTO line VALUES (NEW.id); INSERT INTO entry VALUES (NEW.id); PERFORM pg_advisory_xact_lock_shared(7); RETURN NULL; END $$;
  CREATE CONSTRAINT TRIGGER book AFTER INSERT ON post INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.late) EXECUTE FUNCTION book()`;

const open = { exists: { from: "board", on: { id: "board" }, where: ["closed", "=", false] } };
const may = { and: [open, { not: { exists: { from: "ban", on: { board: "board" } } } }] };
const rules = {
  board: { read: true, update: { before: true, columns: ["closed"] } },
  post: { read: true, insert: { after: may, columns: "all" } },
};

const mutators = safeMutators(tracker, {
  async post(tx: any, { closes, role, ...row }: { id: number; board: number; closes?: boolean; role?: string }) {
    await tx.insert("post", row);
    if (closes !== undefined) await tx.update("board", { id: row.board, closed: closes });
    if (role && tx.location === "server") await sql(tx.trusted, `SET LOCAL ROLE ${role}`);
  },
});

const revocations = [
  (board: number) => `INSERT INTO ban VALUES (${board})`,
  (board: number) => `UPDATE board SET closed = true WHERE id = ${board}`,
];

async function start(isolation: Isolation = "read committed") {
  const link = { beforeEach: async (_message: string): Promise<unknown> => undefined };
  let direct!: pg.Pool;
  const stalling = (pool: pg.Pool) => ({
    async connect() {
      const connection = await (direct = pool).connect();
      const query = (sent: any, values: any) =>
        link.beforeEach(sent.text ?? sent).then(() => connection.query(sent, values));
      return new Proxy(connection, { get: (_, name) => (name === "query" ? query : Reflect.get(connection, name)) });
    },
  });
  const tables = ["board", "ban", "post"];
  const world = await startWorldWithBackend(ddl, tables, mutators as never, { rules }, stalling, isolation);
  await world.rig.sql("INSERT INTO board SELECT generate_series(0, 100)");
  const client = world.connect();
  const post = async (id: number, more = {}) => {
    const { status, code } = await client.mutate.post({ id, board: id, ...more }).outcome;
    return code ?? status;
  };
  expect(await post(0, { closes: false })).toBe("saved");
  return { ...world, link, post, direct };
}

test.for<[Isolation, number]>([
  ["read committed", 1],
  ["read committed", 2],
  ["repeatable read", 3],
])("at %s, with a revocation before a random message: seed %i", async ([isolation, seed]) => {
  const below = (n: number) => (seed = (seed * 48271) % 2147483647) % n;
  const { link, post, direct } = await start(isolation);
  for (let id = 1; id <= 30; id++) {
    const [revoke, more] = [revocations[below(2)]!, { late: below(3) === 0, closes: [true, false][below(4)] }];
    let [left, revoked, turns] = [below(2) === 0 ? below(20) : Infinity, false, 0];
    link.beforeEach = async (message) => {
      // Postgres tells of an error just before it frees the locks, so this waits.
      const turn = "BEGIN; SET LOCAL lock_timeout = '10s'; SELECT levada.take_turn(true); COMMIT";
      await direct.query(turn).catch(() => turns++);
      if (left-- !== 0 && !(left === Infinity && /; COMMIT(;\s*CLOSE.*)?$/.test(message))) return;
      if (revoked || (await direct.query(`SELECT FROM post WHERE id = ${id}`)).rowCount) return;
      revoked = await direct
        .query(`BEGIN; SET LOCAL lock_timeout = 20; ${revoke(id)}; COMMIT`)
        .then(Boolean, () => false);
    };
    const outcome = await post(id, more);
    link.beforeEach = async () => {};
    expect([outcome, turns], `${revoke(id)} beside ${JSON.stringify(more)}`).toEqual([
      revoked ? "forbidden" : "saved",
      0,
    ]);
  }
});

test("a revocation stops a mutator whose deferred triggers can only run in its commit", async () => {
  const { post, direct } = await start();
  const gate = await direct.connect();
  for (const [place, revoke] of revocations.entries()) {
    await gate.query("SELECT pg_advisory_lock(7)");
    const outcome = post(place + 1, { late: true });
    const waiting = "SELECT FROM pg_locks WHERE NOT granted AND objid = 7";
    await expect.poll(async () => (await gate.query(waiting)).rowCount).toBe(1);
    await gate.query(revoke(place + 1));
    await gate.query("SELECT pg_advisory_unlock(7)");
    expect(await outcome).toBe("forbidden");
  }
  gate.release();
});

test("a deferred key waits for a locked row only as long as any other statement does", async () => {
  const { post, direct, errors } = await start();
  const job = await direct.connect();
  await job.query("BEGIN; SELECT FROM topic FOR UPDATE");
  const outcome = post(1, { topic: 1 });
  await expect.poll(() => errors.length).toBeGreaterThan(0);
  await job.query("COMMIT").finally(() => job.release());
  expect([errors[0], await outcome]).toMatchObject([{ code: "55P03" }, "saved"]);
});

test.for<Isolation>(["read committed", "repeatable read"])(
  "at %s, a broken deferred key is a constraint, also beside a partitioned table",
  async (isolation) => expect(await (await start(isolation)).post(1, { topic: 2 })).toBe("constraint"),
);

test("a role that the mutator takes later hides no ban from the last look, and is that of its deferred triggers", async () => {
  const { rig, link, post, direct } = await start();
  await rig.sql(`GRANT ALL ON ALL TABLES IN SCHEMA public TO pg_monitor; ALTER TABLE ban ENABLE ROW LEVEL SECURITY;
    CREATE TABLE seen (who text); GRANT ALL ON seen TO pg_monitor;
    CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO seen VALUES (current_user); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER see AFTER INSERT ON post INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION see()`);
  let id = 0;
  for (const late of [false, true])
    for (const bans of [false, true]) {
      // A late trigger's first runs fail, and only the last leaves its look to the commit.
      let runs = late ? 3 : 1;
      const ban = revocations[0]!(++id);
      link.beforeEach = async (message) => bans && /SET LOCAL ROLE/.test(message) && --runs === 0 && direct.query(ban);
      expect(await post(id, { late, role: "pg_monitor" })).toBe(bans ? "forbidden" : "saved");
    }
  expect(await rig.saved("TABLE seen")).toEqual(["pg_monitor", "pg_monitor"]);
});
