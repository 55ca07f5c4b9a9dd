import type { Source } from "@levada/client/binding";
import { useSyncExternalStore } from "react";

export function useSource<T>(source: Source<T>): T {
  return useSyncExternalStore(
    source.subscribe,
    () => source.current,
    () => (source.hydrate?.(), source.rendered),
  );
}
