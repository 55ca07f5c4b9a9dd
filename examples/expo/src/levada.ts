import { createClient } from "@levada/client";
import { schema } from "./schema.ts";
import { storage } from "./storage";

const url = process.env.EXPO_PUBLIC_LEVADA ?? "127.0.0.1:7700";
// levada dev signs a token for whichever user you name. Before you ship, fetch it from your own sign-in instead.
const tokens = process.env.EXPO_PUBLIC_TOKENS ?? "127.0.0.1:7702";

async function fetchToken(user: string): Promise<string> {
  const response = await fetch(`http://${tokens}/token?user=${encodeURIComponent(user)}`);
  if (!response.ok) throw new Error(await response.text());
  return response.text();
}

export const createAppClient = (user: string) =>
  createClient({ url, schema, user, storage, token: () => fetchToken(user) });

declare module "@levada/react" {
  interface Register {
    client: ReturnType<typeof createAppClient>;
  }
}
