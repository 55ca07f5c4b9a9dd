import { expect, onTestFinished, test, vi } from "vitest";
import { indexedDBStorage } from "../src/storage/indexeddb.ts";

/** Makes an IndexedDB that aborts so many deletions. */
function abort(deletions: number) {
  const deleteDatabase = vi.fn(() => {
    const request: any = { error: new DOMException("The connection was closed.", "AbortError") };
    queueMicrotask(() => request[deletions-- > 0 ? "onerror" : "onsuccess"]());
    return request;
  });
  vi.stubGlobal("indexedDB", { deleteDatabase });
  onTestFinished(() => void vi.unstubAllGlobals());
  return deleteDatabase;
}

test("a deletion that the browser aborts is made again", async () => {
  const deleteDatabase = abort(1);
  await indexedDBStorage.wipe("user");
  expect(deleteDatabase).toHaveBeenCalledTimes(2);
});

test("a database that cannot be deleted is reported", async () => {
  abort(Infinity);
  await expect(indexedDBStorage.wipe("user")).rejects.toThrow("closed");
});
