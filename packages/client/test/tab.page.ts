/** What a tab runs in the Chromium tests: a client that shows one project, and notes all that passes. */
import { createClient, type Client, type FailedWrite, type Outcome, type Write } from "../src/index.ts";
import { DeviceStorage } from "../src/storage/device.ts";
import { firstState } from "../src/storage/storage.ts";
import { mutators, q, schema } from "./tracker.ts";

function idb<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

const state = {
  client: undefined as unknown as Client<typeof schema, typeof mutators>,
  /** Each title and comment that was ever shown. */
  everShown: new Set<string>(),
  everStopped: false,
  failed: [] as FailedWrite[],
  outcomes: [] as Outcome[],
  openSockets: 0,
  patchBytes: 0,
};

class Counted extends WebSocket {
  constructor(url: string) {
    super(url);
    state.openSockets++;
    this.addEventListener("close", () => state.openSockets--);
    this.addEventListener("message", ({ data }) => (state.patchBytes += data.byteLength ?? 0));
  }
}

let transactions = 0;
IDBDatabase.prototype.transaction = new Proxy(IDBDatabase.prototype.transaction, {
  apply(begin, db, args) {
    const tx: IDBTransaction = Reflect.apply(begin, db, args);
    transactions++;
    for (const end of ["complete", "abort"]) tx.addEventListener(end, () => transactions--);
    return tx;
  },
});

const view = (project: number) => q.issue.where("project_id", "=", project).related("comments");

const tab = Object.assign(state, {
  DeviceStorage,
  firstState,
  view,
  /** Without a token, it is cut off from the network. */
  async start(options: { url: string[]; user: number; token?: string; project?: number }) {
    const { url, user, token = () => new Promise<string>(() => {}), project } = options;
    tab.client = createClient({ url, user, token, schema, mutators, WebSocket: Counted });
    tab.client.onFailedWrite((write) => tab.failed.push(write));
    tab.client.status.subscribe(({ connection }) => (tab.everStopped ||= connection === "stopped"));
    if (project) tab.watch(project);
    await tab.client.loaded;
  },
  watch(project: number) {
    tab.client
      .watch(view(project))
      .subscribe(() => tab.shown(project).texts.forEach((text) => tab.everShown.add(text)));
  },
  shown(project: number) {
    const { data, status } = tab.client.watch(view(project)).current;
    return { status, issues: data.length, texts: data.flatMap((i) => [i.title, ...i.comments.map((c) => c.body)]) };
  },
  follow(write: Write) {
    void write.outcome.then((outcome) => tab.outcomes.push(outcome));
    return write.queued;
  },
  comment(id: number, issue_id: number, body: string, author_id = 1) {
    return tab.follow(tab.client.insert("comment", { id, issue_id, author_id, body }));
  },
  whenNoTransaction(action: () => void) {
    if (transactions === 0) action();
    else setTimeout(() => tab.whenNoTransaction(action));
  },
  async logEntries() {
    const db = await idb(indexedDB.open((await indexedDB.databases())[0]!.name!));
    return idb(db.transaction("log").objectStore("log").count()).finally(() => db.close());
  },
  /** Changes what is stored, behind the client's back. */
  async tamper(store: string, change: (value: never) => unknown) {
    const db = await idb(indexedDB.open((await indexedDB.databases())[0]!.name!));
    const records = db.transaction(store, "readwrite").objectStore(store);
    for (const key of await idb(records.getAllKeys()))
      await idb(records.put(change((await idb(records.get(key))) as never), key));
    await new Promise((resolve) => (records.transaction.oncomplete = resolve));
    db.close();
  },
});

declare global {
  var tab: Tab;
}
type Tab = typeof tab;
globalThis.tab = tab;
