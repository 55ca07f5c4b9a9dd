import { expect, test } from "vitest";
import { WebSocket } from "ws";
import { prefetch } from "../../server/src/index.ts";
import { tokenFor } from "./rig.ts";
import { startWorld } from "./world.ts";

test("every page of many lists of prefetched links has its rows", { timeout: 120_000 }, async () => {
  const sql = "CREATE TABLE todo (id int PRIMARY KEY, title text); INSERT INTO todo VALUES (1, 'prefetched')";
  const { rig, schema, q } = await startWorld(sql, ["todo"]);
  const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket };
  async function hasRows() {
    const snapshot = await prefetch({ ...options, headers: new Headers({ cookie: "a" }), queries: [q.todo] });
    return JSON.stringify(snapshot).includes("prefetched");
  }
  await expect.poll(hasRows, { timeout: 60_000 }).toBe(true);
  for (let list = 0; list < 30; list++) {
    const pages = await Promise.all(Array.from({ length: 20 }, hasRows));
    expect(pages, `in list ${list}, pages lacked their rows`).not.toContain(false);
  }
});
