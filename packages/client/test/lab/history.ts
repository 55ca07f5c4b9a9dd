/** One history, in the form of lab/history. */
import { writeFile } from "node:fs/promises";
import { inflateRawSync } from "node:zlib";
import { decodePatch } from "../../src/sync/patch.ts";
import type { Line } from "./recorded.ts";

const [PATCH, COMPRESSED, PART] = [1, 2, 3];
const [LAST_PART, OF_TEXT] = [1, 2];

/** Gives the patch that is whole with a binary frame, if any. `parts` keeps what the socket has brought of a longer one. */
function readPatch(frame: Buffer, parts: Buffer[]): ReturnType<typeof decodePatch> | undefined {
  if (frame[0] === PART) {
    parts.push(frame.subarray(2));
    if (!(frame[1]! & LAST_PART)) return undefined;
    const whole = Buffer.concat(parts.splice(0));
    return frame[1]! & OF_TEXT ? undefined : readPatch(whole, parts);
  }
  const afterLength = frame.findIndex((byte, i) => i > 0 && byte < 0x80) + 1;
  const plain = frame[0] === COMPRESSED ? inflateRawSync(frame.subarray(afterLength)) : frame;
  return plain[0] === PATCH ? decodePatch(plain.toString("latin1")) : undefined;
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
  #parts: Buffer[] = [];
  /** By step. */
  readonly #settled = [0];

  /** A tab that shares its group learns of another's writes a moment after they are made. */
  constructor({ shared }: { shared: boolean }) {
    this.#shared = shared;
  }

  readonly add = (line: Line): void => {
    const { kind, tab, socket, message, patch, text } = line;
    // At once, since its consequences may end the program before the lab asks for the notes.
    if (kind === "problem") console.error("a guest found fault:", text);
    if (kind === "event" || kind === "problem") return void this.notes[`${kind}s`].push(String(text));
    if (kind === "wrote") this.writes++;
    if (kind === "showed") line = { ...line, write: this.#shared ? this.knownAt(line as never) : this.writes };
    if (kind === "elected") this.#leaders.push(tab);
    if (kind === "deposed") this.#leaders = this.#leaders.filter((other) => other !== tab);
    const isHello = kind === "sent" && (message as { type: string }).type === "hello";
    if (isHello && tab === this.#leaders.at(-1)) [this.#socket, this.#parts] = [socket, []];
    const whole = !!patch && socket === this.#socket && readPatch(Buffer.from(String(patch), "base64"), this.#parts);
    if (whole) this.#settled[whole.fromStep + 1] = whole.ledger?.last ?? this.#settled[whole.fromStep]!;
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
