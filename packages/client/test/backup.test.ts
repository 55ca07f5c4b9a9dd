import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test, vi } from "vitest";
import { WebSocket } from "ws";
import { createClient } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { startRig, tokenFor } from "./rig.ts";

const id = { kind: "int", name: "int8", serial: true, default: true } as const;
const schema = { note: { key: ["id"], columns: { id, body: { kind: "text", name: "text" } } } } as const;

function copyOf(db: InstanceType<typeof DatabaseSync>) {
  const copy = new DatabaseSync(":memory:");
  for (const { name, sql } of db.prepare("SELECT name, sql FROM sqlite_master WHERE type = 'table'").all()) {
    copy.exec(sql);
    for (const row of db.prepare(`SELECT * FROM "${name}"`).all()) {
      const values = Object.values<string>(row);
      copy.prepare(`INSERT INTO "${name}" VALUES (${values.map(() => "?")})`).run(...values);
    }
  }
  return copy;
}

test("a backup from before the first connection repeats no write, and holds up no new one", async () => {
  const rig = await startRig({ sql: "CREATE TABLE note (id bigserial PRIMARY KEY, body text);", more: ["note"] });
  onTestFinished(() => rig.stop());
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const load = (db: InstanceType<typeof DatabaseSync>) =>
    createClient({ ...options, schema, storage: sqliteStorage((sql, params) => db.prepare(sql).all(...params)) });
  const db = new DatabaseSync(":memory:");
  const first = load(db);
  first.setOffline(true);
  const made = first.insert("note", { body: "old" });
  first.update("note", { id: made.id, body: "old, changed" });
  await first.close();

  const failures: string[][] = [];
  for (const life of [0, 1]) {
    const client = load(copyOf(db));
    failures.push([]);
    client.onFailedWrite(({ status, code }) => failures[life]!.push(`${status} ${code}`));
    expect(await client.insert("note", { body: `new ${life}` }).outcome).toMatchObject({ status: "saved" });
    await client.insert("note", { body: "once it has an id" }).outcome;
    await client.close();
  }
  expect(failures).toEqual([[], ["unknown restored", "unknown restored"]]);
  const saved = await rig.saved("SELECT body FROM note WHERE body NOT LIKE 'once%' ORDER BY id");
  expect(saved).toEqual(["old, changed", "new 0", "new 1"]);
  expect(await rig.saved("SELECT last FROM levada.origin ORDER BY xmin::text::int8")).toEqual(["2", "2", "2"]);
});

test("an app that seeds Math.random alike in each run has no write taken for a restored one", async () => {
  const rig = await startRig({ sql: "CREATE TABLE note (id bigserial PRIMARY KEY, body text);", more: ["note"] });
  onTestFinished(() => rig.stop());
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const db = new DatabaseSync(":memory:");
  const storage = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
  for (const body of ["first run", "second run"]) {
    const seeded = vi.spyOn(Math, "random").mockReturnValue(0.123456789);
    const client = createClient({ ...options, schema, storage });
    seeded.mockRestore();
    expect(await client.insert("note", { body }).outcome).toMatchObject({ status: "saved" });
    await client.close();
  }
});

test.for([
  ["one that the backup does not have", 0],
  ["one that the backup has as sent", 1],
] as const)("a rejected write is not taken for saved once %s has acknowledged it", async ([, together]) => {
  const sql = "CREATE TABLE note (id bigserial PRIMARY KEY, body text CHECK (body <> 'bad'));";
  const rig = await startRig({ sql, more: ["note"] });
  onTestFinished(() => rig.stop());
  const db = new DatabaseSync(":memory:");
  let backup: typeof db | undefined;
  let loses = "the next";
  class Socket extends WebSocket {
    override send(frame: string) {
      if (frame.includes('"body":"bad"')) backup ??= copyOf(db);
      if (!frame.includes(loses)) super.send(frame);
    }
  }
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket: Socket, connectOnServer: true };
  const load = (from: typeof db) => {
    const storage = sqliteStorage((text, params) => from.prepare(text).all(...params));
    const client = createClient({ ...options, schema, storage, log() {} });
    onTestFinished(() => void client.close());
    return client;
  };
  const first = load(db);
  await first.fetch({ ast: { from: "note" } });
  const bad = first.insert("note", { body: "bad" });
  if (!together) await bad.outcome;
  const next = first.insert("note", { body: "the next" });
  await bad.outcome;
  loses = "\0";
  [true, false].forEach(first.setOffline); // it is sent again, and now acknowledges the rejection
  await next.outcome;
  await first.close();

  const restored = load(backup!);
  const failures: string[] = [];
  restored.onFailedWrite(({ status }) => failures.push(status));
  await restored.loaded;
  await expect.poll(() => restored.status.current.pendingWrites).toBe(0);
  expect(failures).toEqual(["unknown"]);
});

test("a device with a slow clock may queue writes, and its backup repeats none", async () => {
  const rig = await startRig({ sql: "CREATE TABLE note (id bigserial PRIMARY KEY, body text);", more: ["note"] });
  onTestFinished(() => rig.stop());
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
  const load = (db: InstanceType<typeof DatabaseSync>) =>
    createClient({ ...options, schema, storage: sqliteStorage((sql, params) => db.prepare(sql).all(...params)) });
  const [day, now, db] = [86_400_000, Date.now, new DatabaseSync(":memory:")];
  let slowBy = 100 * day;
  const clock = vi.spyOn(Date, "now").mockImplementation(() => now() - slowBy);
  onTestFinished(() => clock.mockRestore());

  const first = load(db);
  await first.insert("note", { body: "before it knew the time" }).outcome;
  await rig.saved(
    `INSERT INTO levada.origin_horizon SELECT DISTINCT owner, '${(now() - day).toString(36)}' FROM levada.ledger`,
  );
  await rig.saved("DELETE FROM levada.origin");
  first.setOffline(true);
  first.insert("note", { body: "in that run" });
  await first.close();
  for (const body of ["in the next", "after a reset"]) {
    const client = load(db);
    client.setOffline(true);
    client.insert("note", { body }); // before it has read its storage
    await client.close();
    slowBy = 1000 * day;
  }

  // The backup's id has expired, or it would know its writes by their ids.
  const backup = copyOf(db);
  const saved = async (from: typeof db) => {
    const client = load(from);
    await client.insert("note", { body: "before it closes" }).outcome;
    await client.close();
    return rig.saved("SELECT body FROM note WHERE body NOT LIKE 'before%' ORDER BY id");
  };
  const all = ["in that run", "in the next", "after a reset"];
  expect(await saved(db)).toEqual(all);
  await rig.saved("UPDATE levada.ledger SET retired = true");
  expect(await saved(backup)).toEqual(all);
});

async function copies() {
  const rig = await startRig({ sql: "CREATE TABLE note (id bigserial PRIMARY KEY, body text);", more: ["note"] });
  onTestFinished(() => rig.stop());
  const network = { loses: "\0" };
  class Socket extends WebSocket {
    override send(frame: string) {
      if (!frame.includes(network.loses)) super.send(frame);
    }
  }
  const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket: Socket, connectOnServer: true };
  const load = (db: InstanceType<typeof DatabaseSync>) => {
    const storage = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
    const client = createClient({ ...options, schema, storage, log() {} });
    onTestFinished(() => void client.close());
    return client;
  };
  const db = new DatabaseSync(":memory:");
  const client = load(db);
  await client.insert("note", { body: "before" }).outcome;
  return { rig, network, client, db, backup: copyOf(db), load };
}

test("a write is not taken for saved because a copy of the device has used its id", async () => {
  const { rig, network, client: phone, backup, load } = await copies();
  network.loses = "the phone's";
  const insert = phone.insert("note", { body: "the phone's" });
  await insert.queued;
  phone.setOffline(true);
  const tablet = load(backup);
  await tablet.insert("note", { body: "the tablet's" }).outcome;
  await tablet.close();

  network.loses = "\0";
  phone.setOffline(false);
  expect(await insert.outcome).toEqual({ status: "saved", id: 3n });
  expect(await rig.saved("SELECT body FROM note ORDER BY id")).toEqual(["before", "the tablet's", "the phone's"]);
});

test("what a restored device writes before it connects is saved", async () => {
  const { rig, client, backup, load } = await copies();
  for (const body of ["a", "b"]) await client.insert("note", { body }).outcome;
  await client.close();
  const restored = load(backup);
  const writes = ["c", "d", "e"].map((body) => restored.insert("note", { body }).outcome);
  expect((await Promise.all(writes)).map(({ status }) => status)).toEqual(["saved", "saved", "saved"]);
  expect(await rig.saved("SELECT body FROM note ORDER BY id")).toEqual(["before", ..."abcde"]);
});

test.for([
  ["that was lost on its way is saved", false, "saved"],
  ["that the copy has saved is not repeated", true, "unknown"],
] as const)("however many runs a copy of its device has had, a write %s", async ([, copyHasIt, status]) => {
  const { rig, network, client: phone, db, backup, load } = await copies();
  network.loses = "the phone's";
  const write = phone.insert("note", { body: "the phone's" });
  await write.queued;
  phone.setOffline(true);
  await new Promise(setImmediate); // its storage is idle once no microtask is left
  const copy = copyHasIt ? copyOf(db) : backup;
  network.loses = "\0";
  for (let run = 0; run < 10; run++) {
    const tablet = load(copy);
    await tablet.insert("note", { body: "the tablet's" }).outcome;
    await tablet.close();
  }
  phone.setOffline(false);
  expect((await write.outcome).status).toBe(status);
  expect(await rig.saved("SELECT count(*) FROM note WHERE body = 'the phone''s'")).toEqual(["1"]);
});
