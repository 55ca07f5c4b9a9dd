/** A provider has one client for as long as it lives. So whatever is below it, cleanups included, can only reach its own user's. */
import type { Client, ClientOptions, Snapshot } from "./api.ts";
import type { Schema } from "./query/schema.ts";

/** What a binding needs of a client, whatever its schema. */
export type AnyClient = Pick<
  Client,
  | "user"
  | "watch"
  | "pages"
  | "preload"
  | "status"
  | "onFailedWrite"
  | "keptWrites"
  | "onKeptWritesChange"
  | "onPendingChange"
  | "inspect"
> & { isPending(table: never, key: never): boolean };

/** A client that its provider closes. */
export type OwnedClient = AnyClient & Pick<Client, "close">;

/** A user's id, or `null` while nobody is signed in. */
export type User = ClientOptions<Schema>["user"];

/** What a provider gives to the components below it. */
export interface Scope {
  readonly client: AnyClient;
  /** What `prefetch` read for this request, if the page is rendered on a server. */
  readonly snapshot?: Snapshot | undefined;
}

/** A scope as the components below its provider have it. */
export interface ProvidedScope extends Scope {
  /**
   * Its provider has been given another client, which may be another user's, and has no children of its own to take down.
   * So they must show nothing of this one. It is as reactive as the provider's framework.
   */
  readonly replaced: boolean;
}

/** A provider makes its user's client, or is given one, or passes on that of the provider above it. */
export type ProviderOptions<U extends User = User> = Pick<Scope, "snapshot"> &
  (
    | {
        /** When this changes, everything below the provider is mounted anew. */
        readonly user: U;
        /** Makes the user's client. The provider closes it after the cleanups of its children. */
        readonly create: (user: U) => OwnedClient;
        readonly client?: undefined;
      }
    | {
        /** A client that the app makes and closes. It must not change. */
        readonly client?: AnyClient | undefined;
        readonly user?: undefined;
        readonly create?: undefined;
      }
  );

/** What a provider is keyed by. It is never empty, and is the same for `1` and `"1"`, as the client is. */
export const keyOf = ({ user, create }: { readonly user?: User; readonly create?: unknown }): string =>
  create ? `user ${user ?? ""}` : "given";

/** Makes the client of a provider that has `create`. */
export function makeClient<U extends User>({ user, create, client }: ProviderOptions<U>): OwnedClient | undefined {
  if (!create && user === undefined) return undefined;
  if (!create || user === undefined || client)
    throw new TypeError(
      "give Levada's provider either a client, or both create and a user, which is null if signed out",
    );
  const made = create(user);
  if (made.user === String(user ?? "")) return made;
  void made.close();
  throw new TypeError("the provider's create must make a client for the user that it is given");
}

/** Frameworks run a tree's cleanups in one turn, in orders of their own. This closes a client after that turn. */
export const closeSoon = (client: OwnedClient): void => queueMicrotask(() => void client.close());

function refuseChange(): never {
  throw new Error("the client of Levada's provider has changed: use <LevadaProvider user create>, or mount it anew");
}

/** Throws if a provider is given another client than its first. */
export function expectSame(first: AnyClient | undefined, given: AnyClient | undefined): void {
  if (given !== first) refuseChange();
}

/** What a provider has for as long as it is mounted: the client that it has made or was given, and what closes the first kind. */
export function clientFrom(options: ProviderOptions) {
  const [made, given] = [makeClient(options), options.client];
  return {
    client: made ?? given,
    close: made && (() => closeSoon(made)),
    isSame: (client: AnyClient | undefined) => client === given,
    /** An error unmounts nothing, so call this once the first client's page is gone. */
    expectSame: (client: AnyClient | undefined) => expectSame(given, client),
  };
}

/** Each of its methods throws, so that nothing is read or written as the user before. */
const refusing = new Proxy({} as AnyClient, { get: (_, name) => (name === "user" ? "" : refuseChange) });

/** The client that the app may use in a scope. */
export const usableClient = (scope: ProvidedScope): AnyClient => (scope.replaced ? refusing : scope.client);

/**
 * A provider may leave out the client or the snapshot, and then passes on that of the provider above it. The snapshot can
 * change, so it is read only when a query needs it.
 */
export function innerScope(
  outer: (Scope & Partial<ProvidedScope>) | undefined,
  own: AnyClient | undefined,
  snapshot: () => Snapshot | undefined,
  replaced = () => false,
): ProvidedScope {
  const client = own ?? outer?.client;
  if (!client) throw new Error("Levada's outermost provider needs a user and create, or a client");
  return {
    client,
    get snapshot() {
      return snapshot() ?? outer?.snapshot;
    },
    get replaced() {
      return replaced() || (!own && !!outer?.replaced);
    },
  };
}
