import { hash } from "../replica/bytes.ts";

/**
 * A random UUID. React Native has no `crypto`. The time counts there, since an app may seed `Math.random` alike in each
 * launch.
 */
export function newKey(): string {
  let salt = hash(0, String(Date.now()));
  const random = (below: number) => (Math.floor(Math.random() * below) + ((salt = hash(salt, ".")) >>> 8)) % below;
  const digit = (place: string) => (place === "y" ? 8 + random(4) : random(16)).toString(16);
  return globalThis.crypto?.randomUUID?.() ?? "xxxxxxxx-xxxx-4xxx-yxxx-xxxxxxxxxxxx".replace(/[xy]/g, digit);
}
