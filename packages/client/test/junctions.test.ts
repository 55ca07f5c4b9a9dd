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
  const client: any = connect();
  const postsOf = (tag: number, refine: (posts: any) => unknown) =>
    q.tag.where("id", "=", tag).related("posts", refine);
  expect((await client.fetch(postsOf(1, (posts) => posts)))[0].posts).toHaveLength(10);
  await expect(client.fetch(postsOf(2, (posts) => posts))).rejects.toThrow(/each of its relations a smaller limit/);
  expect(await client.fetch(postsOf(2, (posts) => posts.limit(1)))).toEqual([{ id: 2, posts: [{ id: 1 }] }]);
});

test("a many-to-many relation with a limit brings only the rows that it shows", async () => {
  const { q, connect } = await startWorld(
    `CREATE TABLE film (id int PRIMARY KEY); CREATE TABLE genre (id int PRIMARY KEY, rank int);
    CREATE TABLE film_genre (film_id int REFERENCES film, genre_id int REFERENCES genre, PRIMARY KEY (film_id, genre_id));
    INSERT INTO film VALUES (1); INSERT INTO genre SELECT n, 51 - n FROM generate_series(1, 50) n;
    INSERT INTO film_genre SELECT 1, id FROM genre`,
    ["film", "genre", "film_genre"],
  );
  const client: any = connect();
  const first = q.film.related("genres", (genres: typeof q.genre) => genres.orderBy("rank").limit(1));
  await client.preload(first).complete;
  expect(await client.fetch(first)).toEqual([{ id: 1, genres: [{ id: 50, rank: 1 }] }]);
  for (const table of [q.genre, q.film_genre])
    expect(client.watch(table.local()).current.data, "the device has rows past the limit").toHaveLength(1);
});
