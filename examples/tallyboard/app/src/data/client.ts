import { createClient } from "@levada/client";
import { mutators } from "./mutators.ts";
import { schema } from "./schema.ts";

declare const LEVADA_ADDRS: string[];

// Each tab has its own user, so that two people can be tried side by side. The app's own addresses all name it.
const asked = new URLSearchParams(location.search).get("user");
if (asked && /^\d+$/.test(asked)) sessionStorage.setItem("user", asked);

export const me = BigInt(sessionStorage.getItem("user") ?? 1);

export async function api(path: string): Promise<Response> {
  const response = await fetch(`/api/${path}`).catch((cause) => {
    throw new Error("Tallyboard’s server is out of reach.", { cause });
  });
  if (!response.ok) throw new Error(`the backend answered ${response.status}`);
  return response;
}

export async function token(): Promise<string> {
  const response = await api(`token?user=${me}`);
  localStorage.setItem("clock", String(Number(response.headers.get("now")) - Date.now()));
  return response.text();
}

/** The time by the backend's clock, as this device last heard it. Its own may be a day off. */
export const now = () => new Date(Date.now() + Number(localStorage.getItem("clock")));

export const client = createClient({ url: LEVADA_ADDRS, app: "tallyboard", schema, mutators, user: me, token });

// The switch stands for a lost network, which a reload does not bring back.
if (sessionStorage.getItem("offline") === String(me)) client.setOffline(true);
client.status.subscribe(({ connection }) => sessionStorage.setItem("offline", connection === "offline" ? `${me}` : ""));

export function switchUser(user: bigint): void {
  location.assign(`${location.pathname}?user=${user}`);
}

/** What the keys of this user's unsent texts begin with, in `localStorage`. */
export const drafts = `draft of ${me} `;

// Another of the user's tabs has wiped the device, and the demo has no page for signing in again.
const stopFollowingWipes = client.status.subscribe(({ error }) => error?.code === "logged_out" && location.reload());

export async function wipe(): Promise<void> {
  stopFollowingWipes();
  for (const key of Object.keys(localStorage)) if (key.startsWith(drafts)) localStorage.removeItem(key);
  await client.logout();
  switchUser(me);
}
