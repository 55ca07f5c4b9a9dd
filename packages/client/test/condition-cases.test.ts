/** The shared cases of `ifUnchanged`, and random histories of devices, tabs, forms and retries, against a real node. */
import { readFileSync } from "node:fs";
import { DatabaseSync } from "@photostructure/sqlite";
import { expect, onTestFinished, test, vi } from "vitest";
import { ref } from "vue";
import { WebSocket } from "ws";
import type { KeptWrite, StorageDatabase, StorageDriver, Write } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { seeded } from "./engine.ts";
import { webLocks } from "./locks.ts";
import { newPhone } from "./memos.ts";
import { startWorld } from "./world.ts";

const [head, ...cases] = readFileSync(new URL("../../../spec/conditions.txt", import.meta.url), "utf8").split(
  "\ncase ",
);
const tables = [...head!.matchAll(/^table (\w+) (.*)$/gm)];
const start = () =>
  startWorld(
    tables.map(([, , sql]) => sql).join(";"),
    tables.map(([, name]) => name!),
  );

const codeOf = (write: Write) => write.outcome.then((outcome) => ("code" in outcome ? outcome.code : outcome.status));

type World = Awaited<ReturnType<typeof start>>;

async function launch({ q, connect }: World, table: string, storage: StorageDriver) {
  const client = connect({ storage });
  const rows = client.watch(q[table]);
  rows.subscribe(() => {});
  await client.fetch(q[table]);
  await client.catchUp();
  return { client, rows };
}

const fetched = async ({ rig }: World, table: string) =>
  JSON.parse((await rig.saved(`SELECT (to_jsonb(t) || '{"id": "1"}')::text FROM ${table} t`))[0]!);

const partOf = (row: any, columns: string[]) => Object.fromEntries(columns.map((column) => [column, row[column]]));

const discardAll = (client: { keptWrites: KeptWrite[] }) => Promise.all(client.keptWrites.map((one) => one.discard()));

/** The ways in which a form may keep its row. */
const holds: Record<string, (row: object) => object> = {
  "the row": (row) => row,
  "a proxy": (row) => ref(row).value,
  "a spread": (row) => ({ ...row }),
  "its JSON": (row) => JSON.parse(JSON.stringify(row)),
};

test.for(Object.keys(holds))("the shared cases, where a form keeps %s", async (hold) => {
  const world = await start();
  const { rig } = world;
  for (const text of cases.filter((text) => hold === "the row" || text.includes("\nform "))) {
    const [title, ...steps] = text.trim().split("\n");
    const table = title!.split(":")[0]!;
    await rig.saved(`DELETE FROM ${table}; INSERT INTO ${table} VALUES (1)`);
    const phone = newPhone();
    let { client, rows } = await launch(world, table, phone.storage());
    const [writes, forms, kept] = [new Map<string, Write>(), new Map<string, object>(), new Map<string, KeptWrite>()];
    for (const step of steps) {
      const [verb, ...words] = step.split(" ") as [string, string, ...string[]];
      const [name] = words;
      const rest = words.join(" ").replace(/(?<!ALTER )TABLE/g, table);
      if (verb === "write" || verb === "insert" || verb === "delete") {
        const [values, , columns, form] = verb === "delete" ? ["{}", ...words.slice(1)] : words.slice(1);
        const options = { ifUnchanged: columns?.split(","), seen: forms.get(form!) };
        writes.set(
          name,
          client[verb === "write" ? "update" : verb](table, { id: "1", ...JSON.parse(values!) }, options),
        );
      } else if (verb === "want") {
        const names = words.map((word) => word.split("=")[0]!);
        const got = await Promise.all(names.map(async (name) => `${name}=${await codeOf(writes.get(name)!)}`));
        expect(got, title).toEqual(words);
        const failed = [...writes.keys()].filter((name) => names.includes(name) && !got.includes(`${name}=saved`));
        failed.forEach((name, i) => kept.set(name, client.keptWrites.at(i - failed.length)));
      } else if (verb === "retry") writes.set(name, kept.get(name)!.retry({ anyway: words[1] === "anyway" }));
      else if (verb === "form") forms.set(name, holds[hold]!(rows.current.data[0]));
      else if (verb === "copy") forms.set(name, partOf(rows.current.data[0], words[1]!.split(",")));
      else if (verb === "fetch") forms.set(name, await fetched(world, table));
      else if (verb === "discard") await discardAll(client);
      else if (verb === "restart") {
        await client.close();
        ({ client, rows } = await launch(world, table, phone.storage()));
      } else if (verb === "sql") await rig.saved(rest);
      else if (verb === "sync") await client.catchUp();
      else if (verb === "has") expect(await rig.saved(`SELECT (${rest})::text FROM ${table}`), title).toEqual(["true"]);
      else client.setOffline(verb === "offline");
    }
    await client.close();
  }
});

/** Storage that the tabs of one device share. */
function newDevice(): StorageDriver {
  const db = new DatabaseSync(":memory:");
  const own = sqliteStorage((sql, params) => db.prepare(sql).all(...params));
  let opened: Promise<StorageDatabase> | undefined;
  async function open(name: string): Promise<StorageDatabase> {
    const database = await (opened ??= own.open(name, () => {}));
    return { transaction: (mode, work) => database.transaction(mode, work), close() {} };
  }
  return { ...own, sharedByTabs: true, open };
}

// Each edit adds a word to the text that it was made on, so the text in Postgres says which edits its maker had seen.
test.for(["plain", "raised", "deferred"])("in %s, no edit replaces one that its maker had not seen", async (table) => {
  vi.stubGlobal("navigator", { locks: webLocks() });
  onTestFinished(() => void vi.unstubAllGlobals());
  const { rig, q, connect } = await start();
  for (let seed = 1; seed <= 8; seed++) {
    const [draw, alone, device] = [seeded(seed), seed <= 2, newDevice()];
    await rig.saved(`DELETE FROM ${table}; INSERT INTO ${table} VALUES (1, '')`);
    const clients = [device, ...(alone ? [] : [device, "memory"])].map((storage) => connect({ storage }));
    const lists = clients.map((client) => client.watch(q[table]));
    for (const list of lists) list.subscribe(() => {});
    await Promise.all(clients.map((client) => client.fetch(q[table]).then(() => client.catchUp())));
    const forms = lists.map((list) => list.current.data[0]);
    const tries: [word: string, Write][] = [];
    for (let step = 0; step < 60; step++) {
      const [at, choice] = [draw(clients.length), draw(12)];
      const [client, shown] = [clients[at], lists[at].current.data[0]];
      if (choice < 6) {
        const seen = choice < 2 && !alone ? forms[at] : choice === 2 ? { ...shown } : undefined;
        const [{ body, version }, word] = [seen ?? shown, `(${step})`];
        const change = { id: "1", body: body + word, ...(table === "plain" && { version: version + 1 }) };
        tries.push([word, client.update(table, change, { ifUnchanged: ["version"], seen })]);
      } else if (choice === 6) client.update(table, { id: "1", status: `s${step}` });
      else if (choice === 7) forms[at] = Object.values(holds)[step % 4]!(shown);
      else if (choice === 8) client.setOffline(draw(3) === 0);
      else if (choice === 9) {
        const kept = client.keptWrites[draw(client.keptWrites.length || 1)];
        if (kept) tries.push([/\(\d+\)$/.exec(kept.ops[0].row.body)![0], kept.retry()]);
      } else await rig.sql("SELECT pg_sleep(0.003)");
    }
    for (const client of clients) client.setOffline(false);
    const codes = await Promise.all(tries.map(([, write]) => codeOf(write)));
    const saved = tries.filter((_, i) => codes[i] === "saved").map(([word]) => word);
    const [body] = await rig.saved(`SELECT body FROM ${table}`);
    expect((body!.match(/\(\d+\)/g) ?? []).toSorted(), `seed ${seed}`).toEqual(saved.toSorted());
    if (alone) expect(saved, `seed ${seed}`).toHaveLength(tries.length);
    await Promise.all(clients.map((client) => client.close()));
  }
});

test.for(["plain", "raised"])("in %s, no form replaces an edit that its row lacked", async (table) => {
  const world = await start();
  for (let seed = 1; seed <= 8; seed++) {
    const [draw, phones] = [seeded(seed), [newPhone(), newPhone()]];
    await world.rig.saved(`DELETE FROM ${table}; INSERT INTO ${table} VALUES (1, '')`);
    const apps = await Promise.all(phones.map((phone) => launch(world, table, phone.storage())));
    const forms = apps.map(({ rows }) => ({ ...rows.current.data[0] }));
    const tries: [word: string, Write][] = [];
    const settle = ({ client }: (typeof apps)[0]) => (client.setOffline(false), client.catchUp());
    for (let step = 0; step < 60; step++) {
      const [at, choice, word] = [draw(2), draw(10), `(${step})`];
      const [{ client }, shown] = [apps[at]!, apps[at]!.rows.current.data[0]];
      if (choice > 0 && choice < 4) forms[at] = draw(3) === 0 ? await fetched(world, table) : { ...shown };
      const row = choice === 0 ? shown : forms[at];
      function save(change: object): Write {
        const seen = choice === 0 ? row : [row, partOf(row, ["id", "version"]), { ...row, ...change }][draw(3)];
        const raised = table === "plain" && { version: row.version + 1 };
        return client.update(table, { id: "1", ...change, ...raised }, { ifUnchanged: ["version"], seen });
      }
      if (choice === 1 || choice === 4) save({ status: word });
      else if (choice < 7 && choice !== 3) tries.push([word, save({ body: row.body + word })]);
      else if (choice === 7) client.setOffline(true);
      else if (choice > 7) await settle(apps[at]!);
      if (choice < 9) continue;
      await discardAll(client);
      await client.close();
      apps[at] = await launch(world, table, phones[at]!.storage());
    }
    await Promise.all(apps.map(settle));
    const codes = await Promise.all(tries.map(([, write]) => codeOf(write)));
    const saved = tries.filter((_, i) => codes[i] === "saved").map(([word]) => word);
    const [body] = await world.rig.saved(`SELECT body FROM ${table}`);
    // A draft may bring back the word of a rejected edit that hid nothing.
    for (const word of saved) expect(body, `seed ${seed}`).toContain(word);
    await Promise.all(apps.map(({ client }) => client.close()));
  }
});

test("each edit of a chain names one write, and an earlier copy of its row names none that could excuse a change", async () => {
  const { rig, q, connect } = await start();
  await rig.sql("INSERT INTO raised VALUES (1); INSERT INTO plain VALUES (1)");
  await rig.caughtUp();
  const sent: string[] = [];

  class Spy extends WebSocket {
    override send(data: string) {
      sent.push(data);
      super.send(data);
    }
  }
  const client = connect({ WebSocket: Spy });
  const [raised, plain] = [client.watch(q.raised), client.watch(q.plain)];
  for (const list of [raised, plain]) list.subscribe(() => {});
  await Promise.all([client.fetch(q.raised), client.fetch(q.plain)]);
  client.setOffline(true);
  const edit = (table: string, change: object, seen?: object): Write =>
    client.update(table, { id: "1", ...change }, { ifUnchanged: ["version"], seen });
  const early = { ...raised.current.data[0] };
  const chain = Array.from({ length: 300 }, (_, i) => edit("raised", { body: `${i}` }));
  const copies = [edit("raised", { body: "early" }, early), edit("plain", { version: 2 })];
  copies.push(edit("plain", { version: 3 }, { ...plain.current.data[0] }));
  expect(() => edit("plain", {}, { id: "2", version: 1 })).toThrow("the row that is written");
  expect(() => edit("plain", {}, { id: "1" })).toThrow("not in seen");
  await rig.sql("UPDATE plain SET version = 2");
  client.setOffline(false);
  expect(new Set(await Promise.all(chain.map(codeOf)))).toEqual(new Set(["saved"]));
  expect(await Promise.all(copies.map(codeOf))).toEqual(["changed", "changed", "changed"]);
  const named = sent.flatMap((text) => (`${text}`.includes('"after"') ? JSON.parse(text).ops : []));
  expect(new Set(named.flatMap((op) => op.after?.length ?? []))).toEqual(new Set([1]));
  expect(named.at(-1)).toEqual({ expect: "plain", row: {} }); // for which an older node rejects the write
});
