/** How a component finds its provider. */
import type { ProvidedScope } from "@levada/client/binding";
import { getContext } from "svelte";

export const scopeKey = Symbol("levada");

export function useScope(): ProvidedScope {
  const scope = getContext<ProvidedScope | undefined>(scopeKey);
  if (!scope) throw new Error("Levada's bindings need a <LevadaProvider> above them");
  return scope;
}
