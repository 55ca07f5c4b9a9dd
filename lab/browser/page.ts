/** The measurement's half in Chromium. It uses the built package, as an app does. Times are in milliseconds. */
import { createClient, defineSchema, queries, type Client, type Live, type Write } from "@levada/client";
import { count } from "@levada/client/aggregates";

const int = { kind: "int", name: "int4" } as const;
const text = { kind: "text", name: "text" } as const;
const schema = defineSchema({
  issue: {
    key: ["id"],
    columns: {
      id: int,
      uid: { kind: "uuid", name: "uuid" },
      project: int,
      status: int,
      assignee: int,
      title: { ...text, collated: true },
      props: { kind: "json", name: "jsonb" },
      updated: { kind: "timestamp", name: "timestamptz" },
    },
  },
  answer: { key: ["id"], columns: { id: int, body: text } },
});
const q = queries(schema);
const shapes = {
  project: (i: number) => q.issue.where("project", "=", i).orderBy("updated", "desc").limit(50),
  sorted: (i: number) => q.issue.where("assignee", "!=", i).orderBy("title").limit(50),
  substring: (i: number) => q.issue.where("title", "ilike", `%77${i}%`).orderBy("updated", "desc").limit(50),
};
export type Shape = keyof typeof shapes;
const byStatus = count(q.issue, { by: ["status"] });

const sleep = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));
const median = (times: number[]) => times.toSorted((a, b) => a - b)[times.length >> 1]!;
/** Gives the time at which a value first passes the test. It stays subscribed. */
const until = <T>(live: Live<T>, test: (value: T) => boolean) =>
  new Promise<number>((resolve) => {
    const check = (value: T) => test(value) && resolve(performance.now());
    live.subscribe(check);
    check(live.current);
  });
const spell = (rows: readonly { id: number; title: string }[]) => rows.map(({ id, title }) => `${id} ${title}`);

let client: Client<typeof schema>;
let [received, longestTask, openLists] = [0, 0, 0];
let changed = () => {};
new PerformanceObserver((list) => {
  for (const task of list.getEntries()) longestTask = Math.max(longestTask, task.duration);
}).observe({ type: "longtask" });

class CountingSocket extends WebSocket {
  constructor(...args: ConstructorParameters<typeof WebSocket>) {
    super(...args);
    this.addEventListener("message", ({ data }) => (received += data.byteLength ?? data.length));
  }
}

const measured = {
  /** Opens one list, and preloads every row behind it, in parts that fit a query's default budget. No token is no network. */
  async start({ url, token, rows }: { url: string[]; token: string | undefined; rows: number }) {
    const start = performance.now();
    const never = () => new Promise<string>(() => {});
    client = createClient({ url, schema, user: 1, token: token ?? never, WebSocket: CountingSocket });
    const shown = until(client.watch(shapes.project(0)), ({ data }) => data.length > 0);
    const parts = [];
    for (let from = 0; from < rows; from += 25_000)
      parts.push(client.preload(q.issue.where("id", ">=", from).where("id", "<", from + 25_000)).complete);
    const firstRowsMs = (await shown) - start;
    if (!token) await client.loaded;
    else if ((await Promise.all(parts)).includes(false)) throw new Error("a preload was refused");
    return { firstRowsMs, allRowsMs: performance.now() - start };
  },

  /** The time to the answer of a query that was not open: the first of its shape, the second, and the median of the nine after the first. */
  async newQueries(shape: Shape) {
    const [times, answers] = [[] as number[], [] as string[][]];
    for (let i = 0; i < 10; i++) {
      const start = performance.now();
      const live = client.watch(shapes[shape](i).local());
      const close = live.subscribe(() => {});
      const { data } = live.current;
      times.push(performance.now() - start);
      answers.push(spell(data));
      close();
      await sleep(10);
    }
    return { first: times[0], second: times[1], next: median(times.slice(1)), answers };
  },

  /** Keeps one list open for each of the first so many projects. */
  openLists(lists: number) {
    while (openLists < lists) client.watch(shapes.project(openLists++)).subscribe(() => changed());
  },
  openCounts: () => until(client.watch(byStatus), ({ status }) => status === "complete"),

  /** The median time from a write to its list's listener. Row 0 is at the top of the first list. */
  async writes({ samples, settle }: { samples: number; settle: boolean }) {
    const times = [];
    for (let i = 0; i < samples; i++) {
      const shown = new Promise<number>((resolve) => (changed = () => resolve(performance.now())));
      const [title, start] = [`Written ${Math.random()}`, performance.now()];
      const { outcome } = client.update("issue", { id: 0, title });
      times.push((await shown) - start);
      if (measured.list(0)[0] !== `0 ${title}`) throw new Error("a write is not shown");
      if (settle) await outcome;
      await sleep(20);
    }
    return median(times);
  },

  async queue(writes: number) {
    let last: Write | undefined;
    for (let i = 0; i < writes; i++)
      last = client.update("issue", { id: 1 + (i % 999), title: `Queued ${Math.random()}` });
    await last?.queued;
  },

  list: (project: number) => spell(client.watch(shapes.project(project)).current.data),
  counts: () => client.watch(byStatus).current.data.map(({ status, count }) => `${status} ${count}`),
  state: () => ({ received, longestTask, held: client.inspect().tables.find(({ name }) => name === "issue")?.rows }),
  pending: () => client.status.current.pendingWrites,
  catchUp: () => client.catchUp(),
  async answerOf(length: number) {
    const live = client.watch(q.answer.one());
    await until(live, ({ data }) => data?.body.length === length);
    return live.current.data!.body;
  },
};

declare global {
  var measured: Measured;
}
type Measured = typeof measured;
globalThis.measured = measured;
