/** The app's addresses, and which of them the next dial goes to. Nodes are given by their index. */
import { SHUNNED_DIALS } from "./limits.ts";
import { newPlace } from "./place.ts";

export const between = (low: number, high: number) => low + Math.random() * (high - low);

/** Reads a duration that a node sent, within bounds that keep the client going whatever it says. */
export const clamp = (ms: number, low: number, high: number) => Math.min(Math.max(ms || 0, low), high);

/** `host:port`, or an http or ws URL, as an http URL without a trailing slash or `/sync`. */
function baseUrl(address: string): string {
  return (address.includes("://") ? address.replace(/^ws/, "http") : `http://${address}`).replace(/(\/sync)?\/?$/, "");
}

const hostOf = (url = "") => url.replace(/:\d+(\/.*)?$/, "");

/**
 * Random, so that the clients of a dead node spread over the rest. Where it can, it puts another host next: a dead
 * machine would cost a dial's timeout for each of its nodes.
 */
function dialingOrder(urls: readonly string[]): string[] {
  const left = [...urls];
  const order: string[] = [];
  while (left.length > 0) {
    const elsewhere = left.filter((url) => hostOf(url) !== hostOf(order.at(-1)));
    const choices = elsewhere.length > 0 ? elsewhere : left;
    order.push(...left.splice(left.indexOf(choices[Math.floor(between(0, choices.length))]!), 1));
  }
  return order;
}

export type Nodes = ReturnType<typeof newNodes>;

export function newNodes(addresses: readonly string[]) {
  const urls = dialingOrder(addresses.map(baseUrl));
  const place = newPlace(urls);
  /** The first host that was silent since the client last heard from its node, and how many more dials pass over it. */
  let shunned: { host: string; dials: number } | undefined;

  /** The first index from `at` on whose address is on another host, or else `at`. */
  function offHost(at: number, avoided: string): number {
    return urls.map((_, i) => (at + i) % urls.length).find((next) => hostOf(urls[next]) !== avoided) ?? at;
  }

  const nodes = {
    urls,
    place,
    /** The present socket's, or the next dial's. */
    at: 0,
    /** A node has named another since the client was last live. */
    directed: false,

    url: (at: number) => `${urls[at]!.replace(/^http/, "ws")}/sync`,

    /** Counts a dial, and returns its URL. */
    dial(at: number, query: string): string {
      if (shunned?.dials) shunned.dials--;
      return nodes.url(at) + query;
    },

    /** A host that a node suggests, but only if it is another of the app's own addresses. */
    suggested(host: string | undefined): number | undefined {
      if (host) nodes.directed = true;
      const at = urls.findIndex((url) => url.split("/")[2] === host);
      return at < 0 || at === nodes.at ? undefined : at;
    },

    /**
     * The node so many places along the list, in which the client's own other node comes next, and those that it has left
     * come last. It is past a silent host, each of whose nodes would cost a dial's timeout.
     */
    after(along: number): number {
      const placed = place.other(nodes.at);
      const rank = (at: number) => (at === placed ? 0 : place.hasLeft(at) ? 2 : 1);
      const others = urls.slice(1).map((_, i) => (nodes.at + 1 + i) % urls.length);
      others.sort((a, b) => rank(a) - rank(b));
      const at = others[along - 1] ?? nodes.at;
      return shunned?.dials && at !== placed ? offHost(at, shunned.host) : at;
    },

    /** Moves a choice off the present host, unless a node has made it or another host has been silent. */
    apart: (at: number) => (shunned?.dials || at === place.other(nodes.at) ? at : offHost(at, hostOf(urls[nodes.at]))),

    /** The present socket has been silent. */
    shun(): void {
      shunned ??= { host: hostOf(urls[nodes.at]), dials: SHUNNED_DIALS };
    },

    trust(): void {
      shunned = undefined;
    },
  };
  return nodes;
}
