import { expect, test } from "vitest";
import { startWorld } from "./generated.ts";

const sql = `
  CREATE TABLE tag (id int PRIMARY KEY);
  CREATE TABLE post (id int PRIMARY KEY);
  CREATE TABLE post_tag (post_id int REFERENCES post, tag_id int REFERENCES tag, PRIMARY KEY (post_id, tag_id));
  CREATE INDEX ON post_tag (tag_id);
  INSERT INTO tag VALUES (1), (2);
  INSERT INTO post SELECT generate_series(1, 26000);
  INSERT INTO post_tag SELECT id, 1 FROM post WHERE id <= 10 UNION ALL SELECT id, 2 FROM post;`;

// Tag 1 has ten posts, and is the control. Tag 2 has 26,000.
test("a many-to-many relation that is over budget is refused with advice that works", async () => {
  const { q, connect } = await startWorld(sql, ["tag", "post", "post_tag"]);
  const client = connect();
  const firstPost = (tag: number) =>
    q.tag
      .where("id", "=", tag)
      .limit(1)
      .related("posts", (posts: any) => posts.limit(1));
  expect(await client.fetch(firstPost(1))).toEqual([{ id: 1, posts: [{ id: 1 }] }]);
  await expect(client.fetch(firstPost(2))).rejects.toThrow(
    /many-to-many relation "posts".*other side, with whereExists/,
  );
  const fromTheOtherSide = q.post.whereExists("tags", (tags: any) => tags.where("id", "=", 2)).limit(1);
  expect(await client.fetch(fromTheOtherSide)).toEqual([{ id: 1 }]);
});
