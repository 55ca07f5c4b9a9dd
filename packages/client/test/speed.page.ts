/** The benchmark's half in Chromium. Times are in milliseconds. */
import { createClient, type Client } from "../src/index.ts";
import { q, schema } from "./tracker.ts";

let client: Client<typeof schema>;
let frameAt = 0;
let checkMs = 0;
let storedAt = 0;

class Timed extends WebSocket {
  constructor(url: string) {
    super(url);
    this.addEventListener("message", () => (frameAt = performance.now()));
  }

  override set onmessage(handle: ((event: MessageEvent) => void) | null) {
    super.onmessage = (event) => {
      handle?.(event);
      checkMs = performance.now() - frameAt;
    };
  }
}

IDBDatabase.prototype.transaction = new Proxy(IDBDatabase.prototype.transaction, {
  apply(begin, db, args) {
    const tx: IDBTransaction = Reflect.apply(begin, db, args);
    tx.addEventListener("complete", () => (storedAt = performance.now()));
    return tx;
  },
});

const top50 = (project: number, status?: number) =>
  (status === undefined ? q.issue : q.issue.where("status", "=", status))
    .where("project_id", "=", project)
    .orderBy("updated_at", "desc")
    .limit(50)
    .related("assignee")
    .related("comments", (comments) => comments.orderBy("id", "desc").limit(3).related("author"));

/** Returns the time from the start of navigation until all rows are held and a top-50 is shown. Without a token there is no network. */
async function start({ url, token }: { url: string[]; token?: string }) {
  client = createClient({ url, user: 1, token: token ?? (() => new Promise(() => {})), schema, WebSocket: Timed });
  const preloads = [q.issue, q.comment, q.person].map((query) => client.preload(query).complete);
  if (token) await Promise.all(preloads);
  else await new Promise((shown) => client.watch(top50(1)).subscribe(({ data }) => data.length === 50 && shown(data)));
  await client.loaded; // a preview may have shown the list earlier
  return { ms: performance.now(), rows: client.inspect().rows };
}

const bench = {
  /** From each patch's arrival to the first listener that heard of it. */
  delays: [] as number[],
  /** The same without the transaction that stores it: decoding, checking, applying, and updating every query. */
  work: [] as number[],

  started: start(JSON.parse(sessionStorage.getItem("options")!)),

  open([project, status]: readonly [number, number?]) {
    const start = performance.now();
    const { data } = client.watch(top50(project, status)).current;
    const ms = performance.now() - start;
    if (data.length !== 50 || !data[0]!.assignee) throw new Error("the answer is not a top-50 with related rows");
    return ms;
  },

  /** Opens 20 lists, four on each of five projects. */
  async keepTwenty() {
    const lists = [1, 2, 3, 4, 5].flatMap((project) => [undefined, 0, 1, 2].map((status) => top50(project, status)));
    await Promise.all(lists.map(client.fetch));
    for (const list of lists) {
      client.watch(list).subscribe(() => {
        if (!frameAt) return;
        bench.delays.push(performance.now() - frameAt);
        bench.work.push(checkMs + performance.now() - storedAt);
        frameAt = 0;
      });
    }
  },
  openQueries: () => client.inspect().queries.length,
};

declare global {
  var bench: Bench;
}
type Bench = typeof bench;
globalThis.bench = bench;
