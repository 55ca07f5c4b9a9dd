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
  readonly #lines: string[] = [];
  readonly #shared: boolean;
  /** The tabs that take themselves for the leader. The last is right. */
  #leaders: unknown[] = [];
  /** That of the leader's last hello. A leader that was frozen may wake to frames on an earlier one. */
  #socket: unknown;
  /** By step. */
  readonly #settled = [0];

  /** A tab that shares its group learns of another's writes a moment after they are made. */
  constructor({ shared }: { shared: boolean }) {
    this.#shared = shared;
  }

  readonly add = (line: Line): void => {
    const { kind, tab, socket, message, patch, text } = line;
    if (kind === "event" || kind === "problem") return void this.notes[`${kind}s`].push(String(text));
    if (kind === "wrote") this.writes++;
    if (kind === "showed") line = { ...line, write: this.#shared ? this.knownAt(line as never) : this.writes };
    if (kind === "elected") this.#leaders.push(tab);
    if (kind === "deposed") this.#leaders = this.#leaders.filter((other) => other !== tab);
    const isHello = kind === "sent" && (message as { type: string }).type === "hello";
    if (isHello && tab === this.#leaders.at(-1)) this.#socket = socket;
    if (patch && socket === this.#socket) {
      const { fromStep, ledger } = readPatch(String(patch));
      this.#settled[fromStep + 1] = ledger?.last ?? this.#settled[fromStep]!;
    }
    this.#lines.push(JSON.stringify({ ...line, us: Math.round((performance.timeOrigin + performance.now()) * 1000) }));
  };

  /** The last write that a tab knows of. */
  knownAt({ step, pending }: { step: number; pending: number }): number {
    return this.#settled[step]! + pending;
  }

  /** Whatever is added later is left out. */
  save(path: string): Promise<void> {
    this.add({ kind: "ended", stayed: true });
    return writeFile(`${path}.jsonl`, this.#lines.join("\n") + "\n");
  }
}
