"use client";
import { LevadaProvider, type ProviderProps } from "@levada/react";
import { clientFor } from "../levada.ts";

export function Provider({ user, ...props }: ProviderProps & { user: string }) {
  return <LevadaProvider client={clientFor(user)} {...props} />;
}

declare module "@levada/react" {
  interface Register {
    client: ReturnType<typeof clientFor>;
  }
}
