import { expect, test } from "vitest";
import { WebSocket } from "ws";
import { prefetch } from "../../server/src/index.ts";
import { tokenFor } from "./rig.ts";
import { startWorld } from "./world.ts";

test("pages that are rendered one after another all have their rows", { timeout: 120_000 }, async () => {
  const sql = "CREATE TABLE todo (id int PRIMARY KEY, title text); INSERT INTO todo VALUES (1, 'prefetched')";
  const { rig, schema, q } = await startWorld(sql, ["todo"]);
  const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1), WebSocket };
  let whole = 0;
  for (let page = 0; page < 600 && page - whole < 5; page++) {
    const snapshot = await prefetch({ ...options, headers: new Headers({ cookie: "a" }), queries: [q.todo] });
    if (JSON.stringify(snapshot).includes("prefetched")) whole++;
  }
  expect(whole).toBeGreaterThan(0);
  expect(whole, "later pages lacked their rows").toBe(600);
});
