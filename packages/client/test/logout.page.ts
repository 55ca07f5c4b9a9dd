/** A tab whose storage can be held up, for the tests of a logout. */
import { createClient, type StorageDriver } from "../src/index.ts";
import { indexedDBStorage } from "../src/storage/indexeddb.ts";
import { schema } from "./tracker.ts";

let release = () => {};
const released = new Promise<void>((resolve) => (release = resolve));
let reach = () => {};
const reached = new Promise<void>((resolve) => (reach = resolve));
let heldAt: "open" | "transaction" | undefined;
const pass = async (step: typeof heldAt) => step === heldAt && (reach(), released);

const storage: StorageDriver = {
  ...indexedDBStorage,
  async open(name, ...rest) {
    await pass("open");
    const db = await indexedDBStorage.open(name, ...rest);
    return { ...db, transaction: (mode, work) => pass("transaction").then(() => db.transaction(mode, work)) };
  },
};

const clients: ReturnType<typeof createClient<typeof schema>>[] = [];
const writes: Promise<boolean>[] = [];

function start(name: string, where: StorageDriver | "memory" = storage) {
  const client = createClient({
    url: "127.0.0.1:1",
    schema,
    name,
    user: 1,
    token: () => new Promise(() => {}),
    storage: where,
  });
  clients.push(client);
  return client;
}

const result = <T>(request: IDBRequest<T>) =>
  new Promise<T>((resolve) => (request.onsuccess = () => resolve(request.result)));

const app = {
  logout: (name = "", discard = false) =>
    start(name)
      .logout({ discard })
      .catch(({ code }) => code),
  /** Logs out, while a lone database is deleted just after it was listed. Gives the databases that are left. */
  async logoutBesideWipe() {
    const lone = 'levada ["other","1"]';
    (await result(indexedDB.open(lone))).close();
    const list = indexedDB.databases.bind(indexedDB);
    indexedDB.databases = () => list().finally(() => result(indexedDB.deleteDatabase(lone)));
    await app.logout();
    return list();
  },
  /** Has a client write that keeps everything in memory. */
  async writeInMemory() {
    await start("", "memory").insert("person", { id: 0, name: "in memory" }).queued;
    while (!(await navigator.locks.query()).held!.length);
  },
  connections: () => clients.map(({ status }) => status.current.connection),
  hold: (step: typeof heldAt) => void (heldAt = step),
  queue: () => start("").insert("person", { id: 0, name: "queued" }).queued,
  /** Starts a client that makes a write, and resolves once storage is held up. */
  async write(closes: boolean) {
    const client = start("");
    writes.push(client.insert("person", { id: writes.length, name: "late" }).queued);
    if (closes) void client.close();
    await reached;
  },
  /** Lets storage go on after a logout, and gives whether each write was queued. A page's later channels hear later. */
  listen() {
    const heard = new Promise((resolve) => (new BroadcastChannel('levada ["","1"] logout').onmessage = resolve));
    app.finish = async () => {
      await heard;
      release();
      await Promise.all(clients.map((client) => client.close()));
      return Promise.all(writes);
    };
  },
  finish: async (): Promise<boolean[]> => [],
  /** For each database, the number of its records. */
  async stored(store: string) {
    const counts = (await indexedDB.databases()).map(async ({ name }) => {
      const db = await result(indexedDB.open(name!));
      return result(db.transaction(store).objectStore(store).count()).finally(() => db.close());
    });
    return Promise.all(counts);
  },
};

declare global {
  var held: typeof app;
}
globalThis.held = app;
