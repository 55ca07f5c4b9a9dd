/** What the tests of attachments upload to. */
import { vi } from "vitest";
import type { Upload } from "../src/attachments.ts";

export function withResolvers<T>() {
  let ends!: { resolve(value: T): void; reject(error: Error): void };
  return { promise: new Promise<T>((resolve, reject) => (ends = { resolve, reject })), ...ends };
}

/** A file server, at which each try waits for the test unless it is `open`. */
export function newServer(open = false) {
  const [stored, tries] = [new Map<string, Buffer>(), [] as (Upload & { end(error?: Error): void })[]];
  async function upload(upload: Upload) {
    await new Promise<void>((resolve, reject) => {
      tries.push({ ...upload, end: (error) => (error ? reject(error) : resolve()) });
      if (server.open) resolve();
    });
    stored.set(upload.key, Buffer.from(await upload.bytes()));
  }
  const triesOf = (key: string) => tries.filter((one) => one.key === key);
  const nth = (key: string, n = 1) => vi.waitUntil(() => triesOf(key)[n - 1], { timeout: 60_000, interval: 5 });
  const server = { open, stored, tries, upload, nth };
  return server;
}
