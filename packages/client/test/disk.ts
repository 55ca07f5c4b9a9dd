/** A device whose storage fails as a test tells it to. It is SQLite underneath, also when tabs share it. */
import { DatabaseSync } from "@photostructure/sqlite";
import type { StorageDatabase, StorageDriver, StoreName } from "../src/index.ts";
import { sqliteStorage } from "../src/sqlite.ts";

export const faults = [
  "cannot grow",
  "only deletes",
  "only reads",
  "is down",
  "fails before commits",
  "fails after commits",
] as const;

const noRoom = () => {
  throw Object.assign(new Error("the disk has no room"), { name: "QuotaExceededError" });
};

/** `byChance` says whether a fault that comes and goes strikes now. */
export function faultyDisk(sharedByTabs: boolean, byChance: () => boolean) {
  const db = new DatabaseSync(":memory:");
  const file = sqliteStorage((sql, params) => db.prepare(sql).all(...params)).open("", () => {});
  let fault: (typeof faults)[number] | undefined;
  let planned: readonly [StoreName, typeof fault] | undefined;
  const localStorage: { queued?: boolean; certain?: boolean } = {};

  /** Nothing that a page does reaches the disk once it has `crashed`. Its transactions wait while it is `stalled`. */
  function driver(crashed: () => boolean, stalled?: () => Promise<void> | undefined): StorageDriver {
    function failIf(fails: boolean) {
      if (fails || crashed()) throw new Error("disk I/O error");
    }
    const transaction: StorageDatabase["transaction"] = async (mode, work) => {
      await new Promise(setImmediate);
      if (stalled) await stalled();
      const stored = await file;
      const deleted = new Set<StoreName>();
      const value = await stored.transaction(mode, async (tx) => {
        failIf(fault === "is down");
        const put = fault === "only deletes" || fault === "only reads" ? noRoom : tx.put;
        const remove: typeof tx.delete = (store, ...range) => {
          deleted.add(store);
          tx.delete(store, ...range);
        };
        const done = await work({ ...tx, put, delete: fault === "only reads" ? noRoom : remove });
        failIf(fault === "fails before commits" && byChance());
        return done;
      });
      if (planned && deleted.has(planned[0])) set(planned[1]);
      await new Promise(setImmediate);
      failIf(fault === "fails after commits" && !sharedByTabs && byChance());
      return value;
    };
    const note = sharedByTabs ? localStorage : {};
    return {
      sharedByTabs,
      queueNote: {
        get: () => note.queued,
        set(_, queued, tentative) {
          if (crashed() || (tentative && note.certain)) return;
          [note.queued, note.certain] = [queued, queued && !tentative && sharedByTabs];
        },
      },
      open: async () => (failIf(fault === "is down"), { transaction, close() {} }),
      wipe: async () => db.exec("DELETE FROM levada"),
    };
  }

  function set(next: typeof fault) {
    [fault, planned] = [next, undefined];
    db.exec(`PRAGMA max_page_count = ${next === "cannot grow" ? 1 : 1_000_000}`);
  }
  return {
    made: file,
    driver,
    set,
    afterDeleting: (...plan: NonNullable<typeof planned>) => void (planned = plan),
  };
}
