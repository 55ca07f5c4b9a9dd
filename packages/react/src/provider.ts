"use client";
/**
 * React may throw a render away, with all the state that it made. So a client is made only below a component that is already
 * committed, which keeps it for the next attempt and closes it if there is none.
 */
import {
  closeSoon,
  expectSame,
  innerScope,
  keyOf,
  makeClient,
  type OwnedClient,
  type ProviderOptions,
  type Scope,
  type User,
} from "@levada/client/binding";
import * as React from "react";
import {
  createContext,
  createElement,
  useContext,
  useEffect,
  useInsertionEffect,
  useLayoutEffect,
  useMemo,
  useState,
  useSyncExternalStore,
  type ReactElement,
  type ReactNode,
} from "react";

const Context = createContext<Scope | undefined>(undefined);

export function useScope(): Scope {
  const scope = useContext(Context);
  if (!scope) throw new Error("Levada's hooks need a <LevadaProvider> above them");
  return scope;
}

export type ProviderProps<U extends User = User> = ProviderOptions<U> & { readonly children?: ReactNode };

/** Gives the hooks below it a client, and on a page that a server renders, that request's rows. */
export function LevadaProvider<U extends User>(props: ProviderProps<U>): ReactElement {
  const owns = props.create || props.user !== undefined;
  return owns ? createElement(Users, props as ProviderProps) : createElement(Given, props);
}

type GivenProps = Partial<Scope> & { readonly children?: ReactNode };

function useProvided({ client, snapshot, children }: GivenProps): ReactElement {
  const outer = useContext(Context);
  const value = useMemo(() => innerScope(outer, client, () => snapshot), [outer, client, snapshot]);
  return createElement(Context.Provider, { value }, children);
}

function Given(props: GivenProps): ReactElement {
  const [first] = useState(props.client);
  expectSame(first, props.client);
  return useProvided(props);
}

/** Has the client of a render that is not committed. */
function newSpare() {
  let kept: { readonly key: string; readonly client: OwnedClient } | undefined;
  const spare = {
    take(options: ProviderOptions): OwnedClient {
      if (kept?.key !== keyOf(options)) spare.drop();
      return (kept ??= { key: keyOf(options), client: makeClient(options)! }).client;
    },
    commit(client: OwnedClient): void {
      if (kept?.client === client) kept = undefined;
    },
    drop(): void {
      if (kept) closeSoon(kept.client);
      kept = undefined;
    },
  };
  return spare;
}
type Spare = ReturnType<typeof newSpare>;

/** The lazy clients that a render has used before any commit, each with what closes it until its next use. */
const unclaimed = new Map<OwnedClient, () => void>();
const claimed = new WeakSet<OwnedClient>();

/**
 * Hydration cannot wait for a commit, and React tells nobody that it has given an attempt up. The hooks read no client while
 * they hydrate, so this one is made only when it is first used. If the app does use it, and no commit follows, it is closed
 * together with its user's next client.
 */
function lazyClient(options: ProviderOptions): OwnedClient {
  let made: OwnedClient | undefined;
  function client(): OwnedClient {
    if (made) return made;
    made = makeClient(options)!;
    const close = () => (unclaimed.delete(lazy), void made!.close(), (made = undefined));
    if (!claimed.has(lazy) && typeof document !== "undefined") unclaimed.set(lazy, close);
    return made;
  }
  const lazy: OwnedClient = new Proxy({} as OwnedClient, {
    get: (_, name) => (name === "user" ? String(options.user ?? "") : Reflect.get(client(), name)),
    set: (_, name, value) => Reflect.set(client(), name, value),
    has: (_, name) => name in client(),
    ownKeys: () => Reflect.ownKeys(client()),
    getOwnPropertyDescriptor(_, name) {
      const property = Reflect.getOwnPropertyDescriptor(client(), name);
      return property && { ...property, configurable: true };
    },
  });
  return lazy;
}

const never = () => () => {};

function Users(props: ProviderProps): ReactElement {
  const hydrating = useSyncExternalStore(
    never,
    () => false,
    () => true,
  );
  const [spare] = useState(newSpare);
  const [ready, setReady] = useState(hydrating);
  useEffect(() => {
    spare.drop();
    return spare.drop;
  });
  if (!ready) return createElement(BeforePaint, { run: () => setReady(true) });
  return createElement(Owner, { key: keyOf(props), props, spare, hydrating });
}

function BeforePaint({ run }: { readonly run: () => void }): null {
  useLayoutEffect(run, [run]);
  return null;
}

/**
 * StrictMode and a hidden `Activity` clean up effects without unmounting, but not insertion effects. A React that has no
 * `Activity` skips an insertion effect's cleanup while Suspense hides it, so there the client must not wait for that.
 */
const canHide = "Activity" in React;

/** Gives a function that keeps the client open until what it returns is called. */
function retainer(client: OwnedClient): () => () => void {
  let users = 0;
  function close(): void {
    for (const [lazy, closeLazy] of unclaimed) if (lazy.user === client.user) closeLazy();
    void client.close();
  }
  return () => {
    users++;
    // The children's effects are cleaned up after their parent's, in the same turn.
    return () => void (--users === 0 && queueMicrotask(() => users === 0 && close()));
  };
}

function Owner({ props, spare, hydrating }: { props: ProviderProps; spare: Spare; hydrating: boolean }): ReactElement {
  const [client] = useState(() => (hydrating ? lazyClient(props) : spare.take(props)));
  const [retain] = useState(() => retainer(client));
  useInsertionEffect(() => {
    spare.commit(client);
    claimed.add(client);
    unclaimed.delete(client);
    return canHide ? retain() : undefined;
  }, [client, retain, spare]);
  useEffect(() => {
    void client.status; // a lazy client starts now, so that it sends its queue whatever the page reads
    return retain();
  }, [client, retain]);
  return useProvided({ ...props, client });
}
