/**
 * Who is here, who is typing, and where their cursors are. This is a separate import so that an app without presence does
 * not load its code.
 *
 *     const room = enterRoom(client, { table: "issue", key: { id: 7n }, state: { typing: false } });
 *     room.subscribe(({ others }) => draw(others));
 *     room.set({ typing: true });
 */
import type { Client, Live } from "./api.ts";
import { listen, callEach } from "./live.ts";
import { toLiteral } from "./query/ast.ts";
import { sqlColumn, sqlTable } from "./query/names.ts";
import type { Key, Schema, TableName } from "./query/schema.ts";
import { groups } from "./tabs/group.ts";
import { entering, takeSeat, type Presence, type Room } from "./tabs/seat.ts";

export type { Member, Presence, Room } from "./tabs/seat.ts";

type AnyClient = Pick<Client, "close">;

/** The room of one row, and the state to show there. */
export interface AnyPlace<State> {
  readonly table: string;
  /** The row's primary key. */
  readonly key: object;
  /** An object of at most 1,024 bytes as JSON. */
  readonly state: State;
}

type RowsOf<S extends Schema> = string extends keyof S
  ? unknown
  : { [T in TableName<S>]: { readonly table: T; readonly key: Key<S, T> } }[TableName<S>];

/** A place whose table and key fit the schema of the client type `C`. */
export type Place<C, State> = AnyPlace<State> & (C extends Client<infer S, infer _> ? RowsOf<S> : unknown);

function onWire(schema: Schema, { table, key }: AnyPlace<unknown>) {
  const columns = Object.entries(key).map(([column, value]) => [sqlColumn(schema, table, column), toLiteral(value)]);
  return { table: sqlTable(schema, table), key: Object.fromEntries(columns) as object };
}

/** Puts this tab in a room, and again after each disconnection, until you call `leave`. */
export function enterRoom<C extends AnyClient, State extends object>(
  client: C,
  place: Place<NoInfer<C>, State>,
): Room<State> {
  const group = groups.get(client.close);
  if (!group) throw new TypeError("presence needs a client from createClient");
  const room = takeSeat<State>(group, onWire(group.config.schema, place));
  room.set(place.state);
  return room;
}

/** Is the same for all places in one room. */
export const roomKey = (place: AnyPlace<unknown> | undefined): string =>
  JSON.stringify(place ? onWire({}, place) : null);

/** Copies a place. That reads all of it, so a framework that tracks what is read hears of every change. */
export const readPlace = <State>(place: AnyPlace<State> | undefined): AnyPlace<State> | undefined =>
  place && { table: place.table, key: { ...place.key }, state: JSON.parse(JSON.stringify(place.state)) };

/** What a framework's binding reads. Making one has no effect, so it is safe on a server. */
export interface PresenceSource<State> extends Live<Presence<State>> {
  /** Sets the state, and changes rooms if that is needed. Without a place, it leaves. */
  follow(client?: AnyClient, place?: AnyPlace<State>): void;
}

/** For bindings, whose components give a place each time that they run. */
export function presenceSource<State extends object>(): PresenceSource<State> {
  const listeners = new Set<(value: Presence<State>) => void>();
  let kept: { client: AnyClient; key: string; room: Room<State> } | undefined;
  const tell = () => callEach(listeners, () => source.current);
  const source: PresenceSource<State> = {
    get current() {
      return kept?.room.current ?? entering;
    },
    subscribe: (listener) => listen(listeners, listener),
    follow(client, place) {
      const [key, before] = [roomKey(place), source.current];
      if (place && kept && kept.client === client && kept.key === key) return kept.room.set(place.state);
      kept?.room.leave();
      kept = client && place && { client, key, room: enterRoom(client, place) };
      kept?.room.subscribe(tell);
      if (source.current !== before) tell();
    },
  };
  return source;
}

/** The fields of a `Presence`, for bindings. */
export const presenceFields = ["others", "status", "reason"] as const;
