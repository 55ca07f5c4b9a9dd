/** Attachments on SQLite: what a kill, a fault of the disk, a backup or a restore does at any step. */
import { DatabaseSync } from "@photostructure/sqlite";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { binary } from "../../testing/dev.ts";
import { PART_BYTES } from "../src/attach/parts.ts";
import { createClient } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { faultyDisk } from "./disk.ts";
import { newServer, withResolvers } from "./file-server.ts";
import { webLocks } from "./locks.ts";
import { codes, connect, load, onFile, partsIn, q, rig, savedFiles, schema } from "./photos.ts";
import { tokenFor } from "./rig.ts";

test("after a kill at any transaction, a write that was queued is saved once, after its whole file", async () => {
  const bytes = randomBytes(PART_BYTES + 1);
  let everKept = false;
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
    await second.client.catchUp();
    await expect.poll(() => partsIn(db)).toEqual([]);
    expect(await savedFiles(), `step ${step}`).toEqual(queued ? [photo.key] : []);
    if (queued) expect(server.stored.get(photo.key)!.equals(bytes)).toBe(true);
    // A write whose file was being copied has lost only the file.
    const kept = second.client.keptWrites.map(({ code }) => code);
    expect(queued || step === 0 ? [[]] : [[], ["upload"]]).toContainEqual(kept);
    everKept ||= kept.length > 0;
  }
  expect(everKept).toBe(true);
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
      await client.catchUp();
      for (const kept of client.keptWrites) await kept.discard();
      await expect.poll(() => files.current).toEqual([]);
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
  const { client, files, attach } = load(onFile(db), server.upload);
  const fits = attach(randomBytes(PART_BYTES));
  await fits.queued;
  const { page_count: pages } = db.prepare("PRAGMA page_count").get();
  db.exec(`PRAGMA max_page_count = ${pages + 500}`);
  const large = attach(randomBytes(3_000_000));
  expect(await large.queued).toBe(false);
  await expect
    .poll(() => files.get(large.key))
    .toMatchObject({ status: "failed", error: expect.stringMatching(/no room/) });
  expect([partsIn(db).length, client.status.current.storageError]).toEqual([1, undefined]);

  await server.nth(fits.key);
  await vi.waitUntil(() => !db.isTransaction && (db.exec("CREATE TABLE filler (room)"), true));
  for (const bytes of [100_000, 1000, 10])
    expect(() => {
      for (;;) db.exec(`INSERT INTO filler VALUES (randomblob(${bytes}))`);
    }).toThrow("full");
  (await server.nth(fits.key)).end();
  expect([await codes([fits, large]), await savedFiles()]).toEqual([["saved", "no_room"], [fits.key]]);
});

test("a tab whose device is full sends nothing ahead of a write that waits there for its file", async () => {
  const [disk, server] = [faultyDisk(false, () => false), newServer()];
  const { client, files } = load(
    disk.driver(() => false),
    server.upload,
  );
  await client.fetch(q.job);
  const cover = files.add(randomBytes(1));
  const draft = client.update("job", { id: 1, cover, title: "draft" });
  const upload = await server.nth(cover);
  disk.set("only deletes");
  await rig.sql("INSERT INTO job VALUES (2)");
  await expect.poll(() => client.status.current.storage).toBe("memory");
  const correction = client.update("job", { id: 1, title: "corrected" });
  await correction.queued;
  upload.end();
  expect(await codes([draft, correction])).toEqual(["saved", "saved"]);
  expect(await rig.saved("SELECT title FROM job WHERE id = 1")).toEqual(["corrected"]);
});

test("an upload that a tab had no room to note is noted later, for a leader that has no attachments", async () => {
  vi.stubGlobal("navigator", { locks: webLocks() });
  onTestFinished(() => void vi.unstubAllGlobals());
  const [disk, server] = [faultyDisk(true, () => false), newServer()];
  await connect(disk.driver(() => false)).catchUp();
  const { files, attach } = load(
    disk.driver(() => false),
    server.upload,
  );
  const photo = attach();
  const upload = await server.nth(photo.key);
  await photo.queued;
  disk.set("only deletes");
  upload.end();
  await expect.poll(() => files.get(photo.key)?.status).toBe("uploaded");
  disk.set(undefined);
  expect([await codes([photo]), await savedFiles()]).toEqual([["saved"], [photo.key]]);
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
  await rig.caughtUp();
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
  const { epoch } = client.inspect().position;
  const flags = ["--upstream", rig.upstream, "--config", `${rig.files}/levada.json`];
  for (const command of [["pause"], ["resume", "--rows-only", "--skip-ids", "0"]])
    execFileSync(binary, [...command, ...flags], { stdio: "pipe" });
  await expect.poll(() => client.inspect().position.epoch).not.toBe(epoch);

  server.open = true;
  upload.end();
  expect(await photo.outcome).toMatchObject({ code: "held" });
  expect([await savedFiles(), files.current.length]).toEqual([[], 1]);
  expect(await client.keptWrites[0]!.retry().outcome).toEqual({ status: "saved" });
  expect(await savedFiles()).toEqual([photo.key]);
});

test("no statement runs once a client has closed, though its uploads were reading their files", async () => {
  const db = new DatabaseSync(":memory:");
  const [reading, resumed] = [withResolvers<void>(), withResolvers<void>()];
  let [slow, closed, late] = [false, false, 0];
  const storage = sqliteStorage(async (sql, params) => {
    await new Promise(setImmediate);
    if (slow) await resumed.promise;
    if (closed) late++;
    return db.prepare(sql).all(...params);
  });
  const reads: Promise<unknown>[] = [];
  const { client, attach } = load(storage, ({ bytes }) => {
    if (reads.length === 0) slow = true;
    reads.push(bytes().catch(() => {}));
    reading.resolve();
    return new Promise(() => {});
  });
  await client.fetch(q.job);
  client.setOffline(true);
  for (let i = 0; i < 3; i++) await attach(randomBytes(2 * PART_BYTES)).queued;
  client.setOffline(false);
  await reading.promise;
  const closing = client.close();
  resumed.resolve();
  await closing;
  closed = true;
  await Promise.all(reads);
  expect(late).toBe(0);
});
