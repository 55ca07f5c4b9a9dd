/** One history, in the form of lab/history. */
import { writeFile } from "node:fs/promises";
import { decodePatch } from "../../src/sync/patch.ts";
import type { Line } from "./recorded.ts";

export class History {
  /** For the run's report. */
  readonly notes = { events: [] as string[], problems: [] as string[] };
  /** How many the app has made, in any tab. */
  writes = 0;
  readonly #lines: string[] = [];
  readonly #shared: boolean;
  /** That of the last hello. A leader that was frozen may wake to frames on an earlier one. */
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
    if (kind === "sent" && (message as { type: string }).type === "hello") this.#socket = socket;
    if (patch && socket === this.#socket) {
      const { fromStep, ledger } = decodePatch(atob(String(patch)));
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
