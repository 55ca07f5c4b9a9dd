import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test("a pending row that is copied into an existing one brings back no former default", async () => {
  const sql = `CREATE TABLE post (id int PRIMARY KEY, title text, audience text NOT NULL DEFAULT 'public');
    INSERT INTO post VALUES (1, 'old', 'friends')`;
  const { rig, q, connect } = await startWorld(sql, ["post"]);
  const client = connect();
  await client.preload(q.post).complete;
  client.setOffline(true);
  await client.insert("post", { id: 2, title: "new" }).queued;
  const copy = client.update("post", { ...client.watch(q.post.where("id", "=", 2).one()).current.data, id: 1 });
  await rig.sql("ALTER TABLE post ALTER audience SET DEFAULT 'private'");
  client.setOffline(false);
  await copy.outcome;
  expect(await rig.saved("SELECT audience FROM post"), "a former default was saved").not.toContain("public");
});
