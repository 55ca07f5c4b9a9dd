/** A browser that has a queue gets rid of revoked rows, and takes little room to do so. */
import { expect, test } from "vitest";
import { cell, item } from "../src/replica/bytes.ts";
import { Replica } from "../src/replica/replica.ts";
import type { StorageTransaction } from "../src/storage/driver.ts";
import { RECORD_BYTES, purge, putEntry, readLog } from "../src/storage/log.ts";
import { drained, setOffline, setUpDevice, shown, status } from "./device.ts";
import { chromium } from "./platforms.ts";

const { rig, applied, blank, load } = setUpDevice(chromium);

/** Notes the most that one transaction puts into the log. */
function measureTransactions() {
  const totals = new WeakMap<IDBTransaction, number>();
  const { put } = IDBObjectStore.prototype;
  const lengthOf = (value: unknown): number =>
    typeof value === "string"
      ? value.length
      : Object.values(value ?? {}).reduce((sum: number, v) => sum + lengthOf(v), 0);
  sessionStorage["most"] = 0;
  IDBObjectStore.prototype.put = function (value, key) {
    const total = (totals.get(this.transaction) ?? 0) + (this.name === "log" ? lengthOf(value) : 0);
    totals.set(this.transaction, total);
    sessionStorage["most"] = Math.max(sessionStorage["most"], total);
    return put.call(this, value, key);
  };
}

async function storesSecret() {
  const device = await tab.openStorage('levada ["","1"]');
  const log = await device.run("read", (tx) => tx.range("log", 0, Number.MAX_SAFE_INTEGER)).finally(device.close);
  return JSON.stringify(log).includes("a secret");
}

test("a revoked row leaves IndexedDB at the next start, offline and with a queue, one record at a time", async () => {
  await rig()
    .sql(`INSERT INTO comment SELECT n, 100 + n % 30, 1, repeat(md5(n::text), 30) FROM generate_series(10, 3000) n;
    UPDATE comment SET body = 'a secret' WHERE issue_id = 100; DELETE FROM audit`);
  await rig().caughtUp();
  const page = await blank();
  await page.addInitScript(measureTransactions);
  await load(page);
  await expect.poll(() => page.evaluate(storesSecret)).toBe(true);
  await rig().sql("UPDATE issue SET project_id = 1000 WHERE id = 100"); // a project that is hidden
  await page.evaluate(() => tab.client.catchUp());
  await setOffline(page, true);
  await page.evaluate(() => tab.comment(1, 110, "queued"));
  const { texts } = await shown(page);

  await load(page, { cutOff: true });
  await page.evaluate(() => tab.client.update("issue", { id: 110, status: 1 }).queued);
  await expect.poll(() => page.evaluate(storesSecret)).toBe(false);
  expect(Number(await page.evaluate(() => sessionStorage["most"]))).toBeLessThan(1.1 * RECORD_BYTES);
  await load(page, { cutOff: true });
  expect((await shown(page)).texts).toEqual(texts);
  expect((await status(page)).storageError).toBeUndefined();
  await drained(await load(page));
  expect(await applied()).toEqual(["1"]);
});

const text = { kind: "text", name: "text" };
const layout = JSON.stringify({
  tables: [{ id: 1, name: "note", key: [0], columns: ["id", "body"].map((name) => ({ name, type: text })) }],
});
const put = (id: string, body: string) => item(1, cell(id) + cell(body));

test.for([
  ["short records", true, false],
  ["a snapshot", true, true],
  ["an earlier release's long record", false, false],
  ["an earlier release's snapshot", false, true],
] as const)(
  "a purge of %s leaves the same rows to a new tab, and to one that is behind",
  async ([, short, snapshot]) => {
    const log = new Map<number, unknown>();
    const keysIn = (after: number, upTo: number) =>
      [...log.keys()].filter((key) => after < key && key <= upTo).sort((a, b) => a - b);
    const tx: StorageTransaction = {
      fractionalKeys: true,
      get: async () => undefined,
      range: async (_, after, upTo) => keysIn(after, upTo).map((key) => [key, log.get(key)]),
      put: (_, key, value) => void log.set(key as number, value),
      delete: (_, after, upTo) => keysIn(after, upTo).forEach((key) => log.delete(key)),
    };
    const many = Array.from({ length: 1000 }, (_, n) => put(`${n}`, "x".repeat(1000))).join("");
    const all = { layout, deletes: "", puts: put("secret key", "secret") + many + put("edited", "secret") };
    const first = snapshot ? { snapshot: all, changes: [{ deletes: item(1, cell("secret too")), puts: "" }] } : {};
    putEntry({ ...tx, fractionalKeys: short }, { commit: 2, changes: [all], snapshot: undefined, ...first });
    const read = await readLog(tx, 0);
    const later = [
      { deletes: item(1, cell("secret key")) + item(1, cell("7")), puts: put("edited", "public") },
      { deletes: "", puts: put("7", "x".repeat(1000)) },
    ];
    later.forEach((change, i) => putEntry(tx, { commit: 3 + i, changes: [change], snapshot: undefined }));
    async function digestFrom(commits: number) {
      const replica = new Replica(layout);
      for (const change of [...(commits ? read : []), ...(await readLog(tx, commits))]) replica.apply(change);
      return replica.digest;
    }
    const digest = await digestFrom(0);

    await purge(async (_, work) => {
      if (short) expect([await digestFrom(0), await digestFrom(2)]).toEqual([digest, digest]);
      return work(tx);
    });
    expect([await digestFrom(0), await digestFrom(2)]).toEqual([digest, digest]);
    const records = Array.from(log.values(), (record) => JSON.stringify(record));
    expect(records.filter((record) => record.includes("secret") || record.length > 1.1 * RECORD_BYTES)).toHaveLength(0);
  },
);
