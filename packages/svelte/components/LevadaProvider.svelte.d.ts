import type { ProviderOptions, User } from "@levada/client/binding";
import type { ComponentConstructorOptions, Snippet, SvelteComponent } from "svelte";

type Props<U extends User> = ProviderOptions<U> & { readonly children?: Snippet };

/** Gives the components inside it their user's client, and mounts them anew when the user changes. */
declare const LevadaProvider: {
  // svelte-check infers a type parameter only through a constructor.
  new <U extends User>(options: ComponentConstructorOptions<Props<U>>): SvelteComponent<Props<U>>;
  <U extends User>(internals: unknown, props: Props<U>): {};
};
export default LevadaProvider;
