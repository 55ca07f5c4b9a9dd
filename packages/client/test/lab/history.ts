/** One history, in the form of lab/history. */
import { writeFile } from "node:fs/promises";
import { inflateRawSync } from "node:zlib";
import { decodePatch } from "../../src/sync/patch.ts";
import type { Line } from "./recorded.ts";

/** Takes a binary frame in base64. A compressed one has the byte 2 and a varint before its DEFLATE stream. */
function readPatch(base64: string) {
  const frame = Buffer.from(base64, "base64");
  const afterLength = frame.findIndex((byte, i) => i > 0 && byte < 0x80) + 1;
  return decodePatch((frame[0] === 2 ? inflateRawSync(frame.subarray(afterLength)) : frame).toString("latin1"));
}

export class History {
  /** For the run's report. */
  readonly notes = { events: [] as string[], problems: [] as string[] };
  /** How many the app has made, in any tab. */
  writes = 0;
  readonly #lines: [helloOn: unknown, json: string][] = [];
  /** The sockets whose hello has had no answer, each with whether an earlier socket has got a patch since. */
  readonly #unanswered = new Map<unknown, boolean>();
  readonly #shared: boolean;
  /** That of the last hello that was answered. A leader that was frozen may wake to frames on an earlier one. */
  #socket: unknown;
  /** By step. */
  readonly #settled = [0];

  /** A tab that shares its group learns of another's writes a moment after they are made. */
  constructor({ shared }: { shared: boolean }) {
    this.#shared = shared;
  }

  readonly add = (line: Line): void => {
    const { kind, socket, message, patch, text } = line;
    if (kind === "event" || kind === "problem") return void this.notes[`${kind}s`].push(String(text));
    if (kind === "wrote") this.writes++;
    if (kind === "showed") line = { ...line, write: this.#shared ? this.knownAt(line as never) : this.writes };
    const isHello = kind === "sent" && (message as { type: string }).type === "hello";
    if (isHello) this.#unanswered.set(socket, false);
    if (kind === "received" && this.#unanswered.delete(socket)) {
      this.#socket = socket;
      for (const [other, passedOver] of this.#unanswered) if (!passedOver) this.#unanswered.delete(other);
    }
    if (patch && socket === this.#socket) {
      for (const other of this.#unanswered.keys()) this.#unanswered.set(other, true);
      const { fromStep, ledger } = readPatch(String(patch));
      this.#settled[fromStep + 1] = ledger?.last ?? this.#settled[fromStep]!;
    }
    this.#lines.push([
      isHello ? socket : undefined,
      JSON.stringify({ ...line, us: Math.round((performance.timeOrigin + performance.now()) * 1000) }),
    ]);
  };

  /** The last write that a tab knows of. */
  knownAt({ step, pending }: { step: number; pending: number }): number {
    return this.#settled[step]! + pending;
  }

  /**
   * Whatever is added later is left out. A tab's hello is marked as abandoned if it got no answer while another tab's
   * socket went on. A leader that wakes from a freeze may send one before it learns that it was deposed. The checker
   * then judges its position, but does not take it for the end of the new leader's socket.
   */
  save(path: string): Promise<void> {
    this.add({ kind: "ended", stayed: true });
    const lines = this.#lines.map(([helloOn, json]) =>
      this.#shared && this.#unanswered.get(helloOn) ? JSON.stringify({ ...JSON.parse(json), kind: "abandoned" }) : json,
    );
    return writeFile(`${path}.jsonl`, lines.join("\n") + "\n");
  }
}
