/** Where the client is running. */
import type { Problem } from "./api.ts";

interface Globals {
  readonly process?: { readonly versions?: { readonly node?: string }; readonly type?: string };
  readonly navigator?: { readonly product?: string };
  readonly document?: unknown;
  readonly importScripts?: unknown;
}

/**
 * Whether this process may be serving many users, or building a site. That is assumed of every runtime that is not
 * plainly one user's device: a browser's page or worker, a window of Electron, or React Native. Node, Bun and Deno
 * count as servers even when a library has given them a `document`.
 */
export function isServer(): boolean {
  const { process, navigator, document, importScripts } = globalThis as Globals;
  if (process?.versions?.node) return process.type !== "renderer";
  return !document && !importScripts && navigator?.product !== "ReactNative";
}

/** Why a client that was made on a server does nothing. */
export const onServer: Problem = {
  code: "on_server",
  message:
    "a client does not connect on a server, where all users would share it: use prefetch from @levada/server, " +
    "or in a script the option connectOnServer: true",
};
