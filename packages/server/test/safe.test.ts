/** Mutators that act as their user, against a real node. Each must come to what the user's own client would. */
import { safeMutators, withArgs } from "@levada/client";
import pg from "pg";
import * as v from "valibot";
import { expect, expectTypeOf, onTestFinished, test } from "vitest";
import { z } from "zod";
import { count, max, sum } from "../../client/src/aggregates.ts";
import { plus } from "../../client/src/expressions.ts";
import { claim, col } from "../../client/src/index.ts";
import { tokenFor } from "../../client/test/rig.ts";
import { schema as tracker } from "../../client/test/tracker.ts";
import { sql, transaction, type Isolation, type Pool } from "../src/index.ts";
import { startWorldWithBackend } from "./world-backend.ts";

const rows = `TRUNCATE member, ban, job, part, note RESTART IDENTITY;
  INSERT INTO member VALUES (1, 1), (1, 3), (2, 2); INSERT INTO ban VALUES (3);
  INSERT INTO job (team, owner, title, cost) VALUES (1, 1, 'ours', 10), (1, 3, 'a mate''s', 20), (2, 2, 'theirs', 30);
  INSERT INTO part (job, quantity) VALUES (1, 1), (2, 2), (3, 3);`;

const tables = `CREATE TABLE member (team int, person int, PRIMARY KEY (team, person));
  CREATE TABLE ban (person int PRIMARY KEY);
  CREATE TABLE job (id bigserial PRIMARY KEY, team int NOT NULL DEFAULT 1, owner int, title varchar(20) UNIQUE, cost int,
    invoiced bool NOT NULL DEFAULT false, doc jsonb, docs json[]);
  CREATE TABLE part (id serial PRIMARY KEY, job bigint REFERENCES job DEFERRABLE INITIALLY DEFERRED, quantity int CHECK (quantity > 0));
  CREATE TABLE note (id int PRIMARY KEY, author int, body text);
  CREATE TABLE outbox (said text);
  CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.body = 'skip' THEN RETURN NULL; ELSIF NEW.body = 'raise' THEN RAISE 'a secret'; END IF;
    IF NEW.body = 'forge' THEN NEW.author := 2; ELSE NEW.author := current_setting('request.jwt.claims')::jsonb->'sub'; END IF;
    RETURN NEW; END $$;
  CREATE TRIGGER sign BEFORE INSERT OR UPDATE ON note FOR EACH ROW EXECUTE FUNCTION sign();`;

const mine = (column: string) => [column, "=", { auth: "sub" }];
const inTeam = { exists: { from: "member", on: { team: "team" }, where: mine("person") } };
const notBanned = { not: { exists: { from: "ban", where: mine("person") } } };
const ofJob = { exists: { from: "job", on: { id: "job" }, where: inTeam } };
const rules = {
  person: { read: true },
  member: { read: inTeam, insert: { after: inTeam, columns: [] }, delete: inTeam },
  job: {
    read: inTeam,
    insert: { after: { and: [inTeam, notBanned] }, columns: ["team", "owner", "title"] },
    update: {
      before: { and: [inTeam, ["invoiced", "=", false]] },
      after: inTeam,
      columns: ["team", "title", "doc", "docs"],
    },
    delete: mine("owner"),
    families: [{ columns: ["cost"], read: mine("owner") }],
  },
  part: { read: ofJob, write: ofJob, insert: { columns: "all" }, update: { columns: "all" } },
  note: { read: mine("author"), write: mine("author"), insert: { columns: ["body"] }, update: { columns: ["body"] } },
};

type Op = [verb: string, table: string, row: object];
type Body = (tx: any, args: any) => unknown;

async function start(more: Record<string, Body> = {}, poolFor?: (pool: pg.Pool) => Pool, isolation?: Isolation) {
  const mutators = safeMutators({} as never, {
    async ops(tx: any, ops: Op[]) {
      for (const [verb, table, row] of ops) await tx[verb](table, row);
    },
    ...more,
  });
  const names = ["member", "ban", "job", "part", "note"];
  const world = await startWorldWithBackend(tables + rows, names, mutators, { rules }, poolFor, isolation);
  const guesses = Object.fromEntries(Object.keys(mutators).map((name) => [name, () => {}]));
  const as = (user: number) => world.connect({ user, token: tokenFor(user), mutators: guesses });
  const dump = () =>
    world.rig.saved(names.map((name) => `SELECT t::text FROM ${name} t`).join(" UNION ALL ") + " ORDER BY 1");
  return { ...world, as, dump };
}

const verdict = async ({ outcome }: any) => outcome.then((result: any) => result.code ?? result.status);

test("each operation has the outcome and the effect of a row write", async () => {
  const { rig, as, dump, errors } = await start();
  const big = 2 ** 41;
  const cases: [user: number, want: string, ...ops: Op[]][] = [
    [1, "saved", ["update", "job", { id: 2, title: "it's \\ $1 é" }]],
    [1, "not_found", ["update", "job", { id: 3, title: "hidden" }]],
    [1, "not_found", ["update", "job", { id: 9, title: "missing" }]],
    [1, "not_found", ["update", "job", { id: 3, title: "ours" }]],
    [1, "constraint", ["update", "job", { id: 2, title: "ours" }]],
    [1, "bad_write", ["update", "job", { id: 1, title: "x".repeat(21) }]],
    [1, "forbidden", ["update", "job", { id: 1, team: 2 }]],
    [1, "forbidden", ["update", "job", { id: 1, invoiced: true }]],
    [1, "saved", ["update", "job", { id: 1, invoiced: false, cost: 10, title: "whole" }]],
    [1, "forbidden", ["update", "job", { id: 2, cost: 20 }]],
    [1, "saved", ["update", "job", { id: 1, doc: { a: [null] }, docs: [{ a: 1 }, null] }]],
    [1, "saved", ["insert", "job", { title: "by default" }], ["insert", "job", { title: "another" }]],
    [2, "forbidden", ["insert", "job", { title: "ours" }]],
    [3, "forbidden", ["insert", "job", { team: 1, title: "banned" }]],
    [1, "forbidden", ["insert", "job", { team: 1, cost: 1 }]],
    [1, "forbidden", ["insert", "job", { id: 77, team: 1 }]],
    [1, "saved", ["insert", "job", { id: big, team: 1 }], ["insert", "part", { job: big, quantity: 1 }]],
    [1, "saved", ["upsert", "job", { id: 1, title: "old" }], ["upsert", "job", { id: big, team: 1, title: "new" }]],
    [1, "forbidden", ["upsert", "job", { id: 3, team: 1 }]],
    [1, "forbidden", ["upsert", "job", { id: 77, team: 1 }]],
    [1, "forbidden", ["delete", "job", { id: 2 }]],
    [1, "constraint", ["delete", "job", { id: 1 }], ["update", "part", { id: 2, quantity: 5 }]],
    [1, "saved", ["delete", "part", { id: 1 }], ["delete", "job", { id: 1 }]],
    [1, "constraint", ["update", "job", { id: 1, title: "undone" }], ["insert", "part", { job: 1, quantity: -5 }]],
    [1, "forbidden", ["insert", "part", { job: 3, quantity: -5 }]],
    [2, "forbidden", ["insert", "member", { team: 1, person: 2 }]],
    [1, "saved", ["insert", "member", { team: 1, person: 2 }], ["delete", "member", { team: 1, person: 1 }]],
    [1, "not_found", ["delete", "member", { team: 1, person: 1 }], ["update", "job", { id: 1, title: "left" }]],
    [1, "forbidden", ["insert", "ban", { person: 2 }]],
    [1, "saved", ["insert", "note", { id: 1, body: "signed" }], ["upsert", "note", { id: 1, body: "again" }]],
    [1, "forbidden", ["insert", "note", { id: 1, body: "forge" }]],
    [1, "forbidden", ["insert", "note", { id: 1, body: "skip" }]],
    [1, "constraint", ["insert", "note", { id: 1 }], ["update", "note", { id: 1, body: "skip" }]],
    [1, "constraint", ["insert", "note", { id: 1 }], ["update", "note", { id: 1, body: "raise" }]],
    [1, "constraint", ["insert", "note", { id: 1 }], ["insert", "note", { id: 1 }]],
  ];
  const clients = [0, 1, 2, 3].map(as);
  for (const [user, want, ...ops] of cases) {
    const results = [];
    for (const write of [
      () => clients[user].write((w: any) => ops.forEach(([verb, table, row]) => w[verb](table, row))),
      () => clients[user].mutate.ops(ops),
    ]) {
      await rig.sql(rows);
      const { status, code = status, message } = await write().outcome;
      // A mutator's first runs have drawn from the sequences.
      const state = (await dump()).map((row) => row.replace(/^\(\d{1,2},/, "(")).toSorted();
      results.push({ code, why: message?.replace(/^(op \d+|\w+ \w+): /, ""), state });
    }
    const name = JSON.stringify([user, ops]);
    expect.soft(results[0]!.code, name).toBe(want);
    expect.soft(results[1], name).toEqual(results[0]);
  }
  expect(errors).toEqual([]);
});

test("a read has the rows and columns of the user's own query", async () => {
  const asked: any[] = [];
  const { q, as } = await start({ read: (tx, at: number) => tx.read(asked[at]) });
  const parts = { parts: { from: "part", on: { job: "id" } } };
  const job = { job_: { from: "job", on: { id: "job" }, one: true } };
  const with_ = (query: any, more: object) => ({ ast: { ...query.ast, ...more } });
  asked.push(
    q.job,
    q.part,
    q.member,
    q.ban,
    q.job.select("cost").limit(2),
    q.job.where("cost", ">", 0),
    q.job.where("cost", "is", null),
    q.job.orderBy("cost", "desc").limit(1),
    q.job.where("owner", "<", col("cost")),
    q.job.where("owner", "!=", claim("sub")),
    count(q.job),
    sum(q.job, "cost" as never),
    max(q.job, "id", { by: ["cost"] }),
    with_(q.job, { related: parts }),
    with_(q.part, { related: job }),
    with_(q.part, { related: job, order: [["job_.cost", "desc"]] }),
    with_(q.part, {
      related: job,
      order: [
        ["job_.title", "asc"],
        ["job_.cost", "asc"],
      ],
    }),
    q.job.where("title", "like", "%s").where("team", "=", 1),
    q.job.compute("twice", plus(col("cost"), col("cost"))),
    with_(q.person.limit(3), { where: { exists: { from: "job", on: { owner: "id" } } } }),
    with_(q.person.limit(3), {
      where: { not: { exists: { from: "job", on: { owner: "id" }, where: ["cost", "=", 20] } } },
    }),
    with_(q.person.limit(3), {
      related: { jobs: { from: "job", via: { from: "member", on: { person: "id" } }, on: { team: "team" } } },
    }),
  );
  for (const client of [1, 2, 4].map(as))
    for (const [at, query] of asked.entries()) {
      const { status, value, message } = await client.mutate.read(at).outcome;
      expect
        .soft([status, message, value], JSON.stringify(query.ast))
        .toEqual(["saved", undefined, await client.fetch(query)]);
    }
});

test("tx.trusted is the way out, and a refusal cannot be caught", async () => {
  const { rig, q, as, errors } = await start({
    async invoice(tx, id: number) {
      const part = await tx.insert("part", { job: id, quantity: 7 }, "fee");
      await tx.trusted.update("job", { id, invoiced: true });
      await sql(
        tx.trusted,
        "INSERT INTO outbox VALUES (current_setting('search_path') || current_setting('lock_timeout'))",
      );
      return [part, (await tx.trusted.read(q.job)).length];
    },
    async caught(tx, _args) {
      await tx.trusted.update("job", { id: 1, title: "kept?" });
      await transaction(tx, () => tx.update("job", { id: 3, title: "x" })).catch(() => {});
    },
    unguarded: (tx) => sql(tx, "DELETE FROM part"),
  });
  const client = as(1);
  expect(await client.mutate.invoice(3).outcome).toMatchObject({ code: "forbidden", message: /^insert part: / });
  const { value } = await client.mutate.invoice(1).outcome;
  expect(await rig.saved("SELECT id || ' ' || said FROM part, outbox WHERE quantity = 7")).toEqual([
    `${value[0]} "$user", public2s`,
  ]);
  expect(value[1]).toBe(3);
  expect(await verdict(client.mutate.caught())).toBe("not_found");
  expect(await rig.saved("SELECT title FROM job WHERE id = 1")).toEqual(["ours"]);
  expect(errors).toEqual([]);
  client.mutate.unguarded();
  await expect.poll(() => String(errors[0])).toContain("give it tx.trusted");
});

test("the rules are those of now, and a revocation or a ban stops a write that is under way", async () => {
  let midway = async () => {};
  const { rig, as } = await start({
    forget: (tx) => sql(tx.trusted, "DEALLOCATE ALL"),
    async slow(tx, title: string) {
      await tx.insert("job", { team: 1, title }, "job");
      await midway();
    },
  });
  const client = as(1);
  const retitle = () => verdict(client.mutate.ops([["update", "job", { id: 1, title: "new" }]]));
  expect(await retitle()).toBe("saved");
  await rig.apply({}, { job: { ...rules.job, update: { before: inTeam, columns: ["team"] } } });
  expect(await verdict(client.mutate.ops([["update", "job", { id: 1, title: "newer" }]]))).toBe("forbidden");
  await rig.apply({}, {});
  expect(await retitle()).toBe("saved");
  await rig.sql("TRUNCATE levada.statement");
  expect(await verdict(client.mutate.forget())).toBe("saved");
  expect(await retitle()).toBe("saved");
  expect(await rig.sql("SELECT count(*) > 0 FROM levada.statement")).toEqual(["t"]);

  midway = async () => void (await rig.sql("INSERT INTO ban VALUES (1) ON CONFLICT DO NOTHING"));
  expect(await verdict(client.mutate.slow("banned"))).toBe("forbidden");
  await rig.sql("DELETE FROM ban");
  midway = () =>
    expect(rig.sql("SET lock_timeout = 50; DELETE FROM member WHERE person = 1")).rejects.toThrow("lock timeout");
  expect(await verdict(client.mutate.slow("in time"))).toBe("saved");
});

test("mutators that share a transaction are each judged for their own user", async () => {
  const { rig, as } = await start();
  await rig.sql("ALTER TABLE part DROP CONSTRAINT part_job_fkey");
  const [ours, theirs] = [as(1), as(2)];
  const add = (client: any, job: number) => verdict(client.mutate.ops([["insert", "part", { job, quantity: 9 }]]));
  const burst = (length: number, jobOf: (i: number) => number) =>
    Promise.all([ours, theirs].map((client) => Promise.all(Array.from({ length }, (_, i) => add(client, jobOf(i))))));
  const transactions = "SELECT count(*) > count(DISTINCT xmin::text) FROM part WHERE quantity = 9";
  await expect
    .poll(
      async () => (
        await Promise.all(Array.from({ length: 40 }, () => [add(ours, 1), add(theirs, 3)]).flat()),
        rig.saved(transactions)
      ),
    )
    .toEqual(["t"]);
  const jobOf = (i: number) => (i % 10 ? 1 : 3);
  const wanted = (own: number) => Array.from({ length: 30 }, (_, i) => (jobOf(i) === own ? "saved" : "forbidden"));
  expect(await burst(30, jobOf)).toEqual([wanted(1), wanted(3)]);
});

test("a mutator runs again if a row that it has read changes before it writes that", async () => {
  const meanwhile = ["UPDATE part SET quantity = 50 WHERE id = 1"];
  const { rig, q, as } = await start({
    async more(tx) {
      const part = await tx.read(q.part.where("id", "=", 1).one());
      await tx.update("part", { id: 2, quantity: 2 }); // so that the node knows every shape by the next line
      await tx.update("part", { id: 1, quantity: await change(part.quantity + 1) });
    },
  });
  const change = async (quantity: number) => (await Promise.all(meanwhile.splice(0).map(rig.sql)), quantity);
  expect(await verdict(as(1).mutate.more())).toBe("saved");
  expect(await rig.saved("SELECT quantity FROM part WHERE id = 1")).toEqual(["51"]);
});

test("an upsert after a read overwrites no row that has come since, and tells no hidden row from a missing one", async () => {
  const { rig, q, as } = await start({
    async first(tx, id: number) {
      if (!(await tx.read(q.part.where("id", "=", id).one()))) await tx.upsert("part", { id, job: 1, quantity: 1 });
    },
    claim: (tx, id: number) => tx.read(q.job).then(() => tx.upsert("job", { id, team: 2 })),
  });
  const client = as(1);
  const [hidden, missing] = await Promise.all([3, 9].map((id) => client.mutate.claim(id).outcome));
  expect(hidden).toMatchObject({ code: "forbidden" });
  expect(missing).toEqual(hidden);

  const id = 2 ** 30;
  await rig.apply({}, { part: { ...rules.part, insert: { columns: ["id", "job", "quantity"] } } });
  const other = new pg.Client(rig.upstream).on("error", () => {});
  await other.connect();
  await other.query(`BEGIN; INSERT INTO part VALUES (${id}, 1, 77)`);
  const write = verdict(client.mutate.first(id));
  await expect
    .poll(() => rig.sql("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'transactionid'"))
    .toEqual(["1"]);
  await other.query("COMMIT");
  await other.end();
  expect(await write).toBe("saved");
  expect(await rig.saved(`SELECT quantity FROM part WHERE id = ${id}`)).toEqual(["77"]);
});

test.for(["repeatable read", "serializable"] as const)(
  "at %s, the rules hold and outlast a migration",
  async (level) => {
    const { rig, as, errors } = await start({}, undefined, level);
    const client = as(1);
    const add = (job: number, quantity = 1) => verdict(client.mutate.ops([["insert", "part", { job, quantity }]]));
    expect([await add(1), await add(3), await add(1, 0)]).toEqual(["saved", "forbidden", "constraint"]);
    await rig.sql("ALTER TABLE part ALTER quantity TYPE bigint");
    expect([await add(1, 2 ** 31 - 1), await add(3)]).toEqual(["saved", "forbidden"]);
    expect(errors).toEqual([]);
  },
);

test("a backend's role needs no further grant of Levada's, and one that cannot see a ban saves nothing", async () => {
  let own: pg.Pool | undefined;
  const asRole = ({ options }: pg.Pool) =>
    (own ??= new pg.Pool({ ...options, options: "-c role=safe_backend" }).on("error", () => {}));
  onTestFinished(() => own?.end());
  const { rig, as, errors } = await start({}, asRole);
  await rig.sql(`CREATE ROLE safe_backend; GRANT USAGE ON SCHEMA levada TO safe_backend;
    GRANT EXECUTE ON FUNCTION levada.claim(text), levada.report(text, text) TO safe_backend;
    GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA public TO safe_backend;
    GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO safe_backend`);
  const insert = (user: number) => verdict(as(user).mutate.ops([["insert", "job", { team: 1 }]]));
  expect(await insert(1)).toBe("saved");
  expect(await verdict(as(1).mutate.ops([["insert", "note", { id: 1, body: "forge" }]]))).toBe("forbidden");
  await rig.sql("ALTER TABLE ban ENABLE ROW LEVEL SECURITY");
  const banned = insert(3);
  await expect.poll(() => String(errors[0])).toContain("BYPASSRLS");
  await rig.sql("ALTER ROLE safe_backend BYPASSRLS");
  expect(await banned).toBe("forbidden");
});

test.for([
  ["zod", z.object({ job: z.number(), quantity: z.coerce.number().int().positive() })],
  ["valibot", v.object({ job: v.number(), quantity: v.pipe(v.unknown(), v.transform(Number), v.minValue(1)) })],
] as const)("%s checks arguments on the device and on the backend", async ([, args]) => {
  const { rig, as, connect } = await start({ add: withArgs(args, (tx: any, part) => tx.insert("part", part, "part")) });
  const [client, forger] = [connect(), as(1)];
  client.setOffline(true);
  const refusal = {
    status: "rejected",
    code: "mutator",
    message: expect.stringMatching(/^invalid arguments: quantity: /),
  };
  for (const caller of [client, forger])
    expect(await caller.mutate.add({ job: 1, quantity: -5 }).outcome).toEqual(refusal);
  const write = client.mutate.add({ job: 1, quantity: "12", id: 2 ** 30 });
  expect(client.isPending("part", { id: await write.guess })).toBe(true);
  client.setOffline(false);
  const { value } = await write.outcome;
  expect(await rig.saved("SELECT id FROM part WHERE quantity = 12")).toEqual([String(value)]);
});

test("the types of tx and of the arguments are inferred", () => {
  const mutators = safeMutators(tracker, {
    rename: withArgs(z.object({ id: z.bigint(), title: z.string().default("") }), async (tx, args) => {
      expectTypeOf(args).toEqualTypeOf<{ id: bigint; title: string }>();
      // @ts-expect-error there is no such table
      await tx.update("isue", args);
      // @ts-expect-error it takes tx.trusted
      await sql(tx, "SELECT");
      await sql(tx.trusted, "SELECT");
      return args.title;
    }),
    remove: (tx, id: bigint) => tx.delete("issue", { id }),
  });
  expectTypeOf(mutators.rename).parameter(1).toEqualTypeOf<{ id: bigint; title?: string | undefined }>();
  expectTypeOf(mutators.rename).returns.resolves.toEqualTypeOf<string>();
  expect(Object.keys(mutators)).toEqual(["rename", "remove"]);
});

test("a mutator that gives a condition fails, and does not run without it", async () => {
  const { as } = await start({ rename: (tx) => tx.update("job", { id: 1, title: "new" }, { ifUnchanged: ["title"] }) });
  expect(await as(1).mutate.rename().outcome).toMatchObject({ status: "rejected", code: "mutator" });
});
