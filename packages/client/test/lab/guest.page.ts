/** What each tab of a guest runs. */
import { newDevice } from "../../src/storage/device.ts";
import { indexedDBStorage } from "../../src/storage/indexeddb.ts";
import { recordedClient, type Line, type Recorded, type RecordedOptions } from "./recorded.ts";

/** Records who leads as the browser grants it, so that the checker need not take the client's word. */
function recordLeadership(record: (line: Line) => void) {
  const request = navigator.locks.request.bind(navigator.locks) as (...args: unknown[]) => Promise<unknown>;
  navigator.locks.request = ((name: string, options: unknown, lead: () => unknown) => {
    if (!name.endsWith(" leader")) return request(name, options, ...(lead ? [lead] : []));
    let granted = false;
    const held = request(name, options, () => {
      granted = true;
      record({ kind: "elected" });
      return lead();
    });
    held.catch(() => granted && record({ kind: "deposed" }));
    return held;
  }) as never;
}

const guest = {
  app: undefined as unknown as Recorded,

  /** Each line waits for its answer, so the lines of all tabs have one order, and a crash loses none. */
  start({ options, recorder, first }: { options: RecordedOptions; recorder: string; first: number }) {
    const record = (line: Line) => {
      const request = new XMLHttpRequest();
      request.open("POST", recorder, false);
      request.send(JSON.stringify(line));
    };
    recordLeadership(record);
    guest.app = recordedClient(options, WebSocket, record, first);
  },

  /** What a tab would be told that had slept through every write. */
  async storedOutcomes(): Promise<Line[]> {
    const storage = newDevice(indexedDBStorage, (await indexedDB.databases())[0]!.name!, () => {});
    const seen = { commits: 0, settled: 0, last: 0 };
    const news = await storage.exchange({
      seen,
      adds: [],
      takes: new Map(),
      listed: { writes: [] },
      commit: undefined,
      look: true,
      wantQueries: false,
    });
    return Array.from({ length: news.state.settled }, (_, i) => {
      const { status = "saved", code }: { status?: Line["outcome"]; code?: string } = news.outcomes.get(i + 1) ?? {};
      return { kind: "reported", write: i + 1, outcome: status, code };
    });
  },
};

declare global {
  var guest: Guest;
}
type Guest = typeof guest;
globalThis.guest = guest;
