/** The half of features.ts in Chromium. It uses the built package. All pages share the machine's clock. */
import { createClient, queries, type Client, type Mutators, type Schema } from "@levada/client";
import { enterRoom, type Room } from "@levada/client/presence";

interface Start {
  readonly url: string[];
  readonly user: number;
  readonly token: string;
  readonly schema: Schema;
}

export const mutators = { say: (tx, row: object) => tx.insert("said", row as never) } satisfies Mutators<Schema>;

const seen = { node: "", bytes: 0, closedAt: 0, longestTask: 0, made: 0, failed: 0, delays: [] as number[] };
const rooms: Room<object>[] = [];
let client: Client<Schema, typeof mutators>;
let q: any;
let repeated: ReturnType<typeof setInterval>;

function connect(start: Start, storage: "device" | "memory") {
  class WatchedSocket extends WebSocket {
    constructor(...args: ConstructorParameters<typeof WebSocket>) {
      super(...args);
      this.addEventListener("message", ({ data }) => {
        seen.bytes += 2 + (data.byteLength ?? data.length);
        if (/"welcome"/.test(typeof data === "string" ? data : new TextDecoder().decode(data.slice(0, 20))))
          seen.node = new URL(this.url).host;
        if (/session has ended/.test(data)) this.addEventListener("close", () => (seen.closedAt ||= Date.now()));
      });
    }
  }
  q = queries(start.schema);
  return (client = createClient({ ...start, mutators, storage, WebSocket: WatchedSocket, log() {} }));
}

const app = {
  /** Gives the number of rows that were held when the list first had any. */
  async start(start: Start, marks = 0) {
    new PerformanceObserver((list) => {
      for (const task of list.getEntries()) seen.longestTask = Math.max(seen.longestTask, task.duration);
    }).observe({ type: "longtask" });
    connect(start, "device").onFailedWrite(() => seen.failed++);
    let first: number | undefined;
    client.watch(q.doc).subscribe(({ data }: any) => data[0] && (first ??= client.inspect().rows));
    const part = (i: number) => q.mark.where("id", ">", i * 25_000).where("id", "<=", (i + 1) * 25_000);
    await Promise.all(Array.from({ length: marks / 25_000 }, (_, i) => client.preload(part(i)).complete));
    await client.fetch(q.doc);
    return first;
  },
  seen: () => ({ ...seen, ...client.status.current, rows: client.inspect().rows }),
  reset: () => void Object.assign(seen, { bytes: 0, closedAt: 0, longestTask: 0, delays: [] }),
  doc: () => (client.watch(q.doc).current.data as { body: string; status: number }[])[0],
  marked: () => (client.watch(q.mark.where("total", ">", 0).local()).current.data as object[]).length,

  say: (text: string) => void (seen.made++, client.mutate.say({ id: crypto.randomUUID(), text })),
  keepWriting() {
    repeated = setInterval(() => {
      app.say("mutator");
      seen.made++;
      client.insert("said", { id: crypto.randomUUID(), text: "row" } as never);
    }, 50);
  },
  stop: () => clearInterval(repeated),

  /** Each member is a client with a socket of its own. */
  enter(start: Start, state: object = {}) {
    const room = enterRoom(connect(start, "memory"), { table: "doc", key: { id: 1 }, state });
    const known = new WeakSet<object>();
    rooms.push(room);
    room.subscribe(({ others }) => {
      for (const { state } of others) {
        if ("at" in state && !known.has(state)) seen.delays.push(Date.now() - Number(state.at));
        known.add(state);
      }
    });
  },
  keepMoving: () => void (repeated = setInterval(() => rooms.forEach((room) => room.set({ at: Date.now() })), 50)),
  /** For each member: how many others it sees, or why it is refused. */
  rooms: () => rooms.map(({ current }) => current.reason?.code ?? current.others.length),
};

type App = typeof app;
declare global {
  var featured: App;
}
globalThis.featured = app;
