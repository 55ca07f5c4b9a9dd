import { startsLive, type ProvidedScope, type Source } from "@levada/client/binding";
import { getContext, onMount } from "svelte";
import { createSubscriber } from "svelte/reactivity";
import { fromStore, writable } from "svelte/store";

/** If an outermost provider hydrates, so do the components below it, until it or one of them is mounted. */
export const rootKey = Symbol("levada root");
export type Root = { hydrated: boolean };

/** Runes need the compiler, and this package is plain JavaScript. */
export const state = <T>(first: T) => fromStore(writable(first));

/** The source is subscribed to for as long as a template or an effect reads the returned function. */
export function useSource<T>(scope: ProvidedScope, getSource: () => Source<T>): () => T {
  const root = getContext<Root>(rootKey);
  const live = state(startsLive(scope, !root.hydrated));
  onMount(() => void (live.current = root.hydrated = true));
  const trackers = new WeakMap<Source<T>, () => void>();
  return () => {
    const source = getSource();
    if (scope.replaced) return source.blank ?? source.rendered;
    if (!root.hydrated) source.hydrate?.();
    if (!live.current) return source.rendered;
    if (!trackers.has(source)) trackers.set(source, createSubscriber(source.subscribe));
    trackers.get(source)!();
    return source.current;
  };
}
