/**
 * The tunnels that a browser's tabs have to one host. By HTTP/1.1 they share six connections, so if there are many, no request
 * may wait at the node for long. They count each other by a channel, since a page on plain HTTP has no locks.
 */
import { attempt } from "../attempt.ts";
import { MOST_WAITING_TUNNELS, REQUEST_MS, SHARED_WAIT_MS } from "./limits.ts";

/** Calls `crowded` when requests must no longer wait. */
export function meetNeighbours(url: string, crowded: () => void) {
  const name = `levada tunnels ${url.split("/")[2]}`;
  const channel = globalThis.location && attempt(() => new BroadcastChannel(name));
  const own = Math.random();
  /** When each of the others last spoke. A tab that crashes says no goodbye. */
  const heardAt = new Map<number, number>();
  let saidAt = -Infinity;

  function say(here: boolean): void {
    saidAt = performance.now();
    channel?.postMessage([own, here]);
  }

  if (channel) {
    channel.onmessage = ({ data: [other, here] }: MessageEvent<[number, boolean]>) => {
      const known = heardAt.delete(other);
      if (here) heardAt.set(other, performance.now());
      if (!here || known) return;
      say(true);
      if (heardAt.size === MOST_WAITING_TUNNELS) crowded();
    };
  }
  say(true);

  return {
    /** How long the next request may wait for the node's bytes, unless that is as long as the node likes. */
    waitMs(): number | undefined {
      const now = performance.now();
      if (now - saidAt > REQUEST_MS / 2) say(true);
      for (const [other, at] of heardAt) if (now - at > 2 * REQUEST_MS) heardAt.delete(other);
      return heardAt.size < MOST_WAITING_TUNNELS ? undefined : Math.round(SHARED_WAIT_MS / (heardAt.size + 1));
    },

    leave(): void {
      say(false);
      channel?.close();
    },
  };
}
