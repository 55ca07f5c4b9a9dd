import { expect, test } from "vitest";
import { WebSocket } from "ws";
import { prefetch } from "../../server/src/index.ts";
import { tokenFor } from "./rig.ts";
import { startWorld } from "./world.ts";

test("every page of many lists of prefetched links has its rows", { timeout: 120_000 }, async () => {
  const sql = "CREATE TABLE todo (id int PRIMARY KEY, title text); INSERT INTO todo VALUES (1, 'prefetched')";
  const { rig, schema, q } = await startWorld(sql, ["todo"]);
  // On a slow machine a page may need longer than the default allows, so a refusal is seen in the frames too.
  let refusals = 0;
  class Socket extends WebSocket {
    override emit(event: string, ...args: unknown[]) {
      if (event === "message" && String(args[0]).includes("connects too often")) refusals++;
      return super.emit(event, ...args);
    }
  }
  const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket: Socket, timeoutMs: 15_000 };
  async function hasRows() {
    const snapshot = await prefetch({ ...options, headers: new Headers({ cookie: "a" }), queries: [q.todo] });
    return JSON.stringify(snapshot).includes("prefetched");
  }
  await expect.poll(hasRows, { timeout: 60_000 }).toBe(true);
  for (let list = 0; list < 30; list++) {
    const pages = await Promise.all(Array.from({ length: 20 }, hasRows));
    expect(refusals, `in list ${list}, pages were refused`).toBe(0);
    expect(pages, `in list ${list}, pages lacked their rows`).not.toContain(false);
  }
});
