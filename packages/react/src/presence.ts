"use client";
/** Presence for React. It is a separate import so that an app without presence does not load its code. */
import { presenceSource, roomKey, type Place, type Presence } from "@levada/client/presence";
import { useEffect, useMemo, useSyncExternalStore } from "react";
import { useClient } from "./index.ts";

/** Keeps the component in a room with a state, and gives the others there. `undefined` stays out. */
export function usePresence<State extends object>(
  place: Place<ReturnType<typeof useClient>, State> | undefined,
): Presence<State> {
  const [client, key] = [useClient(), roomKey(place)];
  // oxlint-disable-next-line react/exhaustive-deps -- no render may show the members of the room before
  const source = useMemo(() => presenceSource<State>(), [client, key]);
  useEffect(() => source.follow(client, place));
  useEffect(() => () => source.follow(), [source]);
  const read = () => source.current;
  return useSyncExternalStore(source.subscribe, read, read);
}
