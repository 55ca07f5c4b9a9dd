/** Attachments in this process, on SQLite: their order among writes, and what a kill or a fault at any step does. */
import { DatabaseSync } from "@photostructure/sqlite";
import { randomBytes } from "node:crypto";
import { afterAll, beforeAll, beforeEach, describe, expect, onTestFinished, test, vi } from "vitest";
import { execFileSync } from "node:child_process";
import { WebSocket } from "ws";
import { binary } from "../../testing/dev.ts";
import { PART_BYTES } from "../src/attach/parts.ts";
import { startAttachments, UploadRefused, type Upload } from "../src/attachments.ts";
import { createClient, defineMutators, defineSchema, queries, type StorageDriver, type Write } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { faultyDisk } from "./disk.ts";
import { startRig, tokenFor, type Rig } from "./rig.ts";

const int = { kind: "int", name: "int4" } as const;
const text = { kind: "text", name: "text", nullable: true } as const;
const id = { ...int, serial: true, default: true } as const;
const schema = defineSchema({
  job: { key: ["id"], columns: { id, title: text, cover: text } },
  photo: { key: ["id"], columns: { id, job_id: int, file: text, caption: text } },
  scan: { key: ["id"], columns: { id: int, file: text, caption: text } },
  mark: {
    key: ["id"],
    columns: { id: int, scan_id: int, file: text },
    relations: { scan: { table: "scan", on: { id: "scan_id" }, one: true } },
  },
});
const q = queries(schema);
const mutators = defineMutators(schema, {
  snap: (tx, row: { id: number; file: string }) => tx.insert("photo", { ...row, job_id: 1 }),
  print: (_tx, _args: { photo: number }) => {},
});

let rig: Rig;
beforeAll(async () => {
  const sql = `CREATE TABLE job (id serial PRIMARY KEY, title text, cover text);
    CREATE TABLE photo (id serial PRIMARY KEY, job_id int NOT NULL REFERENCES job, file text, caption text);
    CREATE TABLE scan (id int PRIMARY KEY, file text, caption text);
    CREATE TABLE mark (id int PRIMARY KEY, scan_id int NOT NULL REFERENCES scan ON DELETE CASCADE, file text);
    SELECT setval('job_id_seq', 100), setval('photo_id_seq', 100)`;
  rig = await startRig({ sql, more: Object.keys(schema) });
});
afterAll(() => rig.stop());
beforeEach(async () => {
  await rig.sql(
    "DELETE FROM mark; DELETE FROM scan; DELETE FROM photo; DELETE FROM job; INSERT INTO job VALUES (1, 'boiler')",
  );
  await rig.caughtUp();
});

type Database = InstanceType<typeof DatabaseSync>;
const onFile = (db: Database) => sqliteStorage((sql, params) => db.prepare(sql).all(...params));
const partsIn = (db: Database) =>
  db.prepare("SELECT 1 FROM levada WHERE store = 'meta' AND key BETWEEN 3 AND 1e17").all();
const savedFiles = () => rig.saved("SELECT file FROM photo ORDER BY id");
const codes = async (writes: Write[]) =>
  (await Promise.all(writes.map(({ outcome }) => outcome))).map((one) => ("code" in one ? one.code : one.status));

function withResolvers<T>() {
  let ends!: { resolve(value: T): void; reject(error: Error): void };
  return { promise: new Promise<T>((resolve, reject) => (ends = { resolve, reject })), ...ends };
}

/** A file server, at which each try waits for the test unless it is `open`. */
function newServer(open = false) {
  const [stored, tries] = [new Map<string, Buffer>(), [] as (Upload & { end(error?: Error): void })[]];
  async function upload(upload: Upload) {
    await new Promise<void>((resolve, reject) => {
      tries.push({ ...upload, end: (error) => (error ? reject(error) : resolve()) });
      if (server.open) resolve();
    });
    stored.set(upload.key, Buffer.from(await upload.bytes()));
  }
  const triesOf = (key: string) => tries.filter((one) => one.key === key);
  const nth = (key: string, n = 1) => vi.waitUntil(() => triesOf(key)[n - 1], { timeout: 60_000, interval: 5 });
  const server = { open, stored, tries, upload, nth };
  return server;
}

function load(storage: StorageDriver | "memory", upload: (upload: Upload) => Promise<unknown>, offline = false) {
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const client = createClient({ ...options, schema, mutators, storage });
  const files = startAttachments(client, { upload });
  if (offline) client.setOffline(true);
  onTestFinished(() => client.close());
  const photos = client.watch(q.photo);
  photos.subscribe(() => {});
  client.preload(q.job);
  const attach = (bytes: Uint8Array = randomBytes(10), row: { job_id?: number } = {}) => {
    const key = files.add(bytes);
    return { key, ...client.insert("photo", { job_id: 1, file: key, ...row }) };
  };
  return { client, files, photos, attach };
}

describe.each(["the device", "memory"])("in %s", (where) => {
  async function start(open = false) {
    const server = newServer(open);
    const app = load(where === "memory" ? "memory" : onFile(new DatabaseSync(":memory:")), server.upload);
    await app.client.fetch(q.job);
    return { server, ...app };
  }

  test("a row shows from the start to the end, is sent after its upload, and holds up no other write", async () => {
    const { server, client, files, photos, attach } = await start();
    const counts = new Set<number>();
    photos.subscribe(({ data }) => counts.add(data.length));
    const bytes = randomBytes(2 * PART_BYTES + 1);
    const photo = attach(bytes);
    expect(photos.current.data).toMatchObject([{ file: photo.key }]);
    expect(Buffer.from(await (await fetch(files.get(photo.key)!.url!)).arrayBuffer()).equals(bytes)).toBe(true);
    expect(await photo.queued).toBe(where !== "memory");

    const upload = await server.nth(photo.key);
    upload.onProgress(1000);
    expect(files.current).toMatchObject([{ status: "uploading", sent: 1000, size: bytes.length }]);
    expect(await client.update("job", { id: 1, title: "done" }).outcome).toEqual({ status: "saved" });
    expect([await savedFiles(), client.status.current.pendingWrites]).toEqual([[], 1]);

    upload.end();
    expect(await photo.outcome).toEqual({ status: "saved", id: expect.any(Number) });
    expect(await savedFiles()).toEqual([photo.key]);
    expect(server.stored.get(photo.key)!.equals(bytes)).toBe(true);
    await expect.poll(() => files.current).toEqual([]);
    expect([...counts]).toEqual([1]);
  });

  test("a write may use a pending row's id, and edits and children of its own row follow it", async () => {
    const { server, client, files, photos, attach } = await start();
    const job = client.insert("job", { title: "new" });
    const photo = attach(undefined, { job_id: job.id });
    const file = files.add(randomBytes(1));
    client.insert("scan", { id: 7, file });
    const later = [
      client.update("photo", { id: photo.id, caption: "left" }),
      client.update("scan", { id: 7, caption: "right" }),
      client.insert("mark", { id: 1, scan_id: 7 }),
    ];
    await client.catchUp();
    expect(photos.current.data.map(({ caption }) => caption)).toEqual(["left"]);
    for (const key of [file, photo.key]) (await server.nth(key)).end();
    for (const write of later) expect(await write.outcome).toEqual(expect.objectContaining({ status: "saved" }));
    const rows = await rig.saved("SELECT caption || ' ' || title FROM photo JOIN job ON job.id = job_id");
    expect([rows, await rig.saved("SELECT caption FROM scan, mark")]).toEqual([["left new"], ["right"]]);
  });

  test("the later of two files for one column wins, whichever upload ends first", async () => {
    const { server, client, files } = await start();
    const keys = [files.add(randomBytes(1)), files.add(randomBytes(1))];
    const writes = keys.map((cover) => client.update("job", { id: 1, cover }));
    (await server.nth(keys[1]!)).end();
    await expect.poll(() => files.get(keys[1])?.status).toBe("uploaded");
    await client.update("job", { id: 1, title: "passes" }).outcome;
    expect(await rig.saved("SELECT title || coalesce(cover, '') FROM job")).toEqual(["passes"]);
    (await server.nth(keys[0]!)).end();
    await writes[1]!.outcome;
    expect(await rig.saved("SELECT cover FROM job")).toEqual([keys[1]]);
  });

  test("a mutator waits for its file, and so does one that is given the key of its row", async () => {
    const { server, client, files, photos } = await start();
    const file = files.add(randomBytes(1));
    const writes = [client.mutate.snap({ id: 7, file }), client.mutate.print({ photo: 7 })];
    await client.mutate.print({ photo: 8 }).outcome;
    expect([photos.current.data.length, client.status.current.pendingWrites]).toEqual([1, 2]);
    (await server.nth(file)).end();
    // There is no backend.
    for (const { outcome } of writes) expect(await outcome).toMatchObject({ status: "rejected" });
    expect(client.keptWrites.map(({ mutator }) => mutator)).toEqual(["print", "snap", "print"]);
  });

  test("deleting the row calls off its upload, and sends nothing", async () => {
    const { server, client, files, photos, attach } = await start();
    const photo = attach();
    const upload = await server.nth(photo.key);
    const edit = client.update("photo", { id: photo.id, caption: "blurred" });
    expect(await client.delete("photo", { id: photo.id }).outcome).toEqual({ status: "saved" });
    for (const { outcome } of [photo, edit]) expect(await outcome).toMatchObject({ code: "cancelled" });
    await client.catchUp();
    expect([upload.signal.aborted, files.current, photos.current.data, client.keptWrites]).toEqual([true, [], [], []]);
    expect(await savedFiles()).toEqual([]);
  });

  test("a cancelled file takes its writes along, at any stage, and no later write may name it", async () => {
    const { server, client, files, attach } = await start();
    const [atOnce, underWay] = [attach(), attach()];
    const edit = client.update("photo", { id: atOnce.id, caption: "blurred" });
    void files.get(atOnce.key)!.cancel();
    await server.nth(underWay.key);
    await files.get(underWay.key)!.cancel();
    const late = [atOnce, underWay].map(({ key }) => client.update("job", { id: 1, cover: key }));
    for (const { outcome } of [atOnce, edit, underWay, ...late])
      expect(await outcome).toMatchObject({ status: "rejected", code: "cancelled" });
    expect([files.current, client.status.current.pendingWrites, server.tries.length]).toEqual([[], 0, 1]);
  });

  test("an upload that fails is tried again under its key, and one that is refused waits for a person", async () => {
    const { server, files, attach } = await start();
    const photo = attach();
    (await server.nth(photo.key)).end(new Error("502"));
    await expect.poll(() => files.current).toMatchObject([{ status: "waiting", error: "502" }]);
    (await server.nth(photo.key, 2)).end(new UploadRefused("too large"));
    await expect.poll(() => files.current).toMatchObject([{ status: "failed", error: "too large" }]);
    await files.get(photo.key)!.retry();
    (await server.nth(photo.key, 3)).end();
    expect(await photo.outcome).toMatchObject({ status: "saved" });
  });

  test("a refused file that is replaced or deleted holds up nothing, and its write is kept", async () => {
    const { server, client, files } = await start();
    const [large, small, scan] = [1, 2, 3].map(() => files.add(randomBytes(1))) as [string, string, string];
    const writes: Write[] = [client.update("job", { id: 1, title: "report", cover: large })];
    (await server.nth(large)).end(new UploadRefused("too large"));
    await expect.poll(() => files.get(large)?.status).toBe("failed");
    writes.push(client.update("job", { id: 1, cover: small }));
    (await server.nth(small)).end();
    writes.push(client.write((rows) => [7, 8].map((id) => rows.insert("scan", { id, file: id === 7 ? scan : null }))));
    writes.push(client.delete("scan", { id: 7 }));
    (await server.nth(scan)).end(new UploadRefused("too large"));
    expect(await codes(writes)).toEqual(["upload", "saved", "upload", "saved"]);
    expect(await rig.saved("SELECT title || cover FROM job UNION SELECT file FROM scan")).toEqual([`boiler${small}`]);

    await expect.poll(() => files.current).toEqual([]);
    const retry = client.keptWrites[0]!.retry();
    (await server.nth(large, 2)).end();
    expect(await codes([retry])).toEqual(["saved"]);
    expect(await rig.saved("SELECT title || cover FROM job")).toEqual([`report${large}`]);
  });

  test("a condition keeps no write from being kept, and no delete from calling off an upload", async () => {
    const { client, files, attach } = await start();
    const cover = files.add(randomBytes(1));
    client.update("job", { id: 1, cover });
    const report = client.update("job", { id: 1, title: "report" }, { ifUnchanged: ["title", "cover"] });
    const { id } = attach();
    await report.queued;
    await files.get(cover)!.cancel();
    const removal = client.delete("photo", { id }, { ifUnchanged: ["file"] });
    expect(await codes([report, removal])).toEqual(["changed", "saved"]);
    expect(client.keptWrites).toMatchObject([{ ops: [{ row: { title: "report" } }, {}] }]);
  });

  test("the delete of a row follows a waiting write that refers to that row", async () => {
    const { server, client, files } = await start();
    await client.insert("scan", { id: 7 }).outcome;
    const file = files.add(randomBytes(1));
    const writes = [client.insert("mark", { id: 1, scan_id: 7, file }), client.delete("scan", { id: 7 })];
    await client.catchUp();
    (await server.nth(file)).end();
    expect(await codes(writes)).toEqual(["saved", "saved"]);
  });

  test("a rejected write keeps its file, which its retry uploads again, and which a discard deletes", async () => {
    const { server, client, files, attach } = await start(true);
    const [first, second] = [attach(undefined, { job_id: 2 }), attach(undefined, { job_id: 2 })];
    await expect.poll(() => client.keptWrites).toHaveLength(2);
    expect(files.current).toMatchObject([{ status: "uploaded" }, { status: "uploaded" }]);
    server.stored.clear();
    await rig.sql("INSERT INTO job VALUES (2)");
    const keptOf = (key: string) => client.keptWrites.find(({ ops }) => JSON.stringify(ops).includes(key))!;
    expect(await keptOf(first.key).retry().outcome).toEqual({ status: "saved" });
    await keptOf(second.key).discard();
    await expect.poll(() => files.current).toEqual([]);
    expect([await savedFiles(), [...server.stored.keys()], client.keptWrites]).toEqual([[first.key], [first.key], []]);
  });
});

test("a write is saved although later ones have passed it, and left more gaps than Postgres remembers", async () => {
  const server = newServer();
  const { client, attach } = load(onFile(new DatabaseSync(":memory:")), server.upload);
  const slow = attach();
  const upload = await server.nth(slow.key);
  server.open = true;
  const others = Array.from({ length: 140 }, (_, i) => {
    const { key, id, outcome } = attach();
    client.update("job", { id: 1, title: key });
    return (i % 2 ? client.delete("photo", { id }) : { outcome }).outcome;
  });
  expect(new Set((await Promise.all(others)).map(({ status }) => status))).toEqual(new Set(["saved"]));
  upload.end();
  expect(await slow.outcome).toMatchObject({ status: "saved" });
  expect(await savedFiles()).toHaveLength(71);
});

test("after a kill at any transaction, a write that was queued is saved once, after its whole file", async () => {
  const bytes = randomBytes(PART_BYTES + 1);
  for (let step = 0, whole = false; !whole; step++) {
    await rig.sql("DELETE FROM photo");
    const [db, server] = [new DatabaseSync(":memory:"), newServer(true)];
    const killed = withResolvers<void>();
    let left = Infinity;
    /** The process dies as it begins a transaction. */
    const dying = sqliteStorage((sql, params) => {
      if (sql.startsWith("BEGIN") && left-- <= 0) return (killed.resolve(), revived.promise);
      return db.prepare(sql).all(...params);
    });
    const revived = withResolvers<never>();
    revived.promise.catch(() => {});
    const first = load({ ...dying, location: async () => `killed at ${step}` }, server.upload);
    await first.client.fetch(q.job);
    onTestFinished(() => revived.reject(new Error("it is dead")));
    left = step;
    const photo = first.attach(bytes);
    let queued = false;
    void photo.queued.then((durable) => (queued = durable));
    const gone = new Promise<true>((resolve) => first.files.subscribe((all) => all.length || resolve(true)));
    whole = !!(await Promise.race([killed.promise, gone]));
    left = whole ? Infinity : left;
    first.client.setOffline(true);

    const second = load(onFile(db), server.upload);
    await second.client.loaded;
    await expect.poll(() => [second.client.status.current.pendingWrites, partsIn(db)]).toEqual([0, []]);
    await second.client.catchUp();
    expect(await savedFiles(), `step ${step}`).toEqual(queued ? [photo.key] : []);
    if (queued) expect(server.stored.get(photo.key)!.equals(bytes)).toBe(true);
    expect(second.client.keptWrites).toEqual([]);
  }
});

test.for(["fails before commits", "fails after commits"] as const)(
  "a disk that %s loses and repeats nothing",
  async (fault) => {
    for (const strikes of ["100", "1100", "11100000", "1111100000000"]) {
      await rig.sql("DELETE FROM photo");
      let calls = 0;
      const [disk, server] = [faultyDisk(false, () => strikes[calls++ % strikes.length] === "1"), newServer(true)];
      const start = () =>
        load(
          disk.driver(() => false),
          server.upload,
        );
      const first = start();
      await first.client.fetch(q.job);
      disk.set(fault);
      const photos = Array.from({ length: 8 }, () => first.attach());
      const queued = await Promise.all(photos.map(({ queued }) => queued));
      await first.client.close();
      disk.set(undefined);

      const { client, files } = start();
      await client.loaded;
      await expect.poll(() => [client.status.current.pendingWrites, files.current]).toEqual([0, []]);
      const saved = await savedFiles();
      for (const [i, { key, outcome }] of photos.entries()) {
        const times = saved.filter((file) => file === key).length;
        const { status } = await outcome;
        const allowed = queued[i] || status === "saved" ? [1] : status === "rejected" ? [0] : [0, 1];
        expect(allowed, `${strikes}: photo ${i} is ${status}`).toContain(times);
        if (times) expect(server.stored.has(key)).toBe(true);
      }
    }
  },
);

test("a backup of the device does not repeat a write, and loses none of its own", async () => {
  const [db, server] = [new DatabaseSync(":memory:"), newServer()];
  const first = load(onFile(db), server.upload);
  await first.client.fetch(q.job);
  const photo = first.attach();
  await photo.queued;
  const backup = db.prepare("SELECT * FROM levada").all();
  first.client.update("job", { id: 1, title: "first" });
  (await server.nth(photo.key)).end();
  await photo.outcome;
  await first.client.close();

  db.exec("DELETE FROM levada");
  for (const row of backup) db.prepare("INSERT INTO levada VALUES (?, ?, ?, ?)").run(...Object.values(row));
  server.open = true;
  const { client } = load(onFile(db), server.upload);
  expect(await client.update("job", { id: 1, title: "second" }).outcome).toEqual({ status: "saved" });
  await expect.poll(() => client.status.current.pendingWrites).toBe(0);
  expect([await savedFiles(), await rig.saved("SELECT title FROM job")]).toEqual([[photo.key], ["second"]]);
});

test("a full disk refuses a file, leaves none of it, and still sends those that it has", async () => {
  const [db, server] = [new DatabaseSync(":memory:"), newServer()];
  const { client, attach } = load(onFile(db), server.upload);
  const fits = attach(randomBytes(PART_BYTES));
  await fits.queued;
  const { page_count: pages } = db.prepare("PRAGMA page_count").get();
  db.exec(`PRAGMA max_page_count = ${pages + 500}`);
  const large = attach(randomBytes(3_000_000));
  expect([await large.queued, await large.outcome]).toMatchObject([false, { status: "rejected", code: "no_room" }]);
  expect([partsIn(db).length, client.status.current.storageError]).toEqual([1, undefined]);

  await client.catchUp();
  await vi.waitUntil(() => !db.isTransaction && (db.exec("CREATE TABLE filler (room)"), true));
  for (const bytes of [100_000, 1000, 10])
    expect(() => {
      for (;;) db.exec(`INSERT INTO filler VALUES (randomblob(${bytes}))`);
    }).toThrow("full");
  (await server.nth(fits.key)).end();
  await expect.poll(savedFiles).toEqual([fits.key]);
});

test("a file that was damaged on the device is not uploaded", async () => {
  const [db, server] = [new DatabaseSync(":memory:"), newServer(true)];
  const { client, files, attach } = load(onFile(db), server.upload, true);
  await attach().queued;
  db.exec("UPDATE levada SET value = '\"AAAA\"' WHERE store = 'meta' AND key BETWEEN 3 AND 1e17");
  client.setOffline(false);
  await expect.poll(() => files.current).toMatchObject([{ status: "failed", error: expect.stringMatching(/damaged/) }]);
  expect([server.stored.size, await savedFiles()]).toEqual([0, []]);
});

test("a close stores a file that is being copied, another name's logout spares it, and its own deletes it", async () => {
  const [db, server] = [new DatabaseSync(":memory:"), newServer()];
  const storage = onFile(db);
  const first = load(storage, server.upload, true);
  const photo = first.attach(randomBytes(3 * PART_BYTES));
  await first.client.close();
  expect(await photo.queued).toBe(true);

  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
  const other = createClient({ ...options, schema, storage, name: "other" });
  await expect(other.logout()).rejects.toMatchObject({ code: "unsaved_writes" });
  await other.close();

  const { client, files } = load(storage, server.upload);
  const upload = await server.nth(photo.key);
  await client.logout();
  expect([upload.signal.aborted, files.current, db.prepare("SELECT * FROM levada").all()]).toEqual([true, [], []]);
});

test("a write follows a rename that comes while it waits", async () => {
  const server = newServer();
  const { client, attach } = load(onFile(new DatabaseSync(":memory:")), server.upload);
  await client.fetch(q.job);
  const photo = attach();
  const upload = await server.nth(photo.key);
  await rig.sql("ALTER TABLE photo RENAME file TO object");
  onTestFinished(async () => void (await rig.sql("ALTER TABLE photo RENAME object TO file")));
  await client.catchUp();
  upload.end();
  expect(await photo.outcome).toMatchObject({ status: "saved" });
  expect(await rig.saved("SELECT object FROM photo")).toEqual([photo.key]);
});

test("a write that was made before a restore is held, however late its upload ends, and its retry runs once", async () => {
  const server = newServer();
  const { client, files, attach } = load(onFile(new DatabaseSync(":memory:")), server.upload);
  await client.fetch(q.job);
  const photo = attach();
  const upload = await server.nth(photo.key);
  const flags = ["--upstream", rig.upstream, "--config", `${rig.files}/levada.json`];
  for (const command of [["pause"], ["resume", "--rows-only", "--skip-ids", "0"]])
    execFileSync(binary, [...command, ...flags], { stdio: "pipe" });
  await expect.poll(async () => (await client.update("job", { id: 1, title: "after" }).outcome).status).toBe("saved");
  for (const kept of client.keptWrites) await kept.discard();

  server.open = true;
  upload.end();
  expect(await photo.outcome).toMatchObject({ code: "held" });
  expect([await savedFiles(), files.current.length]).toEqual([[], 1]);
  expect(await client.keptWrites[0]!.retry().outcome).toEqual({ status: "saved" });
  expect(await savedFiles()).toEqual([photo.key]);
});
