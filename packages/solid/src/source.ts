import { sharedSignal, startsLive, type Scope, type Source } from "@levada/client/binding";
import { createMemo, createSignal, onCleanup, untrack, type Accessor } from "solid-js";
import { isHydrating, onMount } from "./versions.ts";

const changes = sharedSignal(...createSignal(undefined, { equals: false }));

export function useSource<T>(scope: Scope, getSource: Accessor<Source<T>>): Accessor<T> {
  const [live, setLive] = createSignal(untrack(() => startsLive(scope, !!isHydrating())));
  onMount(() => void setLive(true));
  let latest: Source<T>;
  const memo = createMemo(() => (latest = getSource()));
  // Before Solid 1.9.12, a memo that was made in a pending transition has no value outside it, where the client reports.
  const source = () => memo() ?? latest;
  if (isHydrating()) untrack(source).hydrate?.();
  createMemo(() => {
    const followed = source();
    if (live()) onCleanup(changes.follow(followed));
  });
  return createMemo(() => (live() ? changes.read(source()) : source().rendered));
}
