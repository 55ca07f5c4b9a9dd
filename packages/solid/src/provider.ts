/** The provider, for Solid 1 and 2. */
import { clientFrom, innerScope, keyOf, type ProviderOptions, type Scope, type User } from "@levada/client/binding";
import {
  Show,
  createComponent,
  createContext,
  createMemo,
  onCleanup,
  untrack,
  useContext,
  type Component,
  type ParentComponent,
  type ParentProps,
} from "solid-js";

const Context = createContext<Scope | null>(null);

// In Solid 2, a context is its own provider.
const Provider = (Reflect.get(Context, "Provider") ?? Context) as ParentComponent<{ value: Scope }>;

type Rendered = ReturnType<Component>;
const Keyed = Show as Component<{ keyed: true; when: string; children: (key: string) => Rendered }>;

export function useScope(): Scope {
  const scope = useContext(Context);
  if (!scope) throw new Error("Levada's primitives need a <LevadaProvider> above them");
  return scope;
}

/** Gives the components inside it their user's client, and mounts them anew when the user changes. */
export function LevadaProvider<U extends User>(props: ParentProps<ProviderOptions<U>>): Rendered {
  return createComponent(Keyed, {
    keyed: true,
    get when() {
      return keyOf(props);
    },
    // Solid 1 calls only a function that takes an argument.
    children: (_key) => createComponent(Owner, props as ProviderOptions),
  });
}

function Owner(props: ParentProps<ProviderOptions>): Rendered {
  const { client, close, isSame, expectSame } = untrack(() => clientFrom(props));
  // Solid 1 runs a component's own cleanups as a transition begins, and disposes of its memos only when that has ended.
  if (close) createMemo(() => onCleanup(close));
  const shows = createMemo(() => {
    const given = props.client;
    if (!isSame(given)) queueMicrotask(() => expectSame(given));
    return isSame(given);
  });
  return createComponent(Provider, {
    value: innerScope(useContext(Context) ?? undefined, client, () => props.snapshot),
    get children() {
      return shows() ? props.children : undefined;
    },
  });
}
