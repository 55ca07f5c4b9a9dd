// The app. It runs unchanged on either build's client, in Node and in a browser, so it imports only types.
import type * as Levada from "@levada/client";

export type Library = typeof Levada;
export type Attaching = typeof import("@levada/client/attachments");

type Int = { kind: "int"; name: "int4" };
type Text = { kind: "text"; name: "text" };
type Table<Columns> = { key: ["id"]; columns: Columns };

/** Each build generates the real schema. This is as much of it as the compiler needs. */
export type Schema = {
  issue: Table<{
    id: Int & { serial: true; default: true };
    owner: Int;
    tag: Text;
    title: Text;
    big: { kind: "int"; name: "int8" };
    price: { kind: "numeric"; name: "numeric" };
    meta: { kind: "json"; name: "jsonb" };
    blob: { kind: "bytes"; name: "bytea" };
    labels: { kind: "array"; name: "_text"; elem: Text };
  }> & { relations: { comments: { table: "comment"; on: { id: "issue_id" } } } };
  comment: Table<{
    id: { kind: "int"; name: "int8"; serial: true; default: true };
    issue_id: Int;
    owner: Int;
    tag: Text;
  }>;
  counter: Table<{ id: Int; n: Int }>;
  tick: Table<{ id: Int; n: Int }>;
  word: Table<{ id: Int; text: Text }>;
};

/** A write that a device has made. Its tag is `user.run.count`. */
export interface Made {
  tag: string;
  queued: boolean;
  /** The tag of the insert whose row this write names. */
  parent?: string;
  /** Postgres must refuse it. */
  doomed?: boolean;
  mutator?: boolean;
  /** The key of its file. */
  file?: string;
}

export type Rows = Record<string, unknown>[];

/** What a device shows. */
export interface Look {
  pendingWrites?: number;
  views: Record<string, Rows>;
}

/** What one start of the app has been told. */
export interface Told {
  /** As JSON, each with its tag somewhere inside. */
  failedWrites: string[];
  wrong: string[];
  /** The keys of the files that it has uploaded whole. */
  uploads?: string[];
  /** When it saw each new version. */
  updates: number[];
}

/** One start of the app. Every method takes and gives JSON. goapp/main.go has the same methods. */
export interface App {
  loaded(): Promise<void>;
  offline(offline: boolean): Promise<void>;
  batch(doomed?: boolean): Promise<Made[]>;
  /** Inserts a row with a file, and edits it. Only a TypeScript client with attachments has it. */
  attach(): Promise<Made[]>;
  /** Returns "" once all writes are settled and all queries have this tick, and until then what is missing. */
  behind(tick: number): Promise<string>;
  look(): Promise<Look>;
  /** Retries the held writes, and gives their contents. Only this build's TypeScript client has it. */
  retryHeld(): Promise<string[]>;
  close(): Promise<Told>;
}

export interface Options {
  url: string[];
  token: string;
  schema: Schema;
  user: number;
  /** Tells this start from every other. */
  run: number;
  offline: boolean;
}

export function mutatorsOf(levada: Library, schema: Schema) {
  return {
    async file(tx: Levada.Transaction<Schema>, { tag, issue }: { tag: string; issue: number }) {
      const owner = Number(tx.claims.sub);
      const [counter] = await tx.read(levada.queries(schema).counter.where("id", "=", owner));
      if (counter) await tx.update("counter", { id: owner, n: counter.n + 1 });
      await tx.insert("comment", { issue_id: issue, owner, tag }, tag);
    },
  };
}

export function queriesOf(levada: Library, schema: Schema) {
  const q = levada.queries(schema);
  const me = levada.claim("sub");
  return {
    issues: q.issue.where("owner", "=", me).orderBy("id").related("comments"),
    counter: q.counter.where("id", "=", me),
    words: q.word.orderBy("text").limit(40),
    ticks: q.tick,
  };
}

function toJson(value: unknown): string {
  return JSON.stringify(value, (_, v) => (typeof v === "bigint" ? `${v}` : v instanceof Uint8Array ? v.join() : v));
}

const values = {
  big: 9007199254740993n,
  price: "19.90",
  meta: { a: [1, null, "é"] },
  blob: new Uint8Array([0, 255]),
  labels: ["x", "y,z"],
};

/** It has several parts on the device. */
const photo = Uint8Array.from({ length: 500_000 }, (_, i) => i % 251);

export function start(levada: Library, given: Options, platform = {}, attaching?: Attaching): App {
  const { schema, user, offline, run, ...options } = given;
  const mutators = mutatorsOf(levada, schema);
  const client = levada.createClient({ ...options, ...platform, schema, user, mutators, log() {} });
  client.setOffline(offline);
  const told: Told = { failedWrites: [], wrong: [], uploads: [], updates: [] };
  client.onFailedWrite((write) => told.failedWrites.push(toJson(write)));
  const files = attaching?.startAttachments(client, {
    async upload({ key, bytes }) {
      if ((await bytes()).join() === photo.join()) told.uploads!.push(key);
    },
  });

  const { ticks, issues, counter, words } = queriesOf(levada, schema);
  const views = Object.entries({
    issues: client.watch(issues),
    counter: client.watch(counter),
    words: client.watch(words),
  });
  for (const [, view] of views) view.subscribe(() => {});
  // One transaction raises both rows.
  let tick = -1;
  client.watch(ticks).subscribe(({ data, status }) => {
    if (status !== "complete") return;
    const n = data[0]?.n ?? -1;
    if (n !== data[1]?.n || n < tick) told.wrong.push(`tick ${tick} was followed by ${toJson(data)}`);
    if (n !== tick) told.updates.push(Date.now());
    tick = n;
  });

  let count = 0;
  const made: Promise<Made>[] = [];
  function make<W extends { queued: Promise<boolean> }>(facts: Partial<Made>, write: (tag: string) => W) {
    const tag = `${user}.${run}.${count++}`;
    const written = write(tag);
    made.push(written.queued.then((queued) => ({ ...facts, tag, queued })));
    return [tag, written] as const;
  }
  return {
    loaded: async () => void (await client.loaded),
    offline: async (offline) => client.setOffline(offline),
    /** An insert with a serial id, three writes that use that id, and perhaps one that Postgres must refuse. */
    batch(doomed) {
      const [parent, { id }] = make({}, (tag) =>
        client.insert("issue", { ...values, owner: user, tag, title: "Ärger 日本" }),
      );
      make({ parent }, (tag) => client.update("issue", { id, tag, title: `édité ${tag}` }));
      make({ parent }, (tag) => client.insert("comment", { issue_id: id, owner: user, tag }));
      make({ parent, mutator: true }, (tag) => client.mutate.file({ tag, issue: id }));
      if (doomed) make({ doomed }, (tag) => client.update("issue", { id, tag, title: "too long".repeat(50) }));
      return Promise.all(made.splice(0));
    },
    attach() {
      const file = files!.add(photo);
      const [parent, { id }] = make({ file }, (tag) =>
        client.insert("issue", { ...values, owner: user, tag, title: file }),
      );
      make({ parent }, (tag) => client.update("issue", { id, tag }));
      return Promise.all(made.splice(0));
    },
    async behind(wanted) {
      const status = client.status.current;
      const open = views.filter(([, view]) => view.current.status !== "complete");
      if (status.connection === "online" && !status.pendingWrites && !open.length && tick >= wanted) return "";
      return toJson({
        status,
        tick,
        wanted,
        open: open.map(([name, view]) => ({ name, ...view.current, data: undefined })),
      });
    },
    async look() {
      const { storage, pendingWrites } = client.status.current;
      if (storage !== "device") told.wrong.push(`its storage is ${storage}`);
      const shown = Object.fromEntries(views.map(([name, view]) => [name, view.current.data]));
      return { pendingWrites, views: JSON.parse(toJson(shown)) };
    },
    async retryHeld() {
      const held = client.keptWrites.filter((write) => write.held);
      await Promise.all(held.map((write) => write.retry().outcome));
      return held.map(toJson);
    },
    async close() {
      const before = structuredClone(told); // closing makes the pending writes unknown
      await client.close();
      return before;
    },
  };
}
