"use client";
import type { Snapshot } from "@levada/client";
import { LevadaProvider } from "@levada/react";
import type { ReactNode } from "react";
import { createAppClient } from "../levada.ts";

export function Provider(props: { user: string; snapshot?: Snapshot; children: ReactNode }) {
  return <LevadaProvider create={createAppClient} {...props} />;
}

declare module "@levada/react" {
  interface Register {
    client: ReturnType<typeof createAppClient>;
  }
}
