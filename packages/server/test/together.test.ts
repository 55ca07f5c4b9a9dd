import pg from "pg";
import { expect, onTestFinished, test } from "vitest";
import { tokenFor } from "../../client/test/rig.ts";
import { sql, transaction } from "../src/index.ts";
import { startWorldWithBackend } from "./world-backend.ts";

const ddl = `CREATE TABLE entry (id serial PRIMARY KEY, who int, n int CHECK (n <> 140));
  CREATE TABLE watched (id serial PRIMARY KEY, n int);
  CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
  CREATE TRIGGER pass BEFORE INSERT ON watched FOR EACH ROW EXECUTE FUNCTION pass()`;

const upTo = (length: number) => Array.from({ length }, (_, n) => n);

test("plain mutators share transactions, and each keeps its place, its outcome and its value", async () => {
  const { rig, connect } = await startWorldWithBackend(ddl, ["entry", "watched"], {
    async add(tx: any, row: any) {
      const id = await tx.insert("entry", row);
      if (row.n === 120) throw new Error("not that one");
      return id;
    },
  });
  const clients = [connect(), connect(), connect()];
  const writes = clients.flatMap((client, who) => upTo(150).map((n) => client.mutate.add({ who, n })));
  const outcomes = await Promise.all(writes.map((write) => write.outcome));

  const saved = outcomes.flatMap((outcome: any, i) =>
    outcome.status === "saved" ? `${i % 150} ${outcome.value}` : [],
  );
  expect(await rig.saved("SELECT n || ' ' || id FROM entry ORDER BY who, id")).toEqual(saved);
  const rejected = outcomes.flatMap((outcome, i) => (outcome.status === "rejected" ? i % 150 : []));
  expect(rejected).toEqual([120, 140, 120, 140, 120, 140]);
  expect(Number(await rig.saved("SELECT count(DISTINCT xmin::text) FROM entry"))).toBeLessThan(saved.length);
});

test("a mutator that could notice other writes, or hold them up, is saved whole in a transaction of its own", async () => {
  const waiting: (() => void)[] = [];
  const service = setInterval(() => waiting.splice(0).forEach((answer) => answer()), 20);
  const ask = () => new Promise<void>((answer) => waiting.push(answer));
  /** Each is plain until its 60th write. */
  const straying = (who: number, stray: (tx: any) => unknown) => async (tx: any, n: number) => {
    await tx.insert("entry", { who, n });
    if (n === 60) await stray(tx);
  };
  const late = async (tx: any) => (await ask(), tx.insert("entry", { n: 60 }));
  const mutators = {
    raw: straying(1, (tx) => sql(tx, "INSERT INTO entry (n) VALUES (60)")),
    waits: straying(2, late),
    nests: straying(3, (tx) => transaction(tx, () => {}).then(() => tx.insert("entry", { n: 60 }))),
    triggers: async (tx: any, n: number) => void (await tx.insert("watched", { n })),
  };
  const { rig, connect } = await startWorldWithBackend(ddl, ["entry", "watched"], mutators);
  for (const name of Object.keys(mutators)) {
    const client: any = connect({ mutators: { [name]() {} } });
    const outcomes = await Promise.all(upTo(70).map((n) => client.mutate[name](n).outcome));
    expect(new Set(outcomes.map(({ status }) => status)), name).toEqual(new Set(["saved"]));
  }
  clearInterval(service);
  const strayed = "SELECT array_agg(n)::text FROM entry GROUP BY xmin::text HAVING bool_or(n = 60)";
  expect(await rig.saved(strayed)).toEqual(["{60,60}", "{60,60}", "{60,60}"]);
  expect(await rig.saved("SELECT count(*) FROM entry")).toEqual(["213"]);
  expect(await rig.saved("SELECT count(DISTINCT xmin::text) FROM watched")).toEqual(["70"]);
});

test("each mutator of a shared transaction has its own claims in Postgres, and loses no other's count", async () => {
  const secured = `${ddl}; CREATE TABLE tally (id int PRIMARY KEY, n int); INSERT INTO tally VALUES (1, 0);
    CREATE TABLE own (id int PRIMARY KEY); INSERT INTO own VALUES (1), (2), (3); ALTER TABLE own ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own ON own USING (id = (current_setting('request.jwt.claims')::json->>'sub')::int);
    CREATE ROLE app; GRANT ALL ON entry, entry_id_seq, tally, own TO app`;
  let open: Promise<unknown> = Promise.resolve();
  function asApp({ options }: pg.Pool) {
    const pool = new pg.Pool({ ...options, options: "-c role=app" }).on("error", () => {});
    onTestFinished(() => pool.end());
    const connect = pool.connect.bind(pool) as (...args: unknown[]) => unknown;
    return Object.assign(pool, { connect: (...args: unknown[]) => open.then(() => connect(...args)) });
  }
  async function add(tx: any) {
    const [own] = await tx.read({ ast: { from: "own" } });
    await tx.insert("entry", { who: tx.claims.sub, n: own.id });
  }
  async function count(tx: any) {
    const [{ n }] = await tx.read({ ast: { from: "tally" } });
    await tx.update("tally", { id: 1, n: n + 1 });
  }
  const { rig, connect } = await startWorldWithBackend(secured, ["entry", "tally", "own"], { add, count }, {}, asApp);
  await rig.sql("GRANT USAGE ON SCHEMA levada TO app; GRANT EXECUTE ON FUNCTION levada.claim, levada.report TO app");
  // Writes of different clients share only while all the places for groups are taken.
  const clients = upTo(36).map((n) =>
    connect({ user: 1 + (n % 3), token: tokenFor(1 + (n % 3)), mutators: { add() {}, count() {} } }),
  );
  const all = (name: string) => Promise.all(clients.map((client) => client.mutate[name]().outcome));
  const mixed = "SELECT 1 FROM entry GROUP BY xmin::text HAVING count(DISTINCT who) > 1";
  do {
    // A lone write shows that the mutator is plain, and lets groups grow again after slow ones.
    for (const client of clients) await client.mutate.add().outcome;
    // The first groups then keep their places while the others' writes arrive.
    open = new Promise((resolve) => setTimeout(resolve, 1000));
    await Promise.all(upTo(3).map(() => all("add")));
  } while ((await rig.saved(mixed)).length === 0);
  expect(await rig.saved("SELECT id FROM entry WHERE who <> n")).toEqual([]);
  await Promise.all(upTo(5).map(() => all("count")));
  expect(await rig.saved("SELECT n FROM tally")).toEqual(["180"]);
});

test("work that a sharing mutator leaves running reaches no other write, and does not end the backend", async () => {
  const resumers: (() => void)[] = [];
  const { rig, connect } = await startWorldWithBackend(ddl, ["entry", "watched"], {
    async add(tx: any, n: number) {
      await tx.insert("entry", { n });
      const resumed = new Promise<void>((resolve) => resumers.push(resolve));
      void resumed.then(() => tx.insert("entry", { n: -1 }));
      resumers.at(-2)?.();
    },
  });
  const client: any = connect({ mutators: { add() {} } });
  await Promise.all(upTo(70).map((n) => client.mutate.add(n).outcome));
  expect(await rig.saved("SELECT n FROM entry ORDER BY id")).toEqual(upTo(70).map(String));
  expect(Number(await rig.saved("SELECT count(DISTINCT xmin::text) FROM entry"))).toBeLessThan(70);
});

test("a slow mutator gives up a shared transaction at its next operation", async () => {
  const slow = `${ddl}; CREATE FUNCTION slow(n int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS
      'BEGIN PERFORM pg_sleep(0.1) WHERE n = 60; RETURN true; END'; ALTER TABLE entry ADD CHECK (slow(n))`;
  const { rig, connect } = await startWorldWithBackend(slow, ["entry"], {
    async add(tx: any, n: number) {
      for (const who of upTo(n === 60 ? 5 : 1)) await tx.insert("entry", { who, n });
    },
  });
  const client: any = connect({ mutators: { add() {} } });
  await Promise.all(upTo(70).map((n) => client.mutate.add(n).outcome));
  const withSlow = "SELECT array_agg(n)::text FROM entry GROUP BY xmin::text HAVING bool_or(n = 60)";
  expect(await rig.saved(withSlow)).toEqual(["{60,60,60,60,60}"]);
  expect(await rig.saved("SELECT count(*) FROM entry")).toEqual(["74"]);
});
