/** A web server can render a public page for each of its visitors. */
import { afterAll, beforeAll, expect, test } from "vitest";
import { WebSocket } from "ws";
import { prefetch } from "../../server/src/index.ts";
import { startRig, type Rig } from "./rig.ts";
import { q, schema } from "./tracker.ts";

let rig: Rig;
beforeAll(
  async () => void (rig = await startRig({ sql: "", config: { rules: { person: { read: true, public: true } } } })),
);
afterAll(() => rig.stop());

/** Renders pages at 20 a second, each for a visitor of its own, and counts those that have no rows. */
async function emptyPages(count: number) {
  const pages: Promise<boolean>[] = [];
  for (let i = 0; i < count; i++) {
    const headers = new Headers({ "x-forwarded-for": `198.51.${i >> 8}.${i & 255}` });
    const snapshot = prefetch({
      url: rig.addresses,
      schema,
      user: null,
      WebSocket,
      headers,
      queries: [q.person.limit(5)],
    });
    pages.push(snapshot.then(({ answers }) => Object.keys(answers).length === 0));
    await new Promise((resolve) => setTimeout(resolve, 50));
  }
  return (await Promise.all(pages)).filter(Boolean).length;
}

test("control: the first 100 visitors get their rows", async () => expect(await emptyPages(100)).toBe(0));

test("so do the next 400", async () => expect(await emptyPages(400), "pages without rows").toBe(0));
