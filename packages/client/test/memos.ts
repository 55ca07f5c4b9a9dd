/** A rig with a table of memos, and devices that write them. */
import { DatabaseSync } from "@photostructure/sqlite";
import { expect } from "vitest";
import { WebSocket } from "ws";
import type { KeptWrite, StorageDriver } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { startWorld } from "./world.ts";

export async function startMemos(config?: object) {
  const sql = `CREATE TABLE memo (id serial PRIMARY KEY, name text, parent_id int REFERENCES memo);
    CREATE TABLE banned (name text);
    CREATE FUNCTION ban() RETURNS trigger LANGUAGE plpgsql AS
      'BEGIN IF NEW.name IN (TABLE public.banned) THEN RAISE ''banned''; END IF; RETURN NEW; END';
    CREATE TRIGGER ban BEFORE INSERT ON memo FOR EACH ROW EXECUTE FUNCTION ban();
    INSERT INTO banned VALUES ('banned')`;
  const world = await startWorld(sql, ["memo"], config);
  return {
    ...world,
    names: async () => (await world.rig.saved("SELECT name FROM memo ORDER BY id")) ?? [],
    /** Starts a client that has had a patch, and is offline. */
    async offline(storage: StorageDriver | "memory") {
      const client = world.connect({ storage });
      await client.fetch(world.q.memo.limit(1));
      client.setOffline(true);
      await expect.poll(() => client.status.current.connection).toBe("offline");
      return client;
    },
  };
}

/** A phone's SQLite file. `copy` is a backup of it. */
export function newPhone(db = new DatabaseSync(":memory:")) {
  return {
    db,
    storage: () => sqliteStorage((sql, params) => db.prepare(sql).all(...params)),
    copy() {
      const other = new DatabaseSync(":memory:");
      other.exec("CREATE TABLE levada (name TEXT, store TEXT, key, value TEXT, PRIMARY KEY (name, store, key))");
      for (const row of db.prepare("SELECT name, store, key, value FROM levada").all())
        other.prepare("INSERT INTO levada VALUES (?, ?, ?, ?)").run(...(Object.values(row) as string[]));
      return newPhone(other);
    },
  };
}

/** Each kept write as its row's name, and why it is kept. */
export const listOf = ({ keptWrites }: { keptWrites: readonly KeptWrite[] }) =>
  keptWrites.map(({ ops, code, maybeSaved }) => `${(ops![0] as any).row.name} ${code}${maybeSaved ? "?" : ""}`);

export const codesOf = (writes: readonly { outcome: Promise<any> }[]) =>
  Promise.all(writes.map(async ({ outcome }) => (await outcome).code ?? "saved"));

/** A socket that hears nothing more once it has sent a write with this text. */
export const deafAfter = (text: string) =>
  class extends WebSocket {
    deaf = false;
    override send(frame: string) {
      this.deaf ||= frame.includes(text);
      super.send(frame);
    }
    override emit(event: string, ...args: unknown[]) {
      return !(this.deaf && event === "message") && super.emit(event, ...args);
    }
  };
