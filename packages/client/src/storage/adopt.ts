/**
 * Moves a lone IndexedDB database of format 1 into its user's store. No transaction spans two databases, so there are three
 * steps, and each start repeats those that are not done:
 *
 * 1. The lone database is raised to format 2, which shuts out every tab of format 1 for good, and is
 *    claimed for the one database that may take its records. If there is none, an empty one is made, to the same end.
 * 2. One transaction copies the records, and notes that it has. Only after it does any tab read or send them.
 * 3. The lone database is emptied.
 */
import { isFull } from "./device.ts";
import { CLAIMED, STORES, abort, complete, connect, keyIn, keysOf, result } from "./idb.ts";
import { formerOf, placeOf } from "./place.ts";

type Records = readonly (readonly [keys: IDBValidKey[], values: unknown[]])[];

export async function adopt(store: IDBDatabase, database: string): Promise<void> {
  const lone = await connect(formerOf(database), CLAIMED, ({ db }) => db.createObjectStore(database));
  lone.onversionchange = () => lone.close();
  try {
    if (!lone.objectStoreNames.contains(database)) return;
    const { name } = placeOf(database)!;
    const move = async () => copy(await readAll(lone), store, name);
    const moved = await move().catch(async (error) => {
      if (!isFull(error)) throw error;
      // Rows can be synced again, so they make way for the queue. At its quota, Firefox refuses the first deletion.
      await clear(lone, ["log"]).catch(() => clear(lone, ["log"]));
      return move();
    });
    if (moved) await clear(lone, STORES);
  } finally {
    lone.close();
  }
}

function readAll(db: IDBDatabase): Promise<Records> {
  const tx = db.transaction(STORES);
  const read = (records: IDBObjectStore) => Promise.all([result(records.getAllKeys()), result(records.getAll())]);
  return Promise.all(STORES.map((store) => read(tx.objectStore(store))));
}

/**
 * The note is the lone database's id. It differs only if a logout by an earlier release has deleted that database, and a
 * later sign-in has made it anew. What the store has under the name is then from before that logout.
 */
async function copy(records: Records, store: IDBDatabase, name: string): Promise<boolean> {
  if (records.every(([keys]) => keys.length === 0)) return false;
  const [keys, values] = records[STORES.indexOf("meta")]!;
  const id = values[keys.indexOf("id")] ?? "";
  const tx = store.transaction(STORES, "readwrite", { durability: "strict" });
  async function write(): Promise<void> {
    if ((await result(tx.objectStore("meta").get(keyIn(name, "adopted")))) === id) return;
    records.forEach(([keys, values], i) => {
      const target = tx.objectStore(STORES[i]!);
      target.delete(keysOf(name));
      keys.forEach((key, j) => target.put(values[j], keyIn(name, key)));
    });
    tx.objectStore("meta").put(id, keyIn(name, "adopted"));
  }
  await Promise.all([complete(tx), write()]).catch((error) => {
    abort(tx);
    throw error;
  });
  return true;
}

async function clear(db: IDBDatabase, stores: readonly string[]): Promise<void> {
  const tx = db.transaction(stores, "readwrite", { durability: "strict" });
  for (const store of stores) tx.objectStore(store).clear();
  await complete(tx);
}
