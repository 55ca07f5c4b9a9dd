/** The app hears of every rejected write, also if it died just as the rejection was stored. */
import { DatabaseSync } from "@photostructure/sqlite";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { createClient, type FailedWrite, type StorageDriver } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";
import { someIssues, startRig, tokenFor, type Rig } from "./rig.ts";
import { schema } from "./tracker.ts";

let rig: Rig;
beforeAll(async () => void (rig = await startRig({ sql: someIssues })));
afterAll(() => rig.stop());

test.each(["control: just before", "just after"])(
  "the app dies %s the commit that stores a rejection",
  async (when) => {
    const db = new DatabaseSync(":memory:");
    const driver = () => sqliteStorage((sql, params) => db.prepare(sql).all(...params));
    const failed: FailedWrite[] = [];
    const start = (storage: StorageDriver) => {
      const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true, log() {} };
      const client = createClient({ ...options, schema, storage });
      client.onFailedWrite((write) => failed.push(write));
      return client;
    };

    let die!: () => void;
    const dead = new Promise<void>((resolve) => (die = resolve));
    const inner = driver();
    const first = start({
      ...inner,
      async open(name, wiped) {
        const database = await inner.open(name, wiped);
        return {
          ...database,
          async transaction(mode, work) {
            let fatal = false;
            const value = database.transaction(mode, async (tx) => {
              const put: typeof tx.put = (store, key, value) => {
                fatal ||= JSON.stringify(value).includes("forbidden");
                tx.put(store, key, value);
              };
              const value = await work({ ...tx, put });
              if (fatal && when.includes("before")) throw new Error("it has died");
              return value;
            });
            await value.catch(() => {});
            if (!fatal) return value;
            die();
            return new Promise<never>(() => {}); // a dead app hears nothing more
          },
        };
      },
    });
    expect(await first.insert("comment", { id: 1, issue_id: 100, author_id: 2, body: "a long text" }).queued).toBe(
      true,
    );
    await dead;
    void first.close(); // only to end its socket

    const reloaded = start(driver());
    onTestFinished(() => reloaded.close());
    await reloaded.catchUp();
    expect(failed, "what onFailedWrite heard").toMatchObject([
      { code: "forbidden", ops: [{ row: { body: "a long text" } }] },
    ]);
  },
);
