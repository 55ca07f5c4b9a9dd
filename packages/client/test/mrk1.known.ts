import { expect, test, vi } from "vitest";
import { startAttachments } from "../src/attachments.ts";
import type { StorageDriver } from "../src/index.ts";
import { newPhone } from "./memos.ts";
import { startWorld } from "./world.ts";

/** Stores nothing from the first transaction that has marks on, as if the app were killed just before it. */
function killedBeforeMarks(driver: StorageDriver, killed: () => void): StorageDriver {
  let dead = false;
  const guarded = (tx: any) =>
    new Proxy(tx, {
      get:
        (_, name) =>
        (...args: unknown[]) => {
          dead ||= name === "put" && args[1] === "marks";
          if (!dead) return tx[name](...args);
          killed();
          throw new Error("killed");
        },
    });
  return {
    ...driver,
    async open(...args) {
      const db = await driver.open(...args);
      return { transaction: (mode, work) => db.transaction(mode, (tx) => work(guarded(tx))), close: () => db.close() };
    },
  };
}

test("a copy of a pending mutator's former guess replaces no edit after a kill", async () => {
  const sql =
    "CREATE TABLE doc (id int PRIMARY KEY, body text, version int, file text); INSERT INTO doc VALUES (1, '', 1)";
  const { rig, q, connect } = await startWorld(sql, ["doc"]);
  async function raise(tx: any) {
    const [{ version }] = await tx.read(q.doc);
    await tx.update("doc", { id: 1, body: "mine", version: version + 1 });
  }
  const [phone, killed] = [newPhone(), vi.fn()];
  const storage = killedBeforeMarks(phone.storage(), killed);
  const first = connect({ storage, mutators: { raise }, onError() {} });
  await first.preload(q.doc).complete;
  const file = startAttachments(first, { upload: () => new Promise(() => {}) }).add(new Uint8Array(1));
  first.update("doc", { id: 1, file }); // which holds up the queue
  await first.mutate.raise().queued;
  const seen = { ...(await first.fetch(q.doc))[0] };
  await rig.sql("UPDATE doc SET body = 'theirs', version = 2");
  await expect.poll(() => killed).toHaveBeenCalled();
  await first.close();

  const client = connect({ storage: phone.storage(), mutators: { raise } });
  startAttachments(client, { upload: async () => {} });
  await client.preload(q.doc).complete;
  await client.catchUp();
  await client.update("doc", { id: 1, body: "more", version: 3 }, { ifUnchanged: ["version"], seen }).outcome;
  expect(await rig.saved("SELECT body FROM doc"), "the other user's edit is gone").toEqual(["theirs"]);
});
