/** What the lab asks of a guest, and a guest in Node. */
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocket } from "ws";
import type { QueryAst } from "../../src/query/ast.ts";
import type { Op } from "../../src/write/op.ts";
import { History } from "./history.ts";
import { recordedClient, type Recorded, type RecordedOptions } from "./recorded.ts";

const PATIENCE_MS = 60_000;

export type Draw = (below: number) => number;

/** Each call waits for the one before. */
export interface Guest {
  readonly histories: readonly History[];
  open(pane: string, queries: readonly QueryAst[]): unknown;
  write(ops: readonly Op[], expectRejected: boolean): unknown;
  setOffline(offline: boolean): unknown;
  /** May do it some harm of its own. */
  upset?(): Promise<void>;
  isQuiet(): boolean | Promise<boolean>;
  /** Comes just before the histories are saved. */
  conclude?(): Promise<void>;
}

/** Returns false if that takes too long. */
export async function until(done: () => boolean | Promise<boolean>): Promise<boolean> {
  for (const end = performance.now() + PATIENCE_MS; performance.now() < end; await sleep(20)) {
    if (await done()) return true;
  }
  return false;
}

export class NodeGuest implements Guest {
  readonly histories = [new History({ shared: false })] as const;
  readonly #app: Recorded;

  constructor(options: RecordedOptions) {
    this.#app = recordedClient(options, WebSocket, this.histories[0].add);
  }

  get client() {
    return this.#app.client;
  }

  open(pane: string, queries: readonly QueryAst[]) {
    this.#app.open(pane, queries);
  }

  write(ops: readonly Op[], expectRejected: boolean) {
    return this.#app.write(this.histories[0].writes + 1, ops, expectRejected);
  }

  setOffline(offline: boolean) {
    this.client.setOffline(offline);
  }

  isQuiet() {
    return this.#app.isQuiet();
  }
}
