/** Keeps a fresh token at hand. */
import type { Claims } from "../write/mutators.ts";
import { toText } from "../replica/bytes.ts";
import { parseClaims } from "../replica/literal.ts";
import { between } from "./link.ts";

// A token that looks expired may only show that this device's clock is wrong. The node is the judge of that.
const EXPIRED_GAP_MS = 30_000;
const LONGEST_TIMER_MS = 2 ** 31 - 1;
const PATIENCE_MS = 30_000;

/** What a client with no user gives in place of a token. */
export const SIGNED_OUT = "signed-out";

/** The JSON of a token's claims. It throws if the token is no JWT. */
export const claimsText = (token: string): string =>
  token === SIGNED_OUT ? "{}" : toText(atob(token.split(".")[1]!.replaceAll("-", "+").replaceAll("_", "/")));

/** Reads a JWT without checking it, which is the node's job. Queries need the claims to be answered here. */
export function claimsOf(token: string): Claims | undefined {
  try {
    return parseClaims(claimsText(token));
  } catch {
    return undefined;
  }
}

export type TokenSource = string | (() => string | Promise<string>);

export class Tokens {
  /** Unset while a fresh one is needed. */
  current: string | undefined;
  readonly #source: TokenSource;
  readonly #changed: (error?: unknown) => void;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #failures = 0;
  /** Only the answer to the latest request counts. */
  #request = 0;

  constructor(source: TokenSource, changed: (error?: unknown) => void) {
    this.#source = source;
    this.#changed = changed;
  }

  /** If the app fails to give a token, the present one is kept and the app is asked again. */
  async refresh(): Promise<void> {
    const request = ++this.#request;
    this.#refreshIn(PATIENCE_MS);
    try {
      const token = await (typeof this.#source === "string" ? this.#source : this.#source());
      if (request !== this.#request) return;
      const claims = claimsOf(token);
      if (!claims) throw new TypeError("it is not a JWT");
      const left = Number(claims["exp"] ?? Infinity) * 1000 - Date.now();
      this.#refreshIn(left > 0 ? Math.max(left * between(0.6, 0.8), 100) : EXPIRED_GAP_MS);
      this.current = token;
      this.#failures = 0;
    } catch (error) {
      if (request !== this.#request) return;
      this.#refreshIn(Math.min(200 * 2 ** this.#failures++, 5000) * between(0.5, 1));
      return this.#changed(error ?? "it failed");
    }
    this.#changed();
  }

  discard(): void {
    this.current = undefined;
    void this.refresh();
  }

  stop(): void {
    this.#request++;
    clearTimeout(this.#timer);
  }

  /** Stops, and gives up the token that it has. */
  handOver(): string | undefined {
    const token = this.current;
    this.current = undefined;
    this.stop();
    return token;
  }

  #refreshIn(ms: number): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => void this.refresh(), Math.min(ms, LONGEST_TIMER_MS));
  }
}
