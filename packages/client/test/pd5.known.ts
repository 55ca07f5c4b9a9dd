import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test("a many-to-many relation with a limit brings only the rows that it shows", async () => {
  const { q, connect } = await startWorld(
    `CREATE TABLE film (id int PRIMARY KEY); CREATE TABLE genre (id int PRIMARY KEY, rank int);
    CREATE TABLE film_genre (film_id int REFERENCES film, genre_id int REFERENCES genre, PRIMARY KEY (film_id, genre_id));
    INSERT INTO film VALUES (1); INSERT INTO genre SELECT n, 51 - n FROM generate_series(1, 50) n;
    INSERT INTO film_genre SELECT 1, id FROM genre`,
    ["film", "genre", "film_genre"],
  );
  const client = connect();
  const first = q.film.related("genres", (genres: typeof q.genre) => genres.orderBy("rank").limit(1));
  await client.preload(first).complete;
  expect(await client.fetch(first)).toEqual([{ id: 1, genres: [{ id: 50, rank: 1 }] }]);
  expect(client.watch(q.genre.local()).current.data, "the device has rows past the limit").toHaveLength(1);
});
