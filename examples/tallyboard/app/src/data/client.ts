import { createClient } from "@levada/client";
import { mutators } from "./mutators.ts";
import { schema } from "./schema.ts";

declare const LEVADA_ADDRS: string[];

// Each tab keeps its own user, so that two people can be tried side by side.
const asked = new URLSearchParams(location.search).get("user");
if (asked && /^\d+$/.test(asked)) sessionStorage.setItem("user", asked);

export const me = BigInt(sessionStorage.getItem("user") ?? 1);

export const client = createClient({
  url: LEVADA_ADDRS,
  app: "tallyboard",
  schema,
  mutators,
  user: me,
  token: () => api(`token?user=${me}`).then((response) => response.text()),
});

// The switch stands for a lost network, which a reload does not bring back.
if (sessionStorage.getItem("offline") === String(me)) client.setOffline(true);
client.status.subscribe(({ connection }) => sessionStorage.setItem("offline", connection === "offline" ? `${me}` : ""));

export async function api(path: string): Promise<Response> {
  const response = await fetch(`/api/${path}`);
  if (!response.ok) throw new Error(`the backend answered ${response.status}`);
  return response;
}

export function switchUser(user: bigint): void {
  sessionStorage.setItem("user", String(user));
  location.assign(location.pathname);
}
