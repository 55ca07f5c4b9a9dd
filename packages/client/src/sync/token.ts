/** Keeps a fresh token at hand. */
import { attempt } from "../attempt.ts";
import type { Claims } from "../write/mutators.ts";
import { toText } from "../replica/bytes.ts";
import { parseClaims } from "../replica/literal.ts";
import { between } from "./nodes.ts";
import { EXPIRED_GAP_MS, LONGEST_TIMER_MS, TOKEN_PATIENCE_MS } from "./limits.ts";

/** What a client with no user gives in place of a token. */
export const SIGNED_OUT = "signed-out";

/** The JSON of a token's claims. It throws if the token is no JWT. */
export const claimsText = (token: string): string =>
  token === SIGNED_OUT ? "{}" : toText(atob(token.split(".")[1]!.replaceAll("-", "+").replaceAll("_", "/")));

/** Reads a JWT without checking it, which is the node's job. Queries need the claims to be answered here. */
export function claimsOf(token: string): Claims | undefined {
  return attempt(() => parseClaims(claimsText(token)));
}

export type TokenSource = string | (() => string | Promise<string>);

export type Tokens = ReturnType<typeof newTokens>;

export function newTokens(source: TokenSource, changed: (error?: unknown) => void) {
  let timer: ReturnType<typeof setTimeout> | undefined;
  let failures = 0;
  /** Only the answer to the latest request counts. */
  let latest = 0;

  function refreshIn(ms: number): void {
    clearTimeout(timer);
    timer = setTimeout(() => void tokens.refresh(), Math.min(ms, LONGEST_TIMER_MS));
  }

  const tokens = {
    /** Unset while a fresh one is needed. */
    current: undefined as string | undefined,

    /** If the app fails to give a token, the present one is kept and the app is asked again. */
    async refresh(): Promise<void> {
      const request = ++latest;
      refreshIn(TOKEN_PATIENCE_MS);
      try {
        const token = await (typeof source === "string" ? source : source());
        if (request !== latest) return;
        const claims = claimsOf(token);
        if (!claims) throw new TypeError("it is not a JWT");
        const left = Number(claims["exp"] ?? Infinity) * 1000 - Date.now();
        refreshIn(left > 0 ? Math.max(left * between(0.6, 0.8), 100) : EXPIRED_GAP_MS);
        tokens.current = token;
        failures = 0;
      } catch (error) {
        if (request !== latest) return;
        refreshIn(Math.min(200 * 2 ** failures++, 5000) * between(0.5, 1));
        return changed(error ?? "it failed");
      }
      changed();
    },

    discard(): void {
      tokens.current = undefined;
      void tokens.refresh();
    },

    stop(): void {
      latest++;
      clearTimeout(timer);
    },

    /** Stops, and gives up the token that it has. */
    handOver(): string | undefined {
      const token = tokens.current;
      tokens.current = undefined;
      tokens.stop();
      return token;
    },
  };
  return tokens;
}
