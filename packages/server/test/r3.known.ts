import { expect, test } from "vitest";
import { startWorld } from "../../client/test/world.ts";

test("a word that begins with a letter of a rare script matches only from its start", async () => {
  const { q, connect } = await startWorld(
    `CREATE TABLE page (id int PRIMARY KEY, body text NOT NULL);
    INSERT INTO page VALUES (1, 'ab'), (2, 'жab'), (3, '𐒰ab')`,
    ["page"],
  );
  const found = await connect().fetch(q.page.where("body", "search", "ab").select());
  expect(found, "a letter was taken for a space").toEqual([{ id: 1 }]);
});
