import type { ProviderOptions, User } from "@levada/client/binding";
import type { ComponentInternals, Snippet } from "svelte";

/** Gives the components inside it their user's client, and mounts them anew when the user changes. */
export default function LevadaProvider<U extends User>(
  internals: ComponentInternals,
  props: ProviderOptions<U> & { readonly children?: Snippet },
): {};
