/** A file's key is a random UUID, so a write names the file if the key is anywhere in its text. */
import { hash } from "../replica/bytes.ts";

const UUIDS = /[\da-f]{8}-[\da-f]{4}-4[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}/g;

/** React Native has no `crypto`. The time counts there, since an app may seed `Math.random` alike in each launch. */
export function newKey(): string {
  let salt = hash(0, String(Date.now()));
  const random = (below: number) => (Math.floor(Math.random() * below) + ((salt = hash(salt, ".")) >>> 8)) % below;
  const digit = (place: string) => (place === "y" ? 8 + random(4) : random(16)).toString(16);
  return globalThis.crypto?.randomUUID?.() ?? "xxxxxxxx-xxxx-4xxx-yxxx-xxxxxxxxxxxx".replace(/[xy]/g, digit);
}

export const keysInValue = (value: unknown): readonly string[] => JSON.stringify(value)?.match(UUIDS) ?? [];

const found = new WeakMap<object, readonly string[]>();

/** What could be keys in a write. A long queue is asked often, so the answer is kept. */
export function keysIn(write: { readonly json: string | undefined }): readonly string[] {
  if (!found.has(write)) found.set(write, [...new Set(write.json?.match(UUIDS))]);
  return found.get(write)!;
}
