/** What a tab or a process runs in the tests of storage: a client that shows one project, and notes all that passes. */
import {
  createClient,
  type Client,
  type FailedWrite,
  type Outcome,
  type StorageDatabase,
  type StorageDriver,
  type StoreName,
  type Write,
} from "../src/index.ts";
import { startAttachments, UploadRefused, type Attachments, type Upload } from "../src/attachments.ts";
import { newDevice } from "../src/storage/device.ts";
import { firstState } from "../src/storage/storage.ts";
import type { TokenSource } from "../src/sync/token.ts";
import { mutators, q, schema } from "./tracker.ts";

const view = (project: number) => q.issue.where("project_id", "=", project).related("comments");

const serialId = { ...schema.comment.columns.id, serial: true };
const withSerial = { ...schema, comment: { ...schema.comment, columns: { ...schema.comment.columns, id: serialId } } };

const END = Number.MAX_SAFE_INTEGER;

export function makeTab(driver: StorageDriver, Socket: typeof WebSocket) {
  const state = {
    client: undefined as unknown as Client<typeof schema, typeof mutators>,
    files: undefined as unknown as Attachments,
    /** What the attachments are uploaded with. It does not end, unless a test replaces it. */
    upload: (_upload: Upload) => new Promise<unknown>(() => {}),
    UploadRefused,
    /** Each title and comment that was ever shown. */
    everShown: new Set<string>(),
    everStopped: false,
    failed: [] as FailedWrite[],
    outcomes: [] as Outcome[],
    openSockets: 0,
    patchBytes: 0,
    /** Of the latest socket that opened. */
    subprotocol: "",
  };

  class Counted extends Socket {
    constructor(url: string, protocols?: string[]) {
      super(url, protocols);
      state.openSockets++;
      this.addEventListener("open", () => (state.subprotocol = this.protocol));
      this.addEventListener("close", () => state.openSockets--);
      this.addEventListener("message", ({ data }) => (state.patchBytes += data.byteLength ?? 0));
    }
  }

  let db: StorageDatabase;
  const storage: StorageDriver = { ...driver, open: async (name, wiped) => (db = await driver.open(name, wiped)) };
  const tab = Object.assign(state, {
    firstState,
    view,
    /** Without a token, it is cut off from the network. */
    async start(options: {
      url: string[];
      user: number;
      app?: string;
      name?: string;
      token?: TokenSource;
      project?: number;
      serial?: boolean;
      fallback?: boolean;
      attachments?: boolean;
    }) {
      const { url, user, app, name, token = () => new Promise<string>(() => {}), project } = options;
      tab.client = createClient({
        url,
        user,
        app,
        name,
        token,
        schema: options.serial ? withSerial : schema,
        mutators,
        storage,
        WebSocket: Counted,
        fetch: options.fallback ? fetch : false,
        connectOnServer: true,
      });
      if (options.attachments) tab.files = startAttachments(tab.client, { upload: (upload) => tab.upload(upload) });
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
    openStorage: async (name: string) => newDevice(driver, name, () => {}),
    async records(store: StoreName, after = 0) {
      return (await db.transaction("read", (tx) => tx.range(store, after, END))).length;
    },
    /** Changes what is stored, behind the client's back. */
    async tamper(store: StoreName, change: (value: never) => unknown) {
      await db.transaction("durable write", async (tx) => {
        const names = store === "meta" ? ["state", "last", "queries"] : [];
        for (const name of names) tx.put(store, name, change((await tx.get(store, name)) as never));
        for (const [key, value] of await tx.range(store, 0, END)) tx.put(store, key, change(value as never));
      });
    },
  });
  return tab;
}

declare global {
  var tab: ReturnType<typeof makeTab>;
}
