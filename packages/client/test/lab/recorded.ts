/** A client that tells all that lab/history records, through nothing but its public face. It runs in Node and in a tab. */
import { newJoiner } from "../../../testing/parts.ts";
import { mapValues, toLiteral, type QueryAst } from "../../src/query/ast.ts";
import { toWire } from "../../src/query/names.ts";
import { createClient, type ClientOptions, type Result, type Schema } from "../../src/index.ts";
import type { Op } from "../../src/write/op.ts";
import { fromArray } from "../../src/replica/bytes.ts";
import { enableAggregates } from "../../src/view/aggregate.ts";

/** A line of a history, without its time. The kinds `event` and `problem` are for the run's report instead. */
export type Line = { kind: string } & Record<string, unknown>;

export type RecordedOptions = Pick<ClientOptions<Schema>, "url" | "schema" | "user" | "token"> & {
  /** The address of the lab's relay, which says when each frame arrived. See lab/network/tap.go. */
  tap?: string;
};

const VERBS = ["insert", "update", "upsert", "delete"] as const;
/** None of these is what a fault may cost. */
const NEVER = ["bad_patch", "bad_message", "bad_resume", "write_gap", "unauthorized"];

// A workload's queries are JSON, so no function of the builder loads this.
enableAggregates();

function historyRows({ related = {}, aggregate, group }: QueryAst, answer: unknown): object[] {
  if (aggregate && !group) return [{ values: { [aggregate[0]]: toLiteral(answer) } }];
  return ([answer ?? []].flat() as Record<string, unknown>[]).map((row) => ({
    values: Object.fromEntries(
      Object.entries(row).flatMap(([name, value]) => (name in related ? [] : [[name, toLiteral(value)]])),
    ),
    related: mapValues(related, (child, name) => historyRows(child, row[name])),
  }));
}

function recordedSocket(Base: typeof WebSocket, nextNumber: () => number, record: (line: Line) => void, tap?: string) {
  return class extends Base {
    readonly #socket = nextNumber();
    readonly #join = newJoiner();
    readonly #addr: string;
    #listener: ((event: MessageEvent) => void) | null = null;

    /** It offers no subprotocol, so that the hello passes through `send`. */
    constructor(url: string) {
      super(tap ? url.replace("://", `://${tap}/`) : url);
      this.#addr = new URL(url).host;
      let stamp: object | undefined;
      this.addEventListener("message", (event) => {
        const { data } = event;
        const message = typeof data === "string" ? JSON.parse(data) : undefined;
        if (message?.arrived_us) return void (stamp = message);
        if (!this.#listener) return;
        const body = message ? { message } : { patch: btoa(fromArray(new Uint8Array(data))) };
        record({ kind: "received", socket: this.#socket, ...stamp, ...body });
        this.#listener(event);
      });
      // The client's listener is called from the one above, so that it never sees a stamp.
      Object.defineProperty(this, "onmessage", {
        set: (listener) => {
          this.#listener = listener;
        },
      });
    }

    override send(frame: string | Uint8Array<ArrayBuffer>) {
      const message = JSON.parse(this.#join(frame) ?? "null");
      if (message?.type === "hello") record({ kind: "dialed", addr: this.#addr });
      if (message) record({ kind: "sent", socket: this.#socket, message });
      super.send(frame);
    }
  };
}

/** Sockets and watches are numbered from after `first`, so that a tab's several lives can share a history. */
export function recordedClient(
  { tap, ...options }: RecordedOptions,
  Base: unknown,
  record: (line: Line) => void,
  first = 0,
) {
  let numbered = first;
  const WebSocket = recordedSocket(Base as never, () => ++numbered, record, tap);
  const client = createClient({ ...options, WebSocket, connectOnServer: true });
  const panes = new Map<string, (() => void)[]>();
  const place = () => ({ step: client.inspect().position.step, pending: client.status.current.pendingWrites });

  let before = client.status.current;
  client.status.subscribe((status) => {
    const { connection, error, storageError } = status;
    if (storageError || NEVER.includes(error?.code ?? "") || (connection === "stopped" && error?.code !== "closed"))
      record({ kind: "problem", text: JSON.stringify(status) });
    if (before.connection === "online" && connection === "connecting" && error && client.inspect().leader)
      record({ kind: "event", text: `lost its node: ${error.code}` });
    before = status;
  });

  function watch(ast: QueryAst) {
    const [watch, { text, params }, live] = [++numbered, toWire({}, ast), client.watch({ ast })];
    record({ kind: "watched", watch, query: JSON.parse(text), params: JSON.parse(params) });
    const show = ({ data, status }: Result<unknown>) =>
      record({ kind: "showed", watch, ...place(), complete: status === "complete", rows: historyRows(ast, data) });
    show(live.current);
    return live.subscribe(show);
  }

  return {
    client,
    place,
    /** Replaces the queries of a pane. */
    open(pane: string, queries: readonly QueryAst[]) {
      for (const stop of panes.get(pane) ?? []) stop();
      panes.set(pane, queries.map(watch));
    },
    write(write: number, ops: readonly Op[], expect_rejected: boolean) {
      record({ kind: "wrote", write, ops, expect_rejected });
      const made = client.write((rows) => {
        for (const op of ops) for (const verb of VERBS) if (op[verb]) rows[verb](op[verb], op.row as never);
      });
      const reported = made.outcome.then(({ status, ...problem }) =>
        record({ kind: "reported", write, outcome: status, ...problem, message: undefined }),
      );
      return { queued: made.queued, reported };
    },
    /** It has a node, and waits for nothing. */
    isQuiet() {
      const { connection, pendingWrites } = client.status.current;
      const answered = client.inspect().queries.every(({ status }) => status !== "partial");
      return connection === "online" && pendingWrites === 0 && answered;
    },
  };
}

export type Recorded = ReturnType<typeof recordedClient>;
