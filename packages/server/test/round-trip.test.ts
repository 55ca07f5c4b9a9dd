/** Saving back what was read changes nothing in Postgres, from a client or from a mutator on the backend. */
import { once } from "node:events";
import { createServer } from "node:http";
import pg from "pg";
import { expect, onTestFinished, test } from "vitest";
import { reactive } from "vue";
import { secret } from "../../client/test/rig.ts";
import { answerOrRefusal, startWorld } from "../../client/test/world.ts";
import { freePort } from "../../testing/dev.ts";
import { createMutatorHandler, toNodeHandler } from "../src/index.ts";
import { select } from "../src/select.ts";

const numbers = `"id": 1234567890123456789, "rate": 0.12345678901234567891, "price": 19.90, "huge": 1e400, "one": 1.0`;
const sql = String.raw`
  CREATE DOMAIN notes AS jsonb;
  CREATE TABLE doc (id int PRIMARY KEY, title text NOT NULL DEFAULT 'old', meta jsonb, needed jsonb NOT NULL DEFAULT 'null',
    raw json, ratio float8, ratios float8[], bounded int[], grid jsonb[], raws json[], padded bpchar, notes notes,
    paddings bpchar[]);
  INSERT INTO doc (id, meta, raw, notes) VALUES
    (1, '{${numbers}, "lines": [{"at": 1.50}, {"at": 2.50}]}', '{"b": -0, "2": 1E2, ${numbers}}', '[1.0]'),
    (2, 'null', ' null', 'null'),
    (3, NULL, NULL, NULL),
    (4, '12345678901234567890', '{"a":1,  "a":"\u0000\u00e9"}', '"x"'),
    (5, '{"$json": "1"}', '{"$number":"12345678901234567890"}', '{"__proto__": 1.0, "toJSON": 1}');
  UPDATE doc SET ratio = '-0', ratios = '{-0,NaN}', bounded = '[0:1]={1,2}', padded = 'a  ', paddings = '{"b "}',
    grid = '{{1.0,"null"},{NULL,12345678901234567890}}', raws = ARRAY['{"b": 1,  "1": 2}'::json, 'null'] WHERE id = 1;`;

/** A column, what it holds, how an app changes that, and what it must hold then. A change with no result must be refused. */
const arrayChanges: Record<string, [string, string, (list: any[]) => unknown[], string?]> = {
  append: ["grid", '{"null",NULL,19.90}', (list) => [...list, 3, null], '{"null",NULL,19.90,3,NULL}'],
  prepend: ["grid", '{"null",NULL,19.90}', (list) => [3, ...list], '{3,"null",NULL,19.90}'],
  remove: ["grid", '{1,"null",NULL,19.90}', (list) => list.slice(1), '{"null",NULL,19.90}'],
  replace: ["grid", '{"null",NULL,19.90}', (list) => [list[0], 2, list[2]], '{"null",2,19.90}'],
  reverse: ["grid", '{"null",2,19.90}', (list) => list.toReversed(), '{19.90,2,"null"}'],
  unclear: ["grid", '{"null",NULL}', (list) => list.slice(1)],
  moved: ["grid", '{"null",NULL,1}', (list) => [...list.slice(1), 2]],
  nulled: ["grid", '{1,"null"}', (list) => [null, list[1]], '{NULL,"null"}'],
  inserted: ["grid", '{"null",1}', (list) => [null, ...list]],
  cell: ["grid", '{{"null",1.0},{NULL,2}}', (rows) => [rows[0], [null, 3]], '{{"null",1.0},{NULL,3}}'],
  line: ["grid", '{{"null",1.0}}', (rows) => [...rows, [3, 4]], '{{"null",1.0},{3,4}}'],
  lists: ["grid", '{"[1, 2]"}', (list) => [...list, [3, 4]], '{"[1, 2]","[3, 4]"}'],
  keys: ["raws", String.raw`{"{\"a\":1,\"b\":2}"}`, () => [{ b: 2, a: 1 }], String.raw`{"{\"b\":2,\"a\":1}"}`],
  spaces: ["raws", '{"[1,  2]"," null"}', (list) => [0, ...list], '{0,"[1,  2]"," null"}'],
  unchanged: ["grid", '[0:1]={"[1, 2]",3}', (list) => [...list], '[0:1]={"[1, 2]",3}'],
  empty: ["grid", '[0:0]={"null"}', () => [], "{}"],
};

async function start() {
  const port = await freePort();
  const world = await startWorld(sql, ["doc"], { mutators: { url: `http://127.0.0.1:${port}`, secret } });
  const { rig, schema, q } = world;
  const doc = (id: number) => q.doc.where("id", "=", id).one();
  const mutators = {
    save: (tx: any, { verb, row }: any) => tx[verb]("doc", row),
    retitle: async (tx: any, { verb, id }: any) => tx[verb]("doc", { ...(await tx.read(doc(id))), title: "new" }),
    copy: async (tx: any, { id }: any) => tx.insert("doc", { ...(await tx.read(doc(id))), id: id + 10 }),
    async changeArray(tx: any, { name }: any) {
      const [column, , change] = arrayChanges[name]!;
      await tx.update("doc", { id: 3, [column]: change((await tx.read(doc(3)))[column]) });
    },
    edit: async (tx: any) => tx.update("doc", edited(await tx.read(doc(1)))),
  };
  const pool = new pg.Pool({ connectionString: rig.upstream }).on("error", () => {});
  const server = createServer(
    toNodeHandler(createMutatorHandler({ schema, mutators, pool, secret, isolation: "read committed" })),
  );
  await once(server.listen(port, "127.0.0.1"), "listening");
  onTestFinished(() => (server.close().closeAllConnections(), pool.end()));
  const all = "meta, needed, raw, ratio, ratios, bounded, grid, raws, format('%s|', padded), notes, paddings";
  const stored = (columns = all) => rig.saved(`SELECT ROW(${columns})::text FROM doc ORDER BY id`);
  return { ...world, client: world.connect({ mutators }), doc, stored, all };
}

const saved = async (write: any) => expect(await write.outcome).toMatchObject({ status: "saved" });

const edited = ({ id, meta, raw }: any) => ({
  id,
  meta: { ...meta, lines: meta.lines.slice(1), theme: "light" },
  raw: { ...raw, theme: "light" },
});

test("a row that is saved back keeps every value", async () => {
  const { q, client, stored, all } = await start();
  const before = await stored();
  const rows = await client.fetch(q.doc);
  for (const verb of ["update", "upsert"]) {
    for (const row of rows) await saved(client[verb]("doc", { ...structuredClone(row), title: verb }));
    expect(await stored(), verb).toEqual(before);
    for (const { id } of rows) await saved(client.mutate.retitle({ verb, id }));
    expect(await stored(), `tx.${verb}`).toEqual(before);
  }
  // Arguments are JSON, which has no -0 or NaN. Nor may they have a number that Postgres would expand.
  expect(() => client.mutate.save({ verb: "update", rows })).toThrow("NaN is not JSON");
  const columns = all.replace("ratio, ", "");
  const others = await stored(columns);
  for (const verb of ["update", "upsert"])
    for (const row of rows)
      await saved(
        client.mutate.save({ verb, row: row.id === 1 ? { ...row, raw: undefined, ratios: undefined } : row }),
      );
  expect(await stored(columns)).toEqual(others);
});

test.for(["client", "backend"])("changing one field on the %s keeps the others", async (where) => {
  const { rig, client, doc } = await start();
  const expected = await rig.sql(`SELECT (meta #- '{lines,0}' || '{"theme": "light"}')::text FROM doc WHERE id = 1`);
  await saved(where === "client" ? client.update("doc", edited(await client.fetch(doc(1)))) : client.mutate.edit());
  expect(await rig.saved("SELECT meta::text FROM doc WHERE id = 1")).toEqual(expected);
  expect(await rig.saved("SELECT raw::text FROM doc WHERE id = 1")).toEqual([
    `{"b":-0,"2":1E2,${numbers.replaceAll(" ", "")},"theme":"light"}`,
  ]);
});

test("so does changing one field in a mutator's arguments", async () => {
  const { rig, client, doc } = await start();
  const expected = await rig.sql(`SELECT (meta || '{"theme": "light"}')::text FROM doc WHERE id = 1`);
  const { meta } = await client.fetch(doc(1));
  await saved(client.mutate.save({ verb: "update", row: { id: 1, meta: { ...meta, theme: "light" } } }));
  expect(await rig.saved("SELECT meta::text FROM doc WHERE id = 1")).toEqual(expected);
});

test("long numbers are read and written with all their digits, and changes are still made", async () => {
  const { rig, client, doc } = await start();
  const live = client.watch(doc(1));
  live.subscribe(() => {});
  const { meta } = await client.fetch(doc(1));
  expect(meta).toMatchObject({ id: { $number: "1234567890123456789" }, price: 19.9, one: 1 });
  expect([BigInt(meta.id), `${meta.rate}`]).toEqual([1234567890123456789n, "0.12345678901234567891"]);

  const change = { meta: [meta.id, 2n ** 70n], raw: null, bounded: [1, 3], grid: [meta.id], raws: [], padded: "b" };
  const write = client.update("doc", { id: 1, ...change });
  expect(live.current.data.meta).toEqual([meta.id, { $number: String(2n ** 70n) }]);
  await saved(write);
  await saved(client.mutate.save({ verb: "update", row: { id: 4, ...change } }));
  const text = "concat_ws(' ', meta, raw IS NULL, bounded, grid, raws, padded)";
  expect(await rig.saved(`SELECT DISTINCT ${text} FROM doc WHERE id IN (1, 4)`)).toEqual([
    `[1234567890123456789, ${2n ** 70n}] t {1,3} {1234567890123456789} {} b`,
  ]);
  expect(() => client.update("doc", { id: 1, meta: [{ $number: "1e131071" }] })).toThrow("without an exponent");
});

test("a row that has left the device is still saved back as it was", async () => {
  const { rig, q, client } = await start();
  const live = client.watch(q.doc.where("title", "=", "old"));
  live.subscribe(() => {});
  const rows = await client.fetch(q.doc.where("title", "=", "old"));
  const stored = () => rig.saved("SELECT ROW(meta, raw)::text FROM doc ORDER BY id");
  const before = await stored();
  await rig.sql("UPDATE doc SET title = 'gone'");
  await expect.poll(() => live.current.data).toEqual([]);
  for (const row of rows) await saved(client.update("doc", { ...structuredClone(row), title: "new" }));
  expect(await stored()).toEqual(before);
});

test("a device that has never held a row keeps its nulls and its jsonb, as when the server has rendered it", async () => {
  const { q, client, connect, stored } = await start();
  const columns = "meta, needed, notes, raw IS NULL";
  const before = await stored(columns);
  const rows = JSON.parse(JSON.stringify(await client.fetch(q.doc.select("meta", "needed", "notes", "raw"))));
  const other = connect();
  for (const verb of ["update", "upsert"]) {
    for (const row of rows) await saved(other[verb]("doc", row.id === 1 ? { ...row, raw: undefined } : row));
    expect(await stored(columns), verb).toEqual(before);
  }
  await saved(other.update("doc", { id: 1, meta: null, needed: 1, notes: [2] }));
  expect((await stored(columns))[0]).toBe("(,1,[2],f)");
});

test("an object that only looks like a long number stays an object, wherever it is copied", async () => {
  const { rig, client, doc } = await start();
  const long = "12345678901234567890";
  const text = `[${long}, {"$number": "${long}"}, {"$$number": "${long}"}, {"a": 1, "$number": "${long}"}, {"$number": "1"}]`;
  await rig.sql(`UPDATE doc SET meta = '${text}' WHERE id = 3`);
  await rig.caughtUp();
  const meta = structuredClone((await client.fetch(doc(3))).meta);
  await saved(client.insert("doc", { id: 6, meta }));
  await saved(client.mutate.save({ verb: "insert", row: { id: 7, meta } }));
  await saved(client.update("doc", { id: 3, meta: [0, ...meta] }));
  expect(await rig.saved("SELECT meta::text FROM doc WHERE id IN (3, 6, 7) ORDER BY id")).toEqual([
    `[0, ${text.slice(1)}`,
    text,
    text,
  ]);
});

test("whatever JSON another user has stored can be replaced", async () => {
  const { rig, q, client } = await start();
  await rig.sql(String.raw`UPDATE doc SET raw = (repeat('[', 9000) || repeat(']', 9000))::json WHERE id IN (1, 2);
    UPDATE doc SET raw = '{"\u0024number": "1e99999"}' WHERE id IN (3, 4)`);
  await rig.caughtUp();
  await client.fetch(q.doc);
  for (const id of [1, 3]) await saved(client.update("doc", { id, raw: 1 }));
  for (const id of [2, 4]) await saved(client.mutate.save({ verb: "update", row: { id, raw: 1 } }));
  expect(await rig.saved("SELECT DISTINCT raw::text FROM doc WHERE id < 5")).toEqual(["1"]);
});

test("a failed write shows its JSON as the app may write it again", async () => {
  const { rig, client, doc } = await start();
  const failed = new Promise<any>((resolve) => client.onFailedWrite(resolve));
  const { meta } = await client.fetch(doc(1));
  client.update("doc", { id: 9, meta });
  await saved(client.insert("doc", (await failed).ops[0].row));
  expect(await rig.saved("SELECT count(DISTINCT meta::text) FROM doc WHERE id IN (1, 9)")).toEqual(["1"]);
});

test("an operand that merely has a field called auth is not taken for a claim", async () => {
  const { schema, q, client } = await start();
  for (const operand of [{ auth: "sub", via: "password" }, { auth: true }]) {
    const query = q.doc.where(["meta", "one"], "=", operand);
    expect(await answerOrRefusal(client, query)).toBe("refused");
    expect(await answerOrRefusal(client, query.local())).toEqual([]);
    expect(() => select(schema, query.ast, { sub: 1 })).toThrow("needs a string");
  }
});

test("a bpchar without a length is saved with the trailing spaces that it is given", async () => {
  const { client, stored } = await start();
  const row = (id: number) => ({ id, padded: "a ", paddings: ["b  "] });
  await saved(client.update("doc", row(2)));
  await saved(client.mutate.save({ verb: "update", row: row(1) }));
  const [first, second] = await stored("concat(padded, paddings)");
  expect(JSON.stringify(first)).toMatch(/a \{\W+b  \W+\}/);
  expect(second).toEqual(first);
});

test.for(["client", "proxy", "backend"])("a copy by way of the %s has the values of its row", async (where) => {
  const { rig, q, client, stored } = await start();
  await rig.sql(`UPDATE doc SET meta = '19.90', raw = '"\\u00e9" ', bounded = '[-3:-3][2:3]={{1,2}}',
    grid = '[0:1]={"null",NULL}' WHERE id = 3;
    UPDATE doc SET grid = '{{1.0},{2}}' WHERE id = 4`);
  await rig.caughtUp();
  for (const row of await client.fetch(q.doc)) {
    const copy = (row: any) => client.insert("doc", { ...row, id: row.id + 10, title: "copy" });
    await saved(
      where === "backend" ? client.mutate.copy({ id: row.id }) : copy(where === "proxy" ? reactive(row) : row),
    );
  }
  const rows = await stored();
  expect(rows.slice(5)).toEqual(rows.slice(0, 5));
});

test.for(["client", "backend", "arguments"])("a change of an array of JSON by way of the %s is exact", async (way) => {
  const { rig, client, doc } = await start();
  client.watch(doc(3)).subscribe(() => {});
  for (const [name, [column, before, change, after]] of Object.entries(arrayChanges)) {
    await rig.sql(`UPDATE doc SET ${column} = '${before}' WHERE id = 3`);
    await rig.caughtUp();
    await client.catchUp();
    const row = { id: 3, [column]: change((await client.fetch(doc(3)))[column]) };
    const write = async () => {
      if (way === "client") return client.update("doc", row).outcome;
      return (way === "backend" ? client.mutate.changeArray({ name }) : client.mutate.save({ verb: "update", row }))
        .outcome;
    };
    const { status } = await write().catch(() => ({ status: "rejected" }));
    expect([status, await rig.saved(`SELECT ${column}::text FROM doc WHERE id = 3`)], name).toEqual([
      after ? "saved" : "rejected",
      [after ?? before],
    ]);
  }
});

test("a device that does not know an array of JSON cannot turn its JSON nulls into SQL's", async () => {
  const { rig, client } = await start();
  await rig.sql(`UPDATE doc SET grid = '{"null",1.0}' WHERE id = 3`);
  await saved(client.update("doc", { id: 3, grid: [null, 1] }));
  expect(await client.update("doc", { id: 3, grid: [null, 1, 2] }).outcome).toMatchObject({ status: "rejected" });
  expect(await rig.saved("SELECT grid::text FROM doc WHERE id = 3")).toEqual(['{"null",1.0}']);
  await saved(client.update("doc", { id: 3, grid: [2] }));
  await saved(client.update("doc", { id: 3, grid: [2, null] }));
});

test("an object that only looks like the literal of an array stays an object", async () => {
  const { rig, client } = await start();
  const meta = { $array: [1], lower: [0] };
  await saved(client.insert("doc", { id: 6, meta, grid: [meta] }));
  await saved(client.mutate.save({ verb: "insert", row: { id: 7, meta, grid: [meta] } }));
  expect(await rig.saved("SELECT DISTINCT concat(meta, grid[1]) FROM doc WHERE id > 5")).toEqual([
    '{"lower": [0], "$array": [1]}'.repeat(2),
  ]);
  expect(await client.mutate.save({ verb: "update", row: { id: 6, bounded: meta } }).outcome).toMatchObject({
    status: "rejected",
  });
});
