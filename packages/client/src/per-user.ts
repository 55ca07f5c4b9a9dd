/** Which user's client a page has. A framework can ask for one user while it shows another, or after it has moved on. */
import type { Client } from "./api.ts";
import { isServer } from "./platform.ts";
import { groups } from "./tabs/group.ts";

/** For each client of a `clientPerUser`, what closes all of that function's clients which nobody wants or shows. */
const sweeps = new WeakMap<object, () => void>();
/** For each client, the number of providers that show it. */
const shown = new WeakMap<object, number>();
/** Set while a provider of `lookingBack` asks. It may give a closed client, in place of one that would replace the present one. */
let recall: ((user: string, sweep: () => void, make: () => Pick<Client, "close">) => unknown) | undefined;

/**
 * Returns a function that gives the signed-in user's client, and can be called in every render. It makes the client on
 * the first call, and closes it when it is called for another user, or in React once no provider shows it any more.
 * Once `close` or `logout` has resolved, it makes a new one. On a server, nothing is kept between calls.
 */
export function clientPerUser<
  User extends string | number | bigint | null,
  Rest extends unknown[],
  C extends Pick<Client, "user" | "close">,
>(make: (user: User, ...rest: Rest) => C): (user: User, ...rest: Rest) => C {
  const open = new Map<string, C>();
  let wanted: C | undefined;
  function sweep(): void {
    open.forEach((client, id) => client === wanted || shown.get(client) || (open.delete(id), client.close()));
  }
  return (user, ...rest) => {
    if (isServer()) return make(user, ...rest);
    const id = String(user ?? "");
    let client = open.get(id);
    if (client && groups.get(client.close)?.replaceable()) client = undefined;
    const former = !client && wanted && recall?.(id, sweep, () => make(user, ...rest));
    if (former) return former as C;
    wanted = client;
    sweep();
    if (!wanted) {
      open.set(id, (wanted = make(user, ...rest)));
      sweeps.set(wanted, sweep);
    }
    return wanted;
  };
}

/** Keeps `clientPerUser` from closing a client that is on the screen, for a render that may be thrown away. Returns what ends that. */
export function holdClient(client: object): () => void {
  shown.set(client, (shown.get(client) ?? 0) + 1);
  return () => {
    shown.set(client, shown.get(client)! - 1);
    sweeps.get(client)?.();
  };
}

/** A closed client keeps its rows in memory, so a provider remembers only so many users. */
const USERS_RECALLED = 4;

/**
 * Wraps a provider's function, for a framework that can run it on the former values of an app's state. While it
 * `seesPast`, `clientPerUser` leaves the present client alone, and for another user gives a closed one: the last that
 * this provider had for that user, if any.
 */
export function lookingBack<S extends { readonly client?: Pick<Client, "user"> | undefined }>(
  scope: () => S,
  seesPast: () => boolean,
): () => S {
  const given = new Map<string, object>();
  const former: typeof recall = (user, sweep, make) => {
    if (!seesPast()) return undefined;
    const last = given.get(user);
    if (last && sweeps.get(last) === sweep) return last;
    const client = make();
    void client.close();
    sweeps.set(client, sweep);
    return client;
  };
  return () => {
    const outer = recall;
    recall = former;
    try {
      const result = scope();
      const { client } = result;
      if (client) {
        given.delete(client.user);
        given.set(client.user, client);
      }
      if (given.size > USERS_RECALLED) given.delete(given.keys().next().value!);
      return result;
    } finally {
      recall = outer;
    }
  };
}
