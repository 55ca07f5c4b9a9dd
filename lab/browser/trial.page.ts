/** The trial's half in Chromium. It uses the built package, as an app does, and notes whatever no app should ever see. */
import { createClient, queries, type Client, type Live, type Query, type Result, type Schema } from "@levada/client";
import { count, max, min, sum } from "@levada/client/aggregates";

export type Op = readonly [verb: "insert" | "update" | "delete", table: string, row: Record<string, unknown>];

declare function note(kind: string, what?: string): void;

class WatchedSocket extends WebSocket {
  constructor(...args: ConstructorParameters<typeof WebSocket>) {
    super(...args);
    this.addEventListener("message", ({ data }) => {
      const text = typeof data === "string" ? data : new TextDecoder().decode(data.slice(0, 20)); // or its first part
      if (text.includes('"welcome"')) note("welcome", new URL(this.url).host);
      if (typeof data === "string") return;
      const [kind, flags] = new Uint8Array(data);
      if (kind === 1 && flags! & 64) note("edits"); // a deflated patch is of another kind, and is not counted
    });
  }
}

let client: Client;
let build: (source: string) => Query;
const open = new Map<string, { live: Live<Result<unknown>>; close(): void }>();

const tried = {
  /** Every commit keeps the sum of `mark.total` at 0, so any other sum, or a part of its rows, is a mixed version. */
  start({ marks, ...options }: { url: string[]; token: string; schema: Schema; marks: number }) {
    client = createClient({ ...options, user: 1, WebSocket: WatchedSocket, log() {} });
    const scope = { q: queries(options.schema), count, sum, min, max };
    build = (source) => new Function(...Object.keys(scope), `return ${source}`)(...Object.values(scope));
    for (const table of ["mark", "entry", "plan"]) client.preload(build(`q.${table}`));
    const kept = client.watch(build(`sum(q.mark, "total").local()`));
    client.watch(build("q.mark.local()")).subscribe(({ data }) => {
      const rows = data as { total: number }[];
      const total = rows.reduce((sum, row) => sum + row.total, 0);
      const whole = total === 0 && !kept.current.data && (rows.length === marks || rows.length === 0);
      note(whole ? "version" : "wrong", `${rows.length} rows with the sums ${total} and ${kept.current.data}`);
    });
    client.status.subscribe(({ error, storageError }) => {
      if (storageError || /^bad_/.test(error?.code ?? "")) note("wrong", (storageError ?? error)!.message);
    });
  },

  /** Has just these queries open, and gives their answers as JSON, or the status of those that are not complete. */
  answers(sources: string[]) {
    for (const [source, { close }] of open) if (!sources.includes(source) && open.delete(source)) close();
    return sources.map((source) => {
      const live = open.get(source)?.live ?? client.watch(build(source));
      if (!open.has(source)) open.set(source, { live, close: live.subscribe(() => {}) });
      const { data, status, reason } = live.current;
      const shown = status === "complete" ? data : { status, reason };
      return JSON.stringify(shown, (_, value) => (typeof value === "bigint" ? Number(value) : value));
    });
  },

  /** Gives whether the device has stored the write. */
  write: (ops: Op[]) =>
    client.write((rows) => ops.forEach(([verb, table, row]) => rows[verb](table, row as never))).queued,
  catchUp: () => client.catchUp(),
  pendingWrites: () => client.loaded.then(() => client.status.current.pendingWrites),
};

type Tried = typeof tried;
declare global {
  var tried: Tried;
}
globalThis.tried = tried;
