/** `ifUnchanged` and `isPending`, against a real node. */
import { expect, test } from "vitest";
import { WebSocket } from "ws";
import { startAttachments } from "../src/attachments.ts";
import type { KeptWrite } from "../src/index.ts";
import { newPhone } from "./memos.ts";
import { restoreRows } from "./restores.ts";
import { startWorld } from "./world.ts";

const sql = `CREATE EXTENSION citext;
  CREATE TABLE job (id serial PRIMARY KEY, status text NOT NULL DEFAULT 'open', report text, price numeric(8, 2),
    twice numeric GENERATED ALWAYS AS (2 * price) STORED, due timestamptz DEFAULT now(), email citext, doc json,
    big jsonb, empty jsonb, docs jsonb[], grid int[], data bytea, span interval, ratio float4);
  INSERT INTO job (price, email, doc, big, empty, docs, grid, data, span, ratio) VALUES (1, 'Ann@x', '{"a":  1.50, "a": 2}',
    '12345678901234567890.10', 'null', ARRAY['null', NULL]::jsonb[], '[0:1]={1,2}', '\\x00ff', '1 day', 0.1);
  INSERT INTO job DEFAULT VALUES`;

async function start(mutators: object = {}) {
  const { rig, schema, q, connect } = await startWorld(sql, ["job"]);
  const client = connect({ mutators });
  await client.preload(q.job).complete;
  return { rig, client, columns: Object.keys(schema.job.columns) };
}

const codes = async (writes: { outcome: Promise<{ status: string; code?: string }> }[]) =>
  (await Promise.all(writes.map(({ outcome }) => outcome))).map(({ status, code }) => code ?? status);

const bump = `CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.version = OLD.version + 1; RETURN NEW; END';
  CREATE TRIGGER bump BEFORE UPDATE ON doc FOR EACH ROW EXECUTE FUNCTION bump()`;

const onStatus = { ifUnchanged: ["status"] };

test("a stale write is kept with its contents, and is saved only if the app says so", async () => {
  const { rig, client, columns } = await start();
  const whole = [1, 2].map((id) => client.update("job", { id, report: "" }, { ifUnchanged: columns }));
  expect(await codes(whole)).toEqual(["saved", "saved"]);

  client.setOffline(true);
  const stale = [
    client.update("job", { id: 1, status: "started", report: "pump" }, onStatus),
    client.delete("job", { id: 1 }, onStatus),
    client.update("job", { id: 2, status: "started" }, onStatus),
  ];
  await rig.sql("UPDATE job SET status = 'invoiced' WHERE id = 1; UPDATE job SET report = 'other' WHERE id = 2");
  client.setOffline(false);
  expect(await codes(stale)).toEqual(["changed", "changed", "saved"]);
  expect(client.keptWrites[0]).toMatchObject({
    message: 'column "status" of job has changed since the device saw it',
    ops: [
      { update: "job", row: { id: 1, status: "started", report: "pump" } },
      { expect: "job", row: { id: 1, status: "open" } },
    ],
  });
  expect(await codes([client.keptWrites[0].retry()])).toEqual(["changed"]);
  expect(await rig.saved("SELECT status FROM job ORDER BY id")).toEqual(["invoiced", "started"]);
  expect(await codes([client.keptWrites[0].retry({ anyway: true })])).toEqual(["saved"]);
  expect(await rig.saved("SELECT report FROM job WHERE id = 1")).toEqual(["pump"]);
});

test("the device's own pending writes fail no condition, and what it cannot know is an error", async () => {
  const { client } = await start();
  client.setOffline(true);
  const job = client.insert("job", { price: "1.005" });
  const { id } = job;
  const writes = [
    job,
    client.update("job", { id, status: "a" }, { ifUnchanged: ["status", "price", "report"] }),
    client.write((rows: any) => {
      rows.update("job", { id, status: "b" }, onStatus);
      rows.update("job", { id, status: "c", span: "P2D" }, onStatus);
    }),
    client.update("job", { id, report: "" }, { ifUnchanged: ["status", "span"] }),
  ];
  const on = (id: number, column: string) => () => client.delete("job", { id }, { ifUnchanged: [column] });
  expect(on(id, "due")).toThrow("Postgres has yet to make job.due");
  expect(on(id, "twice")).toThrow(expect.objectContaining({ code: "not_seen" }));
  expect(on(77, "status")).toThrow("no such row");
  expect(on(1, "statsu")).toThrow("no synced column statsu");
  for (const ifUnchanged of [true, { status: "open" }, new Set(["status"]), "status"])
    expect(() => client.delete("job", { id: 1 }, { ifUnchanged })).toThrow("takes an array of columns");
  expect(() => client.upsert("job", { id: 1 }, onStatus)).toThrow("only an update or a delete");
  const pending = () => [1, id, client.realId(id)].map((id) => client.isPending("job", { id }));
  expect(pending()).toEqual([false, true, true]);

  client.setOffline(false);
  expect(await codes(writes)).toEqual(["saved", "saved", "saved", "saved"]);
  expect(pending()).toEqual([false, false, false]);
  const removal = on(id, "due")();
  expect(pending()).toEqual([false, true, true]);
  expect(await codes([removal])).toEqual(["saved"]);
});

test("a mutator's rows are pending, and a condition that is made in the same turn sees them", async () => {
  const { client } = await start({
    async begin(tx: any, id: number) {
      await Promise.resolve();
      await tx.update("job", { id, status: "begun" });
    },
  });
  client.setOffline(true);
  const heard: boolean[] = [];
  client.onPendingChange(() => heard.push(client.isPending("job", { id: 2 })));
  client.mutate.begin(2);
  await client.update("job", { id: 2, report: "" }, onStatus).queued;
  await client.mutate.begin(1).guess;
  expect(client.inspect().writes[1].ops[1]).toEqual({ expect: "job", row: { id: 2, status: "begun" } });
  expect([heard, client.isPending("job", { id: 1 })]).toEqual([[true, true], true]);
});

test("an edit on top of one that is about to be rejected is rejected too, whatever version has come meanwhile", async () => {
  const { rig, q, connect } = await startWorld(
    `CREATE TABLE doc (id int PRIMARY KEY, body text, file text, version int NOT NULL DEFAULT 0);
    ${bump};
    INSERT INTO doc VALUES (1), (2)`,
    ["doc"],
  );
  const client = connect();
  let finish!: () => void;
  const uploaded = new Promise<void>((resolve) => (finish = resolve));
  const file = startAttachments(client, { upload: () => uploaded }).add(new Uint8Array(1));
  await client.preload(q.doc).complete;
  const edit = (id: number, row: object) => client.update("doc", { id, ...row }, { ifUnchanged: ["version"] });
  const writes = [1, 2].map((id) => edit(id, { body: "mine", file }));
  await rig.sql("UPDATE doc SET body = 'theirs' WHERE id = 1");
  await expect.poll(() => client.fetch(q.doc.where("id", "=", 1))).toMatchObject([{ body: "mine", version: 1 }]);
  writes.push(...[1, 2].map((id) => edit(id, { body: "mine, and more" })));
  finish();
  expect(await codes(writes)).toEqual(["changed", "saved", "changed", "saved"]);
  expect(await rig.saved("SELECT body FROM doc ORDER BY id")).toEqual(["theirs", "mine, and more"]);
  expect(await codes([edit(1, { body: "seen" })])).toEqual(["saved"]);
});

const docs = "CREATE TABLE doc (id int PRIMARY KEY, body text, version int); INSERT INTO doc VALUES (1, '', 1)";
const onVersion = { ifUnchanged: ["version"] };

test.for<[string, (row: any) => object, boolean]>([
  ["a copy that it has edited", (row) => ({ ...row, body: "mine, and more" }), false],
  ["only the version", ({ id, version }) => ({ id, version }), false],
  ["a copy from before a restart", structuredClone, true],
  ["only the version from before a restart", ({ id, version }) => ({ id, version }), true],
])("a form that has %s does not replace a change that it never showed", async ([, hold, restarts]) => {
  const { rig, q, connect } = await startWorld(docs, ["doc"]);
  const phone = newPhone();
  let client = connect({ storage: phone.storage() });
  await client.preload(q.doc).complete;
  client.setOffline(true);
  await client.update("doc", { id: 1, body: "mine", version: 2 }, onVersion).queued;
  const seen = hold((await client.fetch(q.doc))[0]);
  await rig.sql("UPDATE doc SET body = 'theirs', version = 2");
  client.setOffline(false);
  await client.catchUp();
  if (restarts) {
    await client.close();
    client = connect({ storage: phone.storage() });
    await client.preload(q.doc).complete;
  } else await client.keptWrites[0].discard();
  const save = (seen: object) => client.update("doc", { id: 1, body: "more", version: 3 }, { ...onVersion, seen });
  expect(await codes([save(seen)])).toEqual(["changed"]);
  expect(await codes([save({ ...(await client.fetch(q.doc))[0] })])).toEqual(["saved"]);
});

test.for(["has loaded", "is still loading"])(
  "a copy of a rejected mutator's guess replaces no edit after a restart, in a client that %s",
  async (when) => {
    const { rig, q, connect } = await startWorld(docs, ["doc"]);
    const phone = newPhone();
    const mutators = { edit: (tx: any) => tx.update("doc", { id: 1, body: "mine", version: 2 }) };
    const first = connect({ storage: phone.storage(), mutators });
    await first.preload(q.doc).complete;
    first.setOffline(true);
    const write = first.mutate.edit();
    await write.queued;
    const seen = { ...(await first.fetch(q.doc))[0] };
    await rig.sql("UPDATE doc SET body = 'theirs', version = 2");
    first.setOffline(false);
    await write.outcome; // the node has no backend
    await first.close();

    for (const [copy, code] of [
      [seen, "changed"],
      [{ ...seen, body: "theirs" }, "saved"],
    ]) {
      const client = connect({ storage: phone.storage(), mutators });
      const rows = client.preload(q.doc);
      if (when === "has loaded") await rows.complete;
      const edit = client.update("doc", { id: 1, body: "more", version: 3 }, { ...onVersion, seen: copy });
      expect(await codes([edit])).toEqual([code]);
      await rows.complete;
      await client.close();
    }
  },
);

test("a copy of a pending mutator's former guess replaces no edit after a restart", async () => {
  const { rig, q, connect } = await startWorld(`${docs}; ALTER TABLE doc ADD file text`, ["doc"]);
  const phone = newPhone();
  async function raise(tx: any) {
    const [{ version }] = await tx.read(q.doc);
    await tx.update("doc", { id: 1, body: "mine", version: version + 1 });
  }
  const first = connect({ storage: phone.storage(), mutators: { raise } });
  await first.preload(q.doc).complete;
  const file = startAttachments(first, { upload: () => new Promise(() => {}) }).add(new Uint8Array(1));
  first.update("doc", { id: 1, file }); // which holds up the queue
  await first.mutate.raise().guess;
  const seen = { ...(await first.fetch(q.doc))[0] };
  await rig.sql("UPDATE doc SET body = 'theirs', version = 2");
  await expect.poll(() => first.fetch(q.doc)).toMatchObject([{ version: 3 }]);
  await first.close();

  const client = connect({ storage: phone.storage(), mutators: { raise } });
  startAttachments(client, { upload: async () => {} });
  await client.preload(q.doc).complete;
  await client.catchUp();
  const edit = client.update("doc", { id: 1, body: "more", version: 3 }, { ...onVersion, seen });
  expect(await codes([edit])).toEqual(["changed"]);
});

test("an edit of a row that a mutator has only guessed also compares what it replaces", async () => {
  const { q, connect } = await startWorld(docs, ["doc"]);
  const sent: string[] = [];
  class Spy extends WebSocket {
    override send(data: string) {
      sent.push(`${data}`);
      super.send(data);
    }
  }
  const ensure = (tx: any) => tx.insert("doc", { id: 2, body: "", version: 1 });
  const client = connect({ WebSocket: Spy, mutators: { ensure } });
  await client.preload(q.doc).complete;
  client.setOffline(true);
  await client.mutate.ensure().guess;
  const edit = client.update("doc", { id: 2, body: "mine" }, onVersion);
  client.setOffline(false);
  await edit.outcome; // the node has no backend
  const { ops } = JSON.parse(sent.find((text) => text.includes('"expect"'))!);
  expect(Object.assign({}, ...ops.flatMap((op: any) => (op.expect ? op.row : [])))).toEqual({
    id: 2,
    version: 1,
    body: "",
  });
});

test("a form that saves twice on a change that it hides replaces that neither time", async () => {
  const { rig, q, connect } = await startWorld(docs, ["doc"]);
  const client = connect();
  await client.preload(q.doc).complete;
  await rig.sql("UPDATE doc SET body = 'theirs', version = 2");
  await client.catchUp();
  const save = (version: number) =>
    client.update("doc", { id: 1, body: "mine", version: version + 1 }, { ...onVersion, seen: { id: 1, version } });
  expect(await codes([save(1), save(2)])).toEqual(["changed", "changed"]);
  expect(await codes([save(2)])).toEqual(["changed"]);
});

test("a part of a row counts as seen beside a rejected write that hid nothing", async () => {
  const { q, connect } = await startWorld(`${docs}; ALTER TABLE doc ADD CHECK (body <> 'bad')`, ["doc"]);
  const client = connect();
  await client.preload(q.doc).complete;
  const options = { ...onVersion, seen: { id: 1, version: 1 } };
  expect(await codes([client.update("doc", { id: 1, body: "bad", version: 2 }, options)])).toEqual(["constraint"]);
  expect(await codes([client.update("doc", { id: 1, body: "bad", version: 1 })])).toEqual(["constraint"]);
  expect(await codes([client.update("doc", { id: 1, body: "good", version: 2 }, options)])).toEqual(["saved"]);
});

test("a form's write is held if a restore has taken back what the form showed", async () => {
  const { rig, q, connect } = await startWorld(`${docs}, (2, '', 1)`, ["doc"]);
  const client = connect();
  const list = client.watch(q.doc);
  list.subscribe(() => {});
  const forms = await client.fetch(q.doc);
  const { epoch } = client.inspect().position;
  await restoreRows(rig, "UPDATE doc SET body = 'another row' WHERE id = 1");
  await expect.poll(() => client.inspect().position.epoch).not.toBe(epoch);
  await expect.poll(() => list.current.data[0]?.body).toBe("another row");
  const save = (seen: any) => client.update("doc", { id: seen.id, body: "mine" }, { ...onVersion, seen });
  expect(await codes([forms[0], { ...forms[1], body: "draft" }].map(save))).toEqual(["held", "saved"]);
  expect(await codes([save(list.current.data[0])])).toEqual(["saved"]);
});

/** Leaves a phone's writes as format 2 had them. */
function forgetNames({ db }: ReturnType<typeof newPhone>): void {
  db.exec(`DELETE FROM levada WHERE key = 'named';
    UPDATE levada SET value = json_quote(json_remove(value ->> '$', '$.as', '$.ops[1].after') || '')
    WHERE store = 'writes' AND json_type(value) = 'text';
    UPDATE levada SET value = json_set(value, '$.json', json_remove(value ->> 'json', '$.as', '$.ops[1].after') || '')
    WHERE store = 'writes' AND value ->> 'json' IS NOT NULL`);
}

test.for(["queued", "kept"])(
  "the retry of an edit that format 2 had %s waits for the one beneath it",
  async (state) => {
    const { rig, q, connect } = await startWorld(docs, ["doc"]);
    const phone = newPhone();
    const old = connect({ storage: phone.storage() });
    await old.preload(q.doc).complete;
    old.setOffline(true);
    for (const version of [2, 3]) await old.update("doc", { id: 1, body: "mine", version }, onVersion).queued;
    await rig.sql("UPDATE doc SET body = 'theirs', version = 2");
    old.setOffline(state === "queued");
    if (state === "kept") await old.catchUp();
    await old.close();
    forgetNames(phone);

    const client = connect({ storage: phone.storage() });
    await client.catchUp();
    expect(await codes(client.keptWrites.map((kept: KeptWrite) => kept.retry()))).toEqual(["changed", "changed"]);
    await rig.sql("UPDATE doc SET version = 1");
    expect(await codes(client.keptWrites.map((kept: KeptWrite) => kept.retry()))).toEqual(["saved", "saved"]);
  },
);

test("a chain that format 2 has stored outlasts a restart between its edits", async () => {
  const { rig, q, connect } = await startWorld(`${docs}; ${bump}`, ["doc"]);
  const phone = newPhone();
  for (const body of ["first", "second"]) {
    const old = connect({ storage: phone.storage() });
    if (body === "first") await old.preload(q.doc).complete;
    old.setOffline(true);
    await old.loaded;
    await old.update("doc", { id: 1, body }, onVersion).queued;
    await old.close();
  }
  forgetNames(phone);
  await connect({ storage: phone.storage() }).catchUp();
  expect(await rig.saved("SELECT body || version FROM doc")).toEqual(["second3"]);
});
