/** How the clients of a user learn of a logout. */
import type { Problem } from "../api.ts";
import { isServer } from "../platform.ts";
import { shareNode } from "../storage/namesakes.ts";

export const loggedOut: Problem = { code: "logged_out", message: "the user logged out" };
/** After another tab's logout, this is the time that the app has to stop asking for the user's client. */
export const SIGN_OUT_MS = 2000;

interface Account {
  readonly name: string;
  readonly user: string;
  readonly urls: readonly string[];
  readonly driver: unknown;
}

/** The clients of this page or process. */
const running = new Set<(account: Account) => unknown>();

/** Every client in a browser hears of a logout here, also one that has no database, or has lost it. */
const logoutChannel = (name: string) =>
  isServer() || !globalThis.BroadcastChannel ? undefined : new BroadcastChannel(`${name} logout`);

/**
 * Calls `end` at a logout under this name. So it does at one of this user under any name that syncs from the same nodes,
 * unless the client `wouldLose` a write.
 */
export function onLogout(
  own: Account,
  end: (ofAnotherName?: boolean) => unknown,
  wouldLose: () => boolean,
): () => void {
  const hear = (user: string, urls: readonly string[]) =>
    user && user === own.user && shareNode(urls, own.urls) && !wouldLose() && end(true);
  const [ofName, ofAll] = [own.name, "levada"].map(logoutChannel);
  ofName?.addEventListener("message", () => end());
  ofAll?.addEventListener("message", ({ data }) => hear(data[0], data[1]));
  // A server's clients are on one device only if they share their storage.
  const hearHere = ({ name, user, urls, driver }: Account) =>
    (!isServer() || driver === own.driver) && (user && name === own.name ? end() : hear(user, urls));
  if (!isServer() || own.driver) running.add(hearHere);
  return () => {
    running.delete(hearHere);
    ofName?.close();
    ofAll?.close();
  };
}

/** Resolves once the user's clients in this page or process have ended. */
export function tellLogout(own: Account): Promise<unknown> {
  for (const channel of [own.name, "levada"].map(logoutChannel)) {
    channel?.postMessage([own.user, own.urls]);
    channel?.close();
  }
  return Promise.all([...running].map((hear) => hear(own)));
}
