import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test("a whole row brings back no former default of a column that is being backfilled", async () => {
  const sql = "CREATE TABLE post (id int PRIMARY KEY, audience text NOT NULL DEFAULT 'public')";
  const { rig, q, connect } = await startWorld(sql, ["post"]);
  const client = connect();
  await client.preload(q.post).complete;
  client.setOffline(true);
  const insert = client.insert("post", { id: 1 });
  await insert.queued;
  const whole = client.update("post", client.watch(q.post.one()).current.data);
  // The long value keeps the column hidden, as a rewrite does for a while.
  await rig.sql(
    "ALTER TABLE post ALTER audience SET DEFAULT 'private'; INSERT INTO post VALUES (2, repeat('x', 33 << 20))",
  );
  client.setOffline(false);
  await insert.outcome;
  await rig.sql("DELETE FROM post WHERE id = 2");
  await whole.outcome;
  expect(await rig.saved("SELECT audience FROM post"), "a former default was saved").toEqual(["private"]);
});
