/** A web server renders public pages for more visitors than one address may join a node. */
import { uneval } from "devalue";
import { afterAll, beforeAll, expect, test } from "vitest";
import { WebSocket } from "ws";
import { querySource } from "../../client/src/binding.ts";
import { startRig, tokenFor, type Rig } from "../../client/test/rig.ts";
import { q, schema } from "../../client/test/tracker.ts";
import { startWorld } from "../../client/test/world.ts";
import { prefetch } from "../src/index.ts";

let rig: Rig;
beforeAll(async () => {
  rig = await startRig({ sql: "", config: { rules: { person: { read: true, public: true } } } });
});
afterAll(() => rig.stop());

test("400 signed-out pages get their rows over a few sockets, which then close", async () => {
  const sockets: WebSocket[] = [];
  class Counted extends WebSocket {
    constructor(url: string, protocols?: string[]) {
      super(url, protocols);
      sockets.push(this);
    }
  }
  const options = { url: rig.addresses, schema, user: null, WebSocket: Counted, headers: new Headers() };
  const page = (_: unknown, i: number) =>
    prefetch({ ...options, queries: [q.person.limit(1 + (i % 5))], timeoutMs: 30_000 });
  const pages = await Promise.all(Array.from({ length: 400 }, page));
  expect(pages.filter(({ answers }) => Object.keys(answers).length !== 1)).toEqual([]);
  expect(sockets.length).toBeLessThan(20);
  await expect.poll(() => sockets.filter((socket) => socket.readyState !== WebSocket.CLOSED)).toEqual([]);
});

test("signed-out pages get their rows, also if they have more queries in all than one client may", async () => {
  const options = { url: rig.addresses, schema: { ...schema }, user: null, WebSocket, headers: new Headers() };
  const page = (_: unknown, page: number) => {
    const queries = Array.from({ length: 30 }, (_, i) => q.person.where("id", "=", 30 * page + i));
    return prefetch({ ...options, queries, timeoutMs: 30_000 });
  };
  const pages = await Promise.all(Array.from({ length: 50 }, page));
  expect(pages.flatMap(({ answers }) => Object.keys(answers))).toHaveLength(1500);
});

test("a page's answers are of one version, also if an earlier page has opened some of its queries", async () => {
  const [byId, byRange] = [q.person.where("id", "=", 1), q.person.where("id", "<", 2)];
  let rename: (() => Promise<unknown>) | undefined;
  /** The row changes just before the node hears of the second query. */
  class Late extends WebSocket {
    override send(frame: string) {
      if (!rename || !frame.includes('"<"')) return super.send(frame);
      void rename().then(() => super.send(frame));
    }
  }
  const options = { url: rig.addresses, schema: { ...schema }, user: null, WebSocket: Late, headers: new Headers() };
  await prefetch({ ...options, queries: [byId], timeoutMs: 30_000 });
  rename = () => rig.sql("UPDATE person SET name = 'renamed' WHERE id = 1").then(rig.caughtUp);
  const { answers } = await prefetch({ ...options, queries: [byId, byRange], timeoutMs: 30_000 });
  const [first, second] = Object.values(answers);
  expect(first!.data).toHaveLength(1);
  expect(second).toEqual(first);
});

test("a snapshot has no symbols, which devalue refuses and React warns of", async () => {
  const sql = `CREATE TABLE doc (id int PRIMARY KEY, meta jsonb);
    INSERT INTO doc VALUES (1, 'null'), (2, '19.90'), (3, '[19.90]')`;
  const { rig, schema, q } = await startWorld(sql, ["doc"]);
  const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket, timeoutMs: 30_000 };
  const snapshot = await prefetch({ ...options, headers: new Headers({ cookie: "a" }), queries: [q.doc] });
  expect(uneval(snapshot)).toContain("[{id:1,meta:null},{id:2,meta:19.9},{id:3,meta:[19.9]}]");
  const rows = Object.values(snapshot.answers)[0]!.data as any[];
  expect([...rows, rows[2].meta].flatMap(Object.getOwnPropertySymbols)).toEqual([]);
});

test("a copy of a prefetched row has the values of that row", async () => {
  const sql = `
    CREATE TABLE doc (id int PRIMARY KEY, meta jsonb, raw json, bounded int[], grid jsonb[]);
    INSERT INTO doc VALUES (1, 'null', '{"a":  1}', '[0:1]={1,2}', '{{1.0,"null"},{NULL,"[2.50]"}}'),
      (2, '19.90', ' null', NULL, '[0:0]={1}'), (3, '{"a": [1.50, 12345678901234567890.0]}', '[1]', '{1}', '{}'),
      (4, NULL, NULL, NULL, NULL)`;
  const { rig, schema, q, connect } = await startWorld(sql, ["doc"]);
  const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket, timeoutMs: 30_000 };
  const sent = JSON.stringify(await prefetch({ ...options, headers: new Headers({ cookie: "a" }), queries: [q.doc] }));
  const [client, snapshot] = [connect(), JSON.parse(sent)];
  const rows = querySource({ client, snapshot }, q.doc).rendered.data as any[];
  expect(uneval(snapshot)).toBe(uneval(JSON.parse(sent)));
  for (const row of rows) await client.insert("doc", { ...row, id: row.id + 10 }).outcome;
  const stored = await rig.saved("SELECT ROW(meta, raw, bounded, grid)::text FROM doc ORDER BY id");
  expect(stored.slice(4)).toEqual(stored.slice(0, 4));
});

test("a JSON value that a serializer would fail on leaves out only its query, and no socket stays open", async () => {
  const nested = (levels: number) => `(repeat('[', ${levels}) || '1.50' || repeat(']', ${levels}))::jsonb`;
  const sql = `CREATE TABLE doc (id int PRIMARY KEY, meta jsonb);
    INSERT INTO doc VALUES (1, ${nested(99)}), (2, ${nested(1500)}), (3, ${nested(5000)}), (4, '[{"__proto__": 1}]')`;
  const { rig, schema, q } = await startWorld(sql, ["doc"]);
  const sockets: WebSocket[] = [];
  class Counted extends WebSocket {
    constructor(url: string, protocols?: string[]) {
      super(url, protocols);
      sockets.push(this);
    }
  }
  const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket: Counted, timeoutMs: 30_000 };
  const queries = [1, 2, 3, 4].map((id) => q.doc.where("id", "=", id));
  const snapshot = await prefetch({ ...options, headers: new Headers({ cookie: "a" }), queries });
  expect(Object.values(snapshot.answers)).toMatchObject([{ data: [{ id: 1 }] }]);
  expect(uneval(snapshot)).toContain("[1.5]");
  await expect.poll(() => sockets.filter((socket) => socket.readyState !== WebSocket.CLOSED)).toEqual([]);
});
