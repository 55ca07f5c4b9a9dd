/** The client in Node, against a real node and a real Postgres. */
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import {
  claim,
  createClient,
  defineSchema,
  queries,
  type ClientOptions,
  type FailedWrite,
  type Schema,
  type Write,
} from "../src/index.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { mutators, q, schema } from "./tracker.ts";

let rig: Rig;
beforeAll(async () => {
  const sql = `${someIssues}
    INSERT INTO issue (id, project_id, title) VALUES (1, 1001, 'secret');
    CREATE TYPE mood AS ENUM ('sad', 'glad');
    CREATE TABLE exact (id bigint PRIMARY KEY, n numeric, f float8, at timestamptz, day date, clock time, u uuid,
      mood mood, data bytea, doc jsonb, list int8[], "__proto__" text);
    CREATE TABLE odd (host inet PRIMARY KEY, took interval, ratio real, title text,
      words tsvector GENERATED ALWAYS AS (to_tsvector('simple', title)) STORED);`;
  rig = await startRig({ sql, more: ["exact", "odd"] });
});
afterAll(() => rig.stop());

function connectTo<S extends Schema>(schema: S, options: Partial<ClientOptions<S, never>> = {}) {
  const client = createClient({
    url: rig.addresses,
    schema,
    user: 1,
    token: tokenFor(1),
    WebSocket,
    connectOnServer: true,
    ...options,
    mutators: mutators as never,
  });
  onTestFinished(() => client.close());
  return client;
}

function connect(options: Partial<ClientOptions<typeof schema, never>> = {}) {
  return connectTo(schema, options) as ReturnType<typeof createClient<typeof schema, typeof mutators>>;
}

const project = (id: number) => q.issue.where("project_id", "=", id).orderBy("updated_at", "desc");

test("a query is partial, then complete, then live, and what did not change keeps its identity", async () => {
  const client = connect();
  const live = client.watch(project(1).limit(3).related("assignee").related("comments"));
  live.subscribe(() => {});
  expect(live.current).toEqual({ data: [], status: "partial" });
  await expect.poll(() => live.current.status).toBe("complete");
  const before = live.current.data;
  expect(before.map((issue) => issue.id)).toEqual([129n, 128n, 127n]);
  expect(before[0]).toMatchObject({ updated_at: "2026-01-01T00:00:29.000029Z", assignee: { name: "person 5" } });
  expect(client.watch(q.issue.where("id", "=", 128).one()).current).toMatchObject({
    data: { id: 128n },
    status: "partial",
  });

  await rig.sql("UPDATE issue SET title = 'new' WHERE id = 128; DELETE FROM issue WHERE id = 127");
  await expect.poll(() => live.current.data.map((issue) => issue.id)).toEqual([129n, 128n, 126n]);
  expect(live.current.data[0]).toBe(before[0]);
  expect(live.current.data[1]!.title).toBe("new");
  expect(live.current.data[1]!.assignee).toBe(before[1]!.assignee);
});

test("all queries have changed before any listener is called", async () => {
  const client = connect();
  const columns = [0, 1].map((status) => project(2).where("status", "=", status));
  await Promise.all(columns.map(client.fetch));
  const lives = columns.map(client.watch);
  const totals: number[] = [];
  for (const live of lives) live.subscribe(() => totals.push(lives.flatMap((l) => l.current.data).length));
  await client.update("issue", { id: 200, status: 1 }).outcome;
  await rig.sql("UPDATE issue SET status = 0 WHERE id = 201");
  await expect.poll(() => totals).toEqual([20, 20, 20, 20]);
});

test("a write shows at once, is rebased over other changes, and is saved", async () => {
  const client = connect();
  const query = q.issue.where("id", "=", 300).one();
  await client.fetch(query);
  const live = client.watch(query);
  live.subscribe(() => {});
  client.setOffline(true);
  const write = client.update("issue", { id: 300, title: "mine" });
  expect(live.current.data!.title).toBe("mine");
  expect(client.status.current).toMatchObject({ connection: "offline", pendingWrites: 1 });
  expect(await write.queued).toBe(false);
  await rig.sql("UPDATE issue SET status = 7 WHERE id = 300");
  const titles = new Set<string>();
  live.subscribe(({ data }) => titles.add(data!.title));
  client.setOffline(false);
  expect(await write.outcome).toEqual({ status: "saved" });
  expect(live.current.data).toMatchObject({ title: "mine", status: 7 });
  expect([...titles]).toEqual(["mine"]);
});

test("a rejected write is gone, whole, before it is reported", async () => {
  const client = connect();
  const query = q.issue.where("id", "=", 301).related("comments").one();
  await client.fetch(query);
  const live = client.watch(query);
  live.subscribe(() => {});
  const heard: [FailedWrite, unknown][] = [];
  client.onFailedWrite((failed) => heard.push([failed, live.current.data]));
  const write = client.write((rows) => {
    rows.update("issue", { id: 301, title: "no" });
    rows.insert("comment", { id: 1, issue_id: 301, author_id: 2, body: "not mine" });
  });
  expect(live.current.data!.comments).toHaveLength(1);
  expect(await write.outcome).toMatchObject({ status: "rejected", code: "forbidden" });
  expect(heard).toMatchObject([
    [
      { code: "forbidden", ops: [{ update: "issue" }, {}] },
      { title: "issue 1", comments: [] },
    ],
  ]);
});

test("mutators that throw or hang show nothing, and stop neither the others nor sync", async () => {
  const client = connect();
  const query = q.issue.where("id", "=", 303).one();
  await client.fetch(query);
  const live = client.watch(query);
  const titles = new Set<string>();
  live.subscribe(({ data }) => titles.add(data!.title));
  client.setOffline(true);
  const writes = [client.mutate.advance({ id: 303n }), client.mutate.halfDone(303n), client.mutate.stuck(303n)];
  writes.push(client.mutate.advance({ id: 303n }));
  // A query that opens during a replay sees the last step, and not a part of the next.
  for (let turn = 0; turn < 30; turn++) {
    const { data } = client.watch(
      q.issue
        .where("id", "=", 303)
        .where("status", "<", 10 + turn)
        .one(),
    ).current;
    expect(data).toBe(live.current.data);
    await Promise.resolve();
  }
  await expect.poll(() => live.current.data!.status).toBe(2);
  client.setOffline(false);
  // These nodes have no backend, so each is rejected.
  for (const write of writes) expect((await write.outcome).status).toBe("rejected");
  expect(live.current.data!.status).toBe(0);
  expect([...titles]).toEqual(["issue 3"]);
});

test("more writes than may be in flight are all saved, in order", async () => {
  const client = connect();
  const writes = Array.from({ length: 300 }, (_, i) => client.update("issue", { id: 304, status: i }));
  for (const write of writes) expect(await write.outcome).toEqual({ status: "saved" });
  expect(await rig.saved("SELECT status FROM issue WHERE id = 304")).toEqual(["299"]);
});

test("a write that no node would take is refused here", async () => {
  const client = connect();
  const huge = client.update("issue", { id: 305, title: "é".repeat(1_100_000) });
  expect(await huge.outcome).toMatchObject({ status: "rejected", code: "too_large" });
  expect(await client.update("issue", { id: 305, title: "fine" }).outcome).toEqual({ status: "saved" });
});

test("every kind of value is exact, as a guess and from Postgres", async () => {
  const column = <const K extends string, const N extends string>(kind: K, name: N) =>
    ({ kind, name, nullable: true }) as const;
  const exact = defineSchema({
    exact: {
      key: ["id"],
      columns: {
        id: { kind: "int", name: "int8" },
        n: column("numeric", "numeric"),
        f: column("float", "float8"),
        at: column("timestamp", "timestamptz"),
        day: column("date", "date"),
        clock: column("time", "time"),
        u: column("uuid", "uuid"),
        mood: { ...column("enum", "mood"), labels: ["sad", "glad"] },
        data: column("bytes", "bytea"),
        doc: column("json", "jsonb"),
        list: { ...column("array", "_int8"), elem: { kind: "int", name: "int8" } },
        ["__proto__"]: column("text", "text"),
      },
    },
  });
  const client = connectTo(exact);
  const row = {
    id: -(2n ** 63n) + 1n,
    n: "123456789012345678901234567890.000000000100",
    f: NaN,
    at: "+294276-12-31T23:59:59.999999Z",
    day: "-000043-03-15",
    clock: "23:59:59.000001",
    u: "00112233-4455-6677-8899-aabbccddeeff",
    mood: "glad" as const,
    data: new Uint8Array([0, 128, 255]),
    doc: { a: [1, "ü"] },
    list: [2n ** 53n + 1n, null, -1n],
    ["__proto__"]: "\ufeff日本語",
  };
  const query = queries(exact).exact.where("id", "=", row.id);
  await client.fetch(query);
  const write = client.insert("exact", row);
  expect(client.watch(query).current.data.map(Object.entries)).toEqual([Object.entries(row)]);
  expect(await write.outcome).toEqual({ status: "saved" });
  expect((await connectTo(exact).fetch(query)).map(Object.entries)).toEqual([Object.entries(row)]);
  expect(await rig.saved("SELECT concat_ws(' ', id, day, list) FROM exact")).toEqual([
    "-9223372036854775807 0044-03-15 BC {9007199254740993,NULL,-1}",
  ]);
  expect(client.status.current.outdated).toBeUndefined();
});

test("other types are text, and a generated column arrives with the write that changes it", async () => {
  const odd = defineSchema({
    odd: {
      key: ["host"],
      columns: {
        host: { kind: "other", name: "inet", compares: "equality" },
        took: { kind: "other", name: "interval", compares: "order", nullable: true },
        ratio: { kind: "float", name: "float4", nullable: true },
        title: { kind: "text", name: "text", nullable: true },
        words: { kind: "other", name: "tsvector", nullable: true, generated: true },
      },
    },
  });
  const client = connectTo(odd);
  const all = queries(odd).odd;
  const query = all.where("host", "=", "10.0.0.1").where("took", ">", "1 hour").orderBy("took");
  await client.fetch(query);
  const row = { host: "10.0.0.1", took: "90 minutes", ratio: 0.1, title: "Fat cat" };
  const write = client.insert("odd", row);
  expect(client.watch(query).current.data).toStrictEqual([row]);
  expect(await write.outcome).toEqual({ status: "saved" });
  const [saved] = await client.fetch(query);
  expect(saved).toEqual({ ...row, took: "01:30:00", words: "'cat':2 'fat':1" });
  expect(await client.update("odd", { ...saved!, title: "Dog" }).outcome).toEqual({ status: "saved" });
  expect(await client.fetch(query)).toMatchObject([{ words: "'dog':1" }]);

  // @ts-expect-error A tsvector cannot be compared.
  await expect(client.fetch(all.where("words", "=", "'dog':1"))).rejects.toMatchObject({ code: "bad_query" });
  // @ts-expect-error An inet has no order.
  await expect(client.fetch(all.where("host", "<", "10.0.0.2"))).rejects.toMatchObject({ code: "bad_query" });
  // @ts-expect-error Likewise.
  await expect(client.fetch(all.orderBy("host"))).rejects.toMatchObject({ code: "bad_query" });
});

test("an app whose schema no longer fits is told to update, and its bad query is refused", async () => {
  const old = defineSchema({
    person: { key: ["id"], columns: { ...schema.person.columns, age: { kind: "int", name: "int4" } } },
  });
  const client = connectTo(old);
  await expect(client.fetch(queries(old).person.where("age", ">", 3))).rejects.toMatchObject({ code: "bad_query" });
  expect(client.status.current.outdated).toEqual({
    code: "old_schema",
    message: "update the app: person.age is not synced",
  });
  expect(await client.fetch(queries(old).person.limit(2))).toHaveLength(2);
});

/** Offers no subprotocol, so that the hello passes through `send`. */
class HelloInAFrame extends WebSocket {
  constructor(url: string) {
    super(url);
  }
}

test("a client whose protocol the node does not speak is told to update", async () => {
  class Ancient extends HelloInAFrame {
    override send(frame: string) {
      super.send(frame.replace('"protocol":1', '"protocol":0'));
    }
  }
  const client = connect({ WebSocket: Ancient });
  await expect
    .poll(() => client.status.current)
    .toMatchObject({ connection: "stopped", outdated: { code: "old_protocol" } });
});

test("new claims change rows and queries on the same socket", async () => {
  let projects: number[] = [];
  const client = connect({ token: async () => tokenFor(1, { projects }) });
  const live = client.watch(q.issue.where("project_id", "in", claim("projects")));
  live.subscribe(() => {});
  await expect.poll(() => live.current).toEqual({ data: [], status: "complete" });
  const states = new Set<string>();
  client.status.subscribe(({ connection }) => states.add(connection));
  projects = [1001];
  client.refreshToken();
  await expect.poll(() => live.current.data).toMatchObject([{ title: "secret" }]);
  expect(states.has("connecting")).toBe(false);
});

test("a token is replaced before it expires, and after the app has failed to give one", async () => {
  let asked = 0;
  const client = connect({ token: () => (++asked === 1 ? Promise.reject(new Error("later")) : tokenFor(1, {}, 1)) });
  await expect.poll(() => asked).toBeGreaterThan(3);
  expect(await client.fetch(q.person.limit(1))).toHaveLength(1);
});

test("another user's token stops the client before it connects", async () => {
  let sub = 2;
  const client = connect({ token: () => tokenFor(sub) });
  await expect
    .poll(() => client.status.current)
    .toMatchObject({ connection: "stopped", error: { code: "wrong_user" } });
  sub = 1;
  client.refreshToken();
  await expect.poll(() => client.status.current.connection).toBe("online");
});

test("pages neither miss nor repeat a row when rows move between them", async () => {
  const client = connect();
  const pages = client.pages(project(4).limit(8));
  pages.subscribe(() => {});
  for (const length of [8, 16, 24]) {
    await expect.poll(() => pages.current).toMatchObject({ data: { length }, status: "complete", hasMore: true });
    if (length < 24) pages.loadMore();
  }
  await rig.sql(`UPDATE issue SET updated_at = now() WHERE id IN (400, 410); DELETE FROM issue WHERE id = 422`);
  await expect.poll(() => pages.current.data[0]!.id).toBe(400n);
  pages.loadMore();
  const all = await rig.sql("SELECT id FROM issue WHERE project_id = 4 ORDER BY updated_at DESC, id");
  await expect.poll(() => pages.current.data.map((issue) => String(issue.id))).toEqual(all);
  expect(pages.current.hasMore).toBe(false);
});

test("preloaded rows answer a later query at once, and a query without subscribers closes", async () => {
  const client = connect();
  expect(await client.preload(project(5)).complete).toBe(true);
  expect(client.watch(project(5).limit(4)).current.data).toHaveLength(4);
  expect(client.inspect().queries).toHaveLength(2);
  await expect.poll(() => client.inspect().queries).toHaveLength(1);
});

test("a patch that was damaged on the way is not applied, and the client syncs anew", async () => {
  let damage = false;
  class Noisy extends WebSocket {
    override emit(event: string, ...args: unknown[]) {
      if (event === "message" && args[1] && damage) {
        const bytes = new Uint8Array(args[0] as ArrayBuffer);
        bytes[bytes.length - 1]! ^= 1;
        damage = false;
      }
      return super.emit(event, ...args);
    }
  }
  const client = connect({ WebSocket: Noisy });
  const query = q.issue.where("id", "=", 600).one();
  await Promise.all([client.fetch(query), client.preload(q.person).complete]);
  const seen = new Set<string | undefined>();
  client.watch(q.person.local()).subscribe(({ data }) => seen.add(`${data.length} preloaded rows`));
  client.watch(query).subscribe(({ data }) => seen.add(data?.title));
  client.status.subscribe(({ error }) => error && seen.add(error.code));
  damage = true;
  await rig.sql("UPDATE issue SET title = 'true' WHERE id = 600");
  await expect.poll(() => [...seen]).toEqual(["bad_patch", "true"]);
});

test("a hello that the network held up until its client had connected again does not stop that client", async () => {
  let holding = false;
  let deliver: (() => void) | undefined;
  class HeldUp extends HelloInAFrame {
    #held = false;
    override send(frame: string) {
      if (!holding) return super.send(frame);
      [holding, this.#held] = [false, true];
      deliver = () => super.send(frame);
    }
    override close() {
      if (!this.#held) super.close();
    }
  }
  const client = connect({ WebSocket: HeldUp });
  const reconnect = () => [true, false].forEach(client.setOffline);
  await client.fetch(q.person.limit(1));
  holding = true;
  reconnect();
  await expect.poll(() => deliver).toBeDefined();
  reconnect();
  await expect.poll(() => client.status.current.connection).toBe("online");
  const errors: string[] = [];
  client.status.subscribe(({ error }) => error && errors.push(error.code));
  deliver!();
  await expect.poll(() => errors[0]).toBe("unavailable");
  expect(await client.update("issue", { id: 601, title: "after" }).outcome).toEqual({ status: "saved" });
});

test("a client that is replaced comes back once, and stops if it is replaced again", async () => {
  let hello = "";
  class Copied extends HelloInAFrame {
    override send(frame: string) {
      if (frame.includes('"type":"hello"')) hello = frame;
      super.send(frame);
    }
  }
  const client = connect({ WebSocket: Copied });
  await client.fetch(q.person.limit(1));
  [true, false].forEach(client.setOffline); // so that a hello names the group
  const states: string[] = [];
  client.status.subscribe(({ connection }) => connection !== states.at(-1) && states.push(connection));
  for (const before of [["online"], ["online", "connecting", "online"]]) {
    await expect.poll(() => states).toEqual(before);
    const copy = new WebSocket(`ws://${rig.addresses[0]}/sync`).on("open", () => copy.send(hello));
    onTestFinished(() => copy.close());
  }
  await expect.poll(() => client.status.current).toMatchObject({ connection: "stopped", error: { code: "replaced" } });
});

test("after a restore that loses the ledger, pending writes go to a new group", async () => {
  const client = connect({ user: 77, token: tokenFor(77) });
  const witness = connect();
  await client.update("issue", { id: 700, status: 1 }).outcome;
  client.setOffline(true);
  const write = client.update("issue", { id: 700, status: 2 });
  await rig.sql(`LOCK levada.ledger; UPDATE levada.ledger SET last = 0 WHERE touched = (SELECT max(touched) FROM levada.ledger);
    UPDATE issue SET title = 'restored' WHERE id = 700`);
  await expect.poll(() => witness.fetch(q.issue.where("id", "=", 700))).toMatchObject([{ title: "restored" }]);
  const errors = new Set<string | undefined>();
  client.status.subscribe(({ error }) => errors.add(error?.code));
  client.setOffline(false);
  expect(await write.outcome).toEqual({ status: "saved" });
  expect(errors).toContain("ledger_behind");
  expect(await rig.saved("SELECT status FROM issue WHERE id = 700")).toEqual(["2"]);
});

test("when the group has expired, a write that may have been sent is held, and one that was not is saved", async () => {
  let expire = false;
  class Forgetful extends HelloInAFrame {
    override send(frame: string) {
      if (expire && frame.includes('"type":"write"')) return void this.close();
      // An id of another installation is answered as one whose ledger row was collected.
      const forged = frame.replace('"client":"', '"client":"x');
      super.send(expire ? forged : frame);
    }
  }
  const client = connect({ WebSocket: Forgetful });
  await client.fetch(q.person.limit(1));
  expire = true;
  const sent = client.update("issue", { id: 701, title: "sent" });
  let unsent: Write | undefined;
  client.status.subscribe(({ error }) => {
    if (error?.code === "client_expired") expire = false;
    else if (error && !unsent) queueMicrotask(() => (unsent ??= client.update("issue", { id: 702, title: "unsent" })));
  });
  expect(await sent.outcome).toMatchObject({ status: "unknown", code: "held" });
  expect(client.keptWrites).toMatchObject([{ maybeSaved: true }]);
  expect(await unsent!.outcome).toEqual({ status: "saved" });
  expect(await rig.saved("SELECT title FROM issue WHERE id IN (701, 702) ORDER BY id")).toEqual(["issue 1", "unsent"]);
  expect(await client.keptWrites[0]!.retry().outcome).toEqual({ status: "saved" });
});

test("a new epoch with other columns replaces the rows and keeps pending writes", async () => {
  const client = connect();
  const query = q.issue.where("id", "=", 703).one();
  await client.fetch(query);
  const live = client.watch(query);
  const { epoch } = client.inspect().position;
  client.setOffline(true);
  const write = client.update("issue", { id: 703, title: "across" });
  const titles = new Set<string | undefined>();
  live.subscribe(({ data }) => titles.add(data?.title));
  await rig.sql("ALTER TABLE issue ADD added int DEFAULT 5; INSERT INTO levada.ended (reason) VALUES ('a test')");
  client.setOffline(false);
  await expect.poll(() => live.current).toMatchObject({ data: { added: 5 }, status: "complete" });
  expect(await write.outcome).toEqual({ status: "saved" });
  expect(client.inspect().position.epoch).not.toBe(epoch);
  expect([[...titles], client.status.current.outdated]).toEqual([["across"], undefined]);
});

test("closing ends all that waits", async () => {
  const client = connect();
  client.setOffline(true);
  const [write, fetched] = [
    client.update("issue", { id: 800, status: 1 }),
    client.fetch(q.person).catch((e) => e.code),
  ];
  await client.close();
  expect(await write.outcome).toMatchObject({ status: "unknown", code: "closed" });
  expect(await fetched).toBe("closed");
  expect(await client.delete("issue", { id: 800 }).outcome).toMatchObject({ status: "rejected", code: "closed" });
});
