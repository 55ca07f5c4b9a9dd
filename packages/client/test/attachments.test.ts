/** Attachments in this process: their order among writes, and what becomes of a write whose file fails. */
import { DatabaseSync } from "@photostructure/sqlite";
import { randomBytes } from "node:crypto";
import pg from "pg";
import { describe, expect, onTestFinished, test, vi } from "vitest";
import { PART_BYTES } from "../src/attach/parts.ts";
import { attachmentsOf, UploadRefused } from "../src/attachments.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { newServer } from "./file-server.ts";
import { codes, connect, load, onFile, q, rig, savedFiles } from "./photos.ts";

describe.each(["the device", "memory"])("in %s", (where) => {
  async function start(open = false) {
    const server = newServer(open);
    const app = load(where === "memory" ? "memory" : onFile(new DatabaseSync(":memory:")), server.upload);
    await app.client.fetch(q.job);
    return { server, ...app };
  }

  test("a row shows from the start to the end, is sent after its upload, and holds up later writes", async () => {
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
    const later = client.update("job", { id: 1, title: "done" });
    await later.queued;
    expect(client.status.current).toMatchObject({ pendingWrites: 2, waitingFor: { key: photo.key } });
    expect([await savedFiles(), await rig.saved("SELECT title FROM job")]).toEqual([[], ["boiler"]]);

    upload.end();
    expect([await later.outcome, client.status.current.waitingFor]).toEqual([{ status: "saved" }, undefined]);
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
    expect(await rig.saved("SELECT coalesce(cover, 'none') FROM job")).toEqual(["none"]);
    (await server.nth(keys[0]!)).end();
    await writes[1]!.outcome;
    expect(await rig.saved("SELECT cover FROM job")).toEqual([keys[1]]);
  });

  test("a mutator waits for its file, and so does every later one", async () => {
    const { server, client, files, photos } = await start();
    const file = files.add(randomBytes(1));
    const writes = [client.mutate.snap({ id: 7, file }), client.mutate.print({ photo: 8 })];
    const upload = await server.nth(file);
    expect([photos.current.data.length, client.status.current.pendingWrites]).toEqual([1, 2]);
    upload.end();
    // There is no backend.
    for (const { outcome } of writes) expect(await outcome).toMatchObject({ status: "rejected" });
    expect(client.keptWrites.map(({ mutator }) => mutator)).toEqual(["snap", "print"]);
  });

  test("the delete of a pending row cancels nothing, so the file can move to another row", async () => {
    const { server, client, attach } = await start();
    const { key: file, ...photo } = attach();
    const upload = await server.nth(file);
    const writes = [photo, client.delete("photo", { id: photo.id }), client.insert("scan", { id: 7, file })];
    upload.end();
    expect(await codes(writes)).toEqual(["saved", "saved", "saved"]);
    expect([await savedFiles(), await rig.saved("SELECT file FROM scan")]).toEqual([[], [file]]);
    expect([...server.stored.keys()]).toEqual([file]);
  });

  test("a write that the upload makes comes after the one that waits for it", async () => {
    const app = load(where === "memory" ? "memory" : onFile(new DatabaseSync(":memory:")), async () => {
      app.client.write((rows) => rows.update("job", { id: 1, title: "ready" }));
    });
    await app.client.update("job", { id: 1, title: "uploading", cover: app.files.add(randomBytes(1)) }).outcome;
    await app.client.catchUp();
    expect(await rig.saved("SELECT title FROM job")).toEqual(["ready"]);
  });

  test("an upload that awaits a write is given up with that cause", async () => {
    const app = load(where === "memory" ? "memory" : onFile(new DatabaseSync(":memory:")), () => app.client.catchUp());
    const timers = vi.spyOn(globalThis, "setTimeout");
    onTestFinished(() => timers.mockRestore());
    app.attach();
    const isSilence = ([, , reason]: unknown[]) => /no progress/.test(String(reason));
    const [expire, , ...reason] = await vi.waitUntil(() => timers.mock.calls.find(isSilence), 60_000);
    expire(...reason);
    await expect.poll(() => app.client.status.current.waitingFor?.error).toMatch(/must not await a write or catchUp/);
  });

  test("the writes of a cancelled file are kept, at any stage, and the queue goes on", async () => {
    const { server, client, files, photos, attach } = await start();
    const [atOnce, underWay] = [attach(), attach()];
    const edit = client.update("photo", { id: atOnce.id, caption: "blurred" });
    void files.get(atOnce.key)!.cancel();
    const upload = await server.nth(underWay.key);
    client.setOffline(true);
    await files.get(underWay.key)!.cancel();
    await expect.poll(() => [photos.current.data, files.current, upload.signal.aborted]).toEqual([[], [], true]);
    client.setOffline(false);
    const late = [atOnce, underWay].map(({ key }) => client.update("job", { id: 1, cover: key }));
    const writes = [atOnce, underWay, edit, ...late, client.update("job", { id: 1, title: "done" })];
    expect(await codes(writes)).toEqual(["cancelled", "cancelled", "missing_id", "cancelled", "cancelled", "saved"]);
    expect([client.keptWrites.length, server.tries.length]).toEqual([5, 1]);

    for (const kept of client.keptWrites) await kept.discard();
    expect(await codes([client.update("job", { id: 1, cover: underWay.key })])).toEqual(["cancelled"]);
  });

  test("the queue waits while an upload fails, and says why, and goes on once it is refused", async () => {
    const { server, client, files, attach } = await start();
    const writes = [attach(), client.update("job", { id: 1, title: "done" })] as const;
    const { key } = writes[0];
    (await server.nth(key)).end(new Error("502"));
    await expect.poll(() => files.current).toMatchObject([{ status: "waiting", error: "502" }]);
    await expect.poll(() => client.status.current.waitingFor).toEqual({ key, name: "", error: "502" });
    (await server.nth(key, 2)).end(new UploadRefused("too large"));
    expect(await codes([...writes])).toEqual(["upload", "saved"]);
    expect(client.keptWrites).toMatchObject([{ code: "upload", message: "too large" }]);
    expect(files.current).toMatchObject([{ status: "failed", error: "too large" }]);

    await files.get(key)!.retry();
    (await server.nth(key, 3)).end();
    await client.catchUp();
    expect([await savedFiles(), client.keptWrites]).toEqual([[key], []]);
  });

  test.for(["refused", "cancelled"])("another file under a %s one's key saves its writes", async (end) => {
    const { server, client, files, attach } = await start();
    const photo = attach();
    const edit = client.update("photo", { id: photo.id, caption: "typed" });
    const upload = await server.nth(photo.key);
    const [url, smaller] = [files.get(photo.key)!.url, randomBytes(3)];
    await expect(files.replace(photo.key, smaller)).rejects.toMatchObject({ code: "not_kept" });
    if (end === "refused") upload.end(new UploadRefused("too large"));
    else await files.get(photo.key)!.cancel();
    await edit.outcome;

    await files.replace(photo.key, smaller);
    await expect.poll(() => files.get(photo.key)?.url).toMatch(/^blob:/);
    expect(files.get(photo.key)).toMatchObject({ status: "failed", error: expect.stringMatching(/retried/) });
    expect([files.get(photo.key)!.size, files.get(photo.key)!.url === url]).toEqual([3, false]);
    server.open = true;
    expect(await codes(client.keptWrites.map((kept) => kept.retry()))).toEqual(["saved", "saved"]);
    expect(await rig.saved("SELECT file || caption FROM photo")).toEqual([`${photo.key}typed`]);
    expect(server.stored.get(photo.key)).toEqual(smaller);
  });

  test.for(["retry", "replace"])("%s saves a write whose rejection was already on its way", async (mend) => {
    const { server, client, files, attach } = await start();
    const postgres = new pg.Client(rig.upstream);
    await postgres.connect();
    onTestFinished(() => postgres.end());
    await postgres.query("BEGIN; SELECT FROM job FOR UPDATE");
    client.update("job", { id: 1, title: "waits for the lock" });
    const photo = attach();
    (await server.nth(photo.key)).end(new UploadRefused("too large"));
    await expect
      .poll(() => [files.get(photo.key)?.status, client.status.current.waitingFor])
      .toEqual(["failed", undefined]);
    await client.insert("scan", { id: 1 }).queued; // by now the stand-in has been sent

    server.open = true;
    const mended = mend === "retry" ? files.get(photo.key)!.retry() : files.replace(photo.key, randomBytes(1));
    await server.nth(photo.key, 2);
    await postgres.query("COMMIT");
    await mended;
    if (mend === "replace") for (const kept of client.keptWrites) kept.retry();
    await client.catchUp();
    expect([await savedFiles(), client.keptWrites]).toEqual([[photo.key], []]);
  });

  test.for(["refused", "cancelled"])("a saved file whose second upload is %s stops no other write", async (end) => {
    const { server, client, files, attach } = await start();
    const { key, outcome } = attach();
    const edit = client.update("job", { id: 2, cover: key });
    (await server.nth(key)).end();
    await Promise.all([outcome, edit.outcome]);
    const retry = client.keptWrites[0]!.retry();
    const again = await server.nth(key, 2);
    const behind = client.update("job", { id: 1, cover: key });
    await behind.queued;
    if (end === "refused") again.end(new UploadRefused("it exists"));
    else await files.get(key)!.cancel();
    expect(await codes([retry, behind])).toEqual([end === "refused" ? "upload" : end, "saved"]);
    await client.keptWrites[0]!.discard();
    await expect.poll(() => files.current).toEqual([]);
    expect(await codes([client.update("job", { id: 1, cover: key })])).toEqual(["saved"]);
  });

  test("a write may name a file while that leaves the device", async () => {
    const { client, attach } = await start(true);
    for (let ticks = 0; ticks < 40; ticks++) {
      const { key, outcome } = attach();
      await outcome;
      for (let i = 0; i < ticks * ticks; i++) await Promise.resolve();
      expect(await codes([client.update("job", { id: 1, cover: key })]), `after ${ticks}`).toEqual(["saved"]);
    }
  });

  test("a key in a condition names no file", async () => {
    const { client, files } = await start();
    const cover = files.add(randomBytes(1));
    client.update("job", { id: 1, cover });
    const report = client.update("job", { id: 1, title: "report" }, { ifUnchanged: ["title", "cover"] });
    await report.queued;
    await files.get(cover)!.cancel();
    expect(await codes([report])).toEqual(["changed"]);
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

test("a client that has not started attachments shows a waiting write, waits behind it, and can cancel it", async () => {
  const [db, server] = [new DatabaseSync(":memory:"), newServer()];
  const first = load(onFile(db), server.upload);
  await first.client.fetch(q.photo);
  const { key, queued } = first.attach();
  await queued;
  await first.client.close();

  const client = connect(onFile(db));
  const later = client.update("job", { id: 1, title: "done" });
  expect(await client.fetch(q.photo)).toMatchObject([{ file: key }]);
  expect(client.status.current).toMatchObject({ pendingWrites: 2, waitingFor: { key } });
  expect(() => attachmentsOf(client).add(randomBytes(1))).toThrow("startAttachments");
  await attachmentsOf(client).get(key)!.cancel();
  expect([await codes([later]), client.keptWrites[0]!.code]).toEqual([["saved"], "cancelled"]);
});

test("a stored row is never shown without its file", async () => {
  const [db, server] = [new DatabaseSync(":memory:"), newServer()];
  const first = load(onFile(db), server.upload, true);
  await first.attach().queued;
  await first.client.close();
  const { client, files, photos } = load(onFile(db), server.upload, true);
  const seen: unknown[] = [];
  photos.subscribe(({ data }) => seen.push(...data.map(({ file }) => files.get(file)?.status)));
  await client.loaded;
  expect(seen).toEqual(["waiting"]);
});

test("a thousand files may wait, and are copied in a few transactions", async () => {
  const db = new DatabaseSync(":memory:");
  let commits = 0;
  const counting = sqliteStorage((sql, params) => ((commits += +(sql === "COMMIT")), db.prepare(sql).all(...params)));
  const { client, attach } = load(counting, newServer().upload, true);
  await client.loaded;
  const photos = Array.from({ length: 1001 }, () => attach());
  expect((await Promise.all(photos.map(({ queued }) => queued))).indexOf(false)).toBe(1000);
  expect(await codes(photos.slice(-1))).toEqual(["too_many_writes"]);
  expect(commits).toBeLessThan(30);
});
