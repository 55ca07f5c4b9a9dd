/** Takes the lab's orders, as lab/README.md has them, for the guests of one process. */
import { once } from "node:events";
import { WebSocket } from "ws";
import { mapValues, type QueryAst } from "../../src/query/ast.ts";
import type { Op } from "../../src/write/op.ts";
import type { TableLayout } from "../../src/replica/layout.ts";
import type { Schema } from "../../src/query/schema.ts";
import { claimsOf } from "../../src/sync/token.ts";
import { seeded, withParams, type Values } from "../engine.ts";
import { until, type Draw, type Guest } from "./guest.ts";
import type { RecordedOptions } from "./recorded.ts";

// A guest goes offline before one order in so many, for up to so many orders.
const OFFLINE_ONE_IN = 40;
const LONGEST_OFFLINE = 10;

type Join = { do: "join"; guest: string; token: string; nodes: string[]; tap: string; folder: string; seed: number };
type Act =
  | { do: "open"; guest: string; pane: string; queries: QueryAst[]; params: Values | null }
  | { do: "write"; guest: string; ops: Op[]; expect_rejected: boolean };
export type Order = Join | Act | { do: "settle" } | { do: "end" };
export type Notes = { events: string[]; problems: string[] };

/** An app's schema, as a node describes it. Each column may be null, so that a guess leaves out what the checker does. */
async function askSchema({ nodes, tap, token }: Join): Promise<Schema> {
  const socket = new WebSocket(`ws://${tap}/${nodes[0]}/sync`);
  await once(socket, "open");
  socket.send(JSON.stringify({ type: "hello", protocol: 1, token, queries: [] }));
  const tables = await new Promise<TableLayout[]>((resolve, reject) => {
    socket.on(
      "message",
      (data, binary) => !binary && JSON.parse(String(data)).schema && resolve(JSON.parse(String(data)).schema.tables),
    );
    socket.on("close", () => reject(new Error("the first node gave no schema")));
  });
  socket.close();
  return mapValues(Object.fromEntries(tables.map((table) => [table.name, table])), ({ key, columns }) => ({
    // The key of a table with families ends with a column that has no name, and that no app has.
    key: key.map((at) => columns[at]!.name).filter(Boolean),
    columns: Object.fromEntries(
      columns.map(({ name, type, guarded, default: said }) => [
        name,
        { ...type, nullable: true, guarded, default: said },
      ]),
    ),
  }));
}

/** One guest's orders, in turn. No guest waits for another. */
class Seat {
  readonly #guest: Guest;
  readonly #path: string;
  readonly #draw: Draw;
  #work: Promise<unknown> = Promise.resolve();
  #offlineFor = 0;

  constructor(guest: Guest, path: string, draw: Draw) {
    [this.#guest, this.#path, this.#draw] = [guest, path, draw];
  }

  take(order: Act) {
    this.#work = this.#work.then(() => this.#act(order));
  }

  async #act(order: Act) {
    const guest = this.#guest;
    if (this.#offlineFor > 0) {
      if (--this.#offlineFor === 0) await guest.setOffline(false);
    } else if (this.#draw(OFFLINE_ONE_IN) === 0) {
      this.#offlineFor = 1 + this.#draw(LONGEST_OFFLINE);
      guest.histories[0]!.add({ kind: "event", text: "went offline" });
      await guest.setOffline(true);
    }
    if (order.do === "write") await guest.write(order.ops, order.expect_rejected);
    else
      await guest.open(
        order.pane,
        order.queries.map((query) => withParams(query, order.params ?? {})),
      );
    await guest.upset?.();
  }

  async settle(end: boolean) {
    const guest = this.#guest;
    await this.#work;
    this.#offlineFor = 0;
    await guest.setOffline(false);
    if (!(await until(() => guest.isQuiet()))) guest.histories[0]!.add({ kind: "problem", text: "it never got quiet" });
    if (end) {
      await guest.conclude?.();
      await Promise.all(guest.histories.map((history, i) => history.save(`${this.#path}-${i}`)));
    }
    return guest.histories.map(({ notes }) => ({
      events: notes.events.splice(0),
      problems: notes.problems.splice(0).map((problem) => `${this.#path}: ${problem}`),
    }));
  }
}

export function newSeats(start: (options: RecordedOptions, draw: Draw) => Guest | Promise<Guest>) {
  const seats = new Map<string, Seat>();
  let schema: Schema | undefined;

  async function join(order: Join) {
    schema ??= await askSchema(order);
    const { nodes: url, tap, token } = order;
    const draw = seeded(order.seed);
    const guest = await start({ url, tap, schema, token, user: String(claimsOf(token)!.sub) }, draw);
    seats.set(order.guest, new Seat(guest, `${order.folder}/${order.guest}`, draw));
  }

  return {
    take: (order: Join | Act) => (order.do === "join" ? join(order) : seats.get(order.guest)!.take(order)),
    settle: async (end: boolean): Promise<Notes[]> =>
      (await Promise.all([...seats.values()].map((seat) => seat.settle(end)))).flat(),
  };
}
