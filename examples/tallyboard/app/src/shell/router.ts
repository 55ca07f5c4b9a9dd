/** Every address names the tab's user, so a link in a new tab, and each step back, is of the user who was there. */
import { navigate, usePathname } from "wouter/use-browser-location";
import { me } from "../data/client.ts";

export function withUser(to: string): string {
  const url = new URL(to, location.href);
  url.searchParams.set("user", String(me));
  return url.pathname + url.search;
}

/** Each visit to an address gets a name, which the history keeps. */
const go = (to: string, options?: { replace?: boolean }) =>
  navigate(withUser(to), { replace: options?.replace, state: Math.random() });

export const useLocationWithUser = (): [string, typeof go] => [usePathname(), go];

go(location.href, { replace: true });
