import { expect, test } from "vitest";
import type { StorageDriver, StorageTransaction } from "../src/index.ts";
import { startDevice, writeBoth } from "./doubted.ts";

/** Fills up as the client gets its first id, and then has room only to store the same commit's state again. */
function withoutRoom(storage: StorageDriver): StorageDriver {
  let [commits, full] = [0, false];
  const limited = (tx: StorageTransaction): StorageTransaction => ({
    ...tx,
    put(store, key, value: any) {
      if (key === "state") {
        full ||= !!value.client;
        if (full && value.commits > commits) throw new DOMException("the disk has no room", "QuotaExceededError");
        commits = value.commits;
      }
      tx.put(store, key, value);
    },
  });
  return {
    ...storage,
    async open(...args) {
      const database = await storage.open(...args);
      return { ...database, transaction: (mode, work) => database.transaction(mode, (tx) => work(limited(tx))) };
    },
  };
}

test("a write that a full device has sent is not applied again after a restore", async () => {
  const { connect, Socket, saved, restoreBehind, storage } = await startDevice((frame) => frame);
  const first = connect({ WebSocket: Socket, storage: withoutRoom(storage()) });
  first.setOffline(true);
  await Promise.all(writeBoth(first).map(({ queued }) => queued));
  first.setOffline(false);
  await restoreBehind({ setOffline: () => first.close() });
  await connect({ storage: storage() }).catchUp();
  expect(await saved(), "the write was applied twice").toEqual(["once", "other"]);
});
