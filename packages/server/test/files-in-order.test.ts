/**
 * Random writes end in the same rows and outcomes with and without files, whatever makes them depend on each other: keys in
 * several spellings, unique values, cascades, triggers, conditions and mutators. LEVADA_SEEDS makes the run longer.
 */
import { DatabaseSync } from "@photostructure/sqlite";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { expect, test } from "vitest";
import { startAttachments } from "../../client/src/attachments.ts";
import { sqliteStorage } from "../../client/src/sqlite.ts";
import type { Write } from "../../client/src/index.ts";
import { sql } from "../src/index.ts";
import { startWorldWithBackend } from "./world-backend.ts";

const seeds = Number(process.env["LEVADA_SEEDS"] ?? 20);
const WRITES = 40;

const ddl = `
  CREATE TABLE folder (id uuid PRIMARY KEY, tag text UNIQUE, file text, total int NOT NULL DEFAULT 0);
  CREATE TABLE note (at numeric(6, 2) PRIMARY KEY, folder_id uuid NOT NULL REFERENCES folder ON DELETE CASCADE,
    tag text REFERENCES folder (tag) ON DELETE SET NULL, amount int NOT NULL, file text, version int NOT NULL DEFAULT 0);
  CREATE TABLE mark (id serial PRIMARY KEY, note_at numeric(6, 2) NOT NULL REFERENCES note ON DELETE RESTRICT, file text);
  CREATE TABLE history (n serial PRIMARY KEY, change text);
  CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.version = OLD.version + 1; RETURN NEW; END';
  CREATE TRIGGER bump BEFORE UPDATE ON note FOR EACH ROW EXECUTE FUNCTION bump();
  CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO history (change) VALUES (TG_OP || (coalesce(to_jsonb(NEW), to_jsonb(OLD)) - 'file' - TG_ARGV[0])::text);
    RETURN NULL;
  END $$;
  CREATE TRIGGER log AFTER INSERT OR UPDATE OR DELETE ON folder FOR EACH ROW EXECUTE FUNCTION log('');
  CREATE TRIGGER log AFTER INSERT OR UPDATE OR DELETE ON note FOR EACH ROW EXECUTE FUNCTION log('');
  CREATE TRIGGER log AFTER INSERT OR UPDATE OR DELETE ON mark FOR EACH ROW EXECUTE FUNCTION log('id');`;

/** The device sees nothing of what these read and write. */
const mutators = {
  total: (tx: any, { id }: { id: string }) =>
    tx.location === "server" &&
    sql(tx, "UPDATE folder SET total = (SELECT coalesce(sum(amount), 0) FROM note) WHERE id = $1", [id]),
  cover: (tx: any, { id, file }: { id: string; file: string }) =>
    tx.location === "server" && sql(tx, "UPDATE folder SET file = $2 WHERE id = $1", [id, file]),
};

const folders = ["a", "b", "c"].map((digit) => `${digit.repeat(8)}-0000-0000-0000-${digit.repeat(12)}`);

function randomness(seed: number) {
  const below = (bound: number) => ((seed = (Math.imul(seed, 1664525) + 1013904223) >>> 0) >>> 8) % bound;
  return { below, pick: <T>(list: readonly T[]) => list[below(list.length)]! };
}

/** Gives a function that makes the next write. `newFile` gives a key, which may be that of a file. */
function writer(client: any, seed: number, newFile: () => string): () => Write {
  const { below, pick } = randomness(seed);
  const [files, marks] = [[] as string[], [] as number[]];
  const file = () => (files[0] && below(4) === 0 ? pick(files) : files[files.push(newFile()) - 1]!);
  const perhapsFile = () => (below(2) ? { file: file() } : {});
  const folder = () => (below(2) ? pick(folders) : pick(folders).toUpperCase());
  const at = () => pick(["1.5", "1.50", "2", "2.0", "3.00"]);
  const tag = () => pick(["red", "blue", null, null]);
  const note = () => ({ at: at(), folder_id: folder(), tag: tag(), amount: below(100), ...perhapsFile() });
  function mark() {
    const write = client.insert("mark", { note_at: at(), ...perhapsFile() });
    marks.push(write.id);
    return write;
  }
  const kinds = [
    () => client.upsert("folder", { id: folder(), tag: tag(), ...perhapsFile() }),
    () => client.delete("folder", { id: folder() }),
    () => client.insert("note", note()),
    () => client.upsert("note", note()),
    () => client.update("note", { at: at(), folder_id: folder(), ...perhapsFile() }),
    () => client.update("note", { at: at(), amount: below(100), file: null }),
    () => client.update("note", { at: "9", amount: below(100), ...perhapsFile() }, { ifUnchanged: ["version"] }),
    () => client.delete("note", { at: at() }),
    () => client.write((rows: any) => (rows.delete("note", { at: "2" }), rows.insert("note", note()))),
    mark,
    () => (marks[0] ? client.delete("mark", { id: pick(marks) }) : mark()),
    () => client.mutate.total({ id: folder() }),
    () => client.mutate.cover({ id: folder(), file: file() }),
  ];
  return () => pick(kinds)();
}

test("random writes end alike with and without files", { timeout: 120_000 + seeds * 10_000 }, async () => {
  const { rig, q, connect } = await startWorldWithBackend(ddl, ["folder", "note", "mark"], mutators);

  async function run(seed: number, withFiles: boolean) {
    await rig.sql(`DELETE FROM mark; DELETE FROM folder;
      INSERT INTO folder (id) VALUES ('${folders.join("'), ('")}'), ('00000000-0000-0000-0000-000000000000');
      INSERT INTO note (at, folder_id, amount) VALUES (9, '00000000-0000-0000-0000-000000000000', 0); DELETE FROM history`);
    await rig.caughtUp();
    const db = new DatabaseSync(":memory:");
    const client = connect(
      seed % 2 ? { storage: sqliteStorage((text, params) => db.prepare(text).all(...params)) } : {},
    );
    await Promise.all([q.folder, q.note, q.mark].map((query) => client.preload(query).complete));
    const [keys, uploaded, timing] = [[] as string[], new Set<string>(), randomness(~seed)];
    const upload = ({ key }: { key: string }) => sleep(timing.below(30)).then(() => uploaded.add(key));
    const attachments = startAttachments(client, { upload });
    const newKey = () => (withFiles ? attachments.add(new Uint8Array(timing.below(3))) : randomUUID());
    const next = writer(client, seed, () => keys[keys.push(newKey()) - 1]!);

    const outcomes: Promise<string>[] = [];
    client.setOffline(seed % 4 < 2);
    for (let i = 0; i < WRITES; i++) {
      outcomes.push(next().outcome.then((outcome) => ("code" in outcome ? outcome.code : outcome.status)));
      if (timing.below(4) === 0) await sleep(timing.below(10));
    }
    client.setOffline(false);
    const codes = await Promise.all(outcomes);
    await client.close();
    const files = await rig.saved(`SELECT concat(id, file) FROM folder UNION ALL SELECT concat(at, file) FROM note
      UNION ALL SELECT concat('mark ', note_at, file) FROM mark`);
    if (withFiles) expect(uploaded, `seed ${seed}`).toEqual(new Set(keys));
    const numbered = files.map((row) => keys.reduce((text, key, i) => text.replace(key, ` file ${i}`), row));
    return { codes, files: numbered.sort(), history: await rig.sql("SELECT change FROM history ORDER BY n") };
  }

  const seen = new Set<string>();
  for (let seed = 1; seed <= seeds; seed++) {
    const plain = await run(seed, false);
    expect(await run(seed, true), `seed ${seed}`).toEqual(plain);
    for (const code of plain.codes) seen.add(code);
  }
  expect([...seen]).toEqual(expect.arrayContaining(["saved", "constraint", "not_found", "missing_id"]));
});
