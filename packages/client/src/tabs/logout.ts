/** How the clients of a user learn of a logout. */
import type { Problem } from "../api.ts";
import { isServer } from "../platform.ts";

export const loggedOut: Problem = { code: "logged_out", message: "the user logged out" };
/** After another tab's logout, this is the time that the app has to stop asking for the user's client. */
export const SIGN_OUT_MS = 2000;

/** Every client in a browser hears of a logout here, also one that has no database, or has lost it. */
export const logoutChannel = (name: string) =>
  isServer() || !globalThis.BroadcastChannel ? undefined : new BroadcastChannel(`${name} logout`);
