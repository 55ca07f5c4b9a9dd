/** Mutators that act as their user, in an app with tenants: revocations that come midway, secrets, and odd claims. */
import { safeMutators, withArgs } from "@levada/client";
import { expect, test } from "vitest";
import { z } from "zod";
import { count, max } from "../../client/src/aggregates.ts";
import { day } from "../../client/src/expressions.ts";
import { col } from "../../client/src/index.ts";
import { tokenFor } from "../../client/test/rig.ts";
import { answerOrRefusal } from "../../client/test/world.ts";
import { transaction, type Isolation } from "../src/index.ts";
import { startWorldWithBackend } from "./world-backend.ts";

const tables = `CREATE TABLE board (id int PRIMARY KEY, tenant text, open bool NOT NULL DEFAULT true, code text);
  CREATE TABLE ban (person int PRIMARY KEY);
  CREATE TABLE card (id int PRIMARY KEY, board int, title text, due timestamptz DEFAULT now());
  INSERT INTO board VALUES (1, 'a', true, 'k1'), (2, 'b', true, 'k2'), (3, 'it''s \\ $1 $&', true, 'k1'), (4, '7', true, NULL);
  INSERT INTO card SELECT id, id, code FROM board;`;

const ours = ["tenant", "=", { auth: "org.id" }];
const onBoard = (where: unknown) => ({ exists: { from: "board", on: { id: "board" }, where } });
const notBanned = { not: { exists: { from: "ban", where: ["person", "=", { auth: "sub" }] } } };
const rules = {
  board: { read: { or: [ours, ["tenant", "in", { auth: "guest_of" }]] }, secret: ["code"] },
  ban: { insert: { after: notBanned, columns: [] } },
  card: {
    read: { and: [onBoard(ours), notBanned] },
    write: { and: [onBoard({ and: [ours, ["open", "=", true]] }), notBanned] },
    insert: { columns: ["board", "title"] },
    update: { columns: ["title"] },
  },
};

async function start(bodies: Record<string, (tx: any, args: any) => unknown>, isolation?: Isolation) {
  const mutators = safeMutators({} as never, bodies);
  const names = ["board", "ban", "card"];
  const world = await startWorldWithBackend(tables, names, mutators, { rules }, undefined, isolation);
  const guesses = Object.fromEntries(Object.keys(mutators).map((name) => [name, () => {}]));
  const as = (user: number, claims: object = { org: { id: "a" } }) =>
    world.connect({ user, token: tokenFor(user, claims), mutators: guesses });
  return { ...world, as };
}

const verdict = ({ outcome }: any) => outcome.then((result: any) => result.code ?? result.status);

test.for(["read committed", "repeatable read", "serializable"] as const)(
  "at %s, a revocation that comes midway waits for the mutator or stops it",
  async (level) => {
    let midway = async () => {};
    const add = (tx: any, id: number) => tx.insert("card", { id, board: 1 });
    const { rig, as, errors } = await start(
      {
        plain: (tx, id) => add(tx, id).then(midway),
        inside: (tx, id) => transaction(tx, () => add(tx, id)).then(midway),
        before: async (tx, id) => (await add(tx, id), await transaction(tx, () => {}), midway()),
        late: async (tx, id) => (await midway(), add(tx, id)),
        ban: (tx, person) => tx.insert("ban", { person }),
      },
      level,
    );
    const client = as(1);
    let id = 100;
    for (const mutator of ["plain", "inside", "before", "late"]) {
      midway = async () => {};
      expect(await verdict(client.mutate[mutator](id++))).toBe("saved");
      for (const revocation of ["INSERT INTO ban VALUES (1)", "UPDATE board SET open = false WHERE id = 1"]) {
        let revoked: Promise<boolean> | undefined;
        const revoke = () => rig.sql(`SET LOCAL lock_timeout = 50; ${revocation}`).then(Boolean, waited);
        const waited = (error: Error) => (expect(error.message).toContain("lock timeout"), false);
        midway = async () => void (await (revoked ??= revoke()));
        const outcome = await verdict(client.mutate[mutator](id++));
        expect.soft(outcome, `${mutator}: ${revocation}`).toBe((await revoked) ? "forbidden" : "saved");
        await rig.sql("DELETE FROM ban; UPDATE board SET open = true");
      }
    }

    const banEachOther = (user: number) => verdict(as(user).mutate.ban(user ^ 1));
    for (const pair of [2, 4, 6, 8])
      expect((await Promise.all([pair, pair + 1].map(banEachOther))).toSorted()).toEqual(["forbidden", "saved"]);
    expect(await verdict(client.mutate.ban(1))).toBe(await verdict(as(10).insert("ban", { person: 10 })));
    expect(errors).toEqual([]);
  },
);

test("a read may show a secret column, but not go by it", async () => {
  const asked: any[] = [];
  const { q, as, errors } = await start({ read: (tx, at: number) => tx.read(asked[at]) });
  const with_ = (query: any, more: object) => ({ ast: { ...query.ast, ...more } });
  asked.push(
    q.board.where("code", "like", "k%"),
    q.board.orderBy("code"),
    max(q.board, "code" as never),
    count(q.board, { by: ["code"] } as never),
    with_(q.card, { related: { boards: { from: "board", on: { code: "title" } } } }),
    with_(q.board, { where: { exists: { from: "card", on: { title: "code" } } } }),
  );
  const client = as(1);
  for (const [at, query] of asked.entries()) {
    const answers = [await answerOrRefusal(client, query), await verdict(client.mutate.read(at))];
    expect.soft(answers, JSON.stringify(query.ast)).toEqual(["refused", "mutator"]);
  }
  expect(errors.map(String)).toEqual(asked.map(() => expect.stringContaining("board.code is secret")));
  const shown = client.mutate.read(asked.push(q.board.select("code")) - 1);
  expect(await shown.outcome).toEqual({ status: "saved", value: [{ id: 1, code: "k1" }] });
});

test("claims of any type grant a mutator what they grant its user's client", async () => {
  const { q, as, errors } = await start({
    read: async (tx) => [await tx.read(q.board), await tx.read(q.card)],
    retitle: (tx, id: number) => tx.update("card", { id, title: "new" }),
  });
  const ids = ["a", "it's \\ $1 $&", 7, "7", null, true, ["a"], { a: 1 }, "", "a\0", "\ud800", "' OR true --"];
  const lists = [["a", "b"], [], "b", [7, null, "b"], [["b"]], ["it's \\ $1 $&", '"', "NULL"]];
  const tokens = [{}, ...ids.map((id) => ({ org: { id } })), ...lists.map((guest_of) => ({ guest_of }))];
  for (const [user, claims] of tokens.entries()) {
    const [client, name] = [as(user + 1, claims), JSON.stringify(claims)];
    const value = [await client.fetch(q.board), await client.fetch(q.card)];
    expect.soft(await client.mutate.read().outcome, name).toEqual({ status: "saved", value });
    for (const id of [1, 3, 4])
      expect
        .soft(await verdict(client.mutate.retitle(id)), name)
        .toBe(await verdict(client.update("card", { id, title: "new" })));
  }
  expect(errors).toEqual([]);
});

test("a call without arguments gets its schema's default", async () => {
  const echo = (schema: z.ZodType) => withArgs(schema, (_tx, args) => [args]);
  const { connect } = await start({ four: echo(z.number().default(4)), nullish: echo(z.number().nullish()) });
  const { mutate } = connect();
  for (const [write, value] of [
    [mutate.four(), [4]],
    [mutate.nullish(null), [null]],
  ])
    expect([await write.guess, await write.outcome]).toEqual([value, { status: "saved", value }]);
});

test("a read fails alike, whether or not it would have met a hidden row", async () => {
  const { rig, q, as } = await start({
    byDay: (tx, { id, zone }) =>
      tx.read(
        q.card
          .compute("day", day(col("due"), zone))
          .where("id", "=", id)
          .where("day", "is", null),
      ),
  });
  await rig.sql("INSERT INTO card SELECT n, 1 FROM generate_series(1000, 3000) n; ANALYZE");
  const client = as(1);
  for (const zone of ["Europe/Oslo", "Europe/Atlantis"]) {
    const [hidden, missing] = await Promise.all([2, 9].map((id) => client.mutate.byDay({ id, zone }).outcome));
    expect(hidden).toEqual(missing);
    expect(hidden.status).toBe(zone === "Europe/Oslo" ? "saved" : "rejected");
  }
});
