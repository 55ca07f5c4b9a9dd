/** A search never passes over the letters of a script as if they were spaces. */
import pg from "pg";
import { expect, onTestFinished, test } from "vitest";
import { answerOrRefusal, startWorld } from "../../client/test/world.ts";
import { readAnswer, select } from "../src/select.ts";

test("a node, a device and the backend find words of rare scripts, or refuse to search for them", async () => {
  const { rig, schema, q, connect } = await startWorld(
    `CREATE TABLE page (id int PRIMARY KEY, body text NOT NULL);
    INSERT INTO page VALUES (1, 'ᲗᲑᲘᲚᲘᲡᲘ'), (2, '𞤀𞤣𞤤𞤢𞤥'), (3, 'Ⰳⰾⰰⰳⱁⰾ'), (4, '𝐁𝐨𝐥𝐝'), (5, 'ꞌa Ꜳb'), (6, '𐒰𐒱 plain')`,
    ["page"],
  );
  const client = connect();
  const pool = new pg.Pool({ connectionString: rig.upstream }).on("error", () => {});
  onTestFinished(() => pool.end());
  const search = (text: string) => q.page.where("body", "search", text).select();

  const found = { თბილ: 1, "𞤢𞤣": 2, ⰳⰾⰰ: 3, bold: 4, "𝐛𝐨": 4, ꜳb: 5, "plain 😀": 6, "plain 々": 6 };
  for (const [text, id] of Object.entries(found)) {
    const { ast } = search(text);
    expect(await client.fetch(search(text)), text).toEqual([{ id }]);
    const { rows } = await pool.query(select(schema, ast, { sub: "1" }));
    expect(readAnswer(schema, ast, JSON.parse(rows[0].answer)), text).toEqual([{ id }]);
  }
  for (const text of ["𐒰𐒱", "plain 𑄃", "plain 𞸀", "〇〇", "Ⅳ", "µ", "⽇⽉"]) {
    expect(await answerOrRefusal(client, search(text))).toBe("refused");
    expect(client.watch(search(text).local()).current.data).toEqual([]);
    expect(() => select(schema, search(text).ast, { sub: "1" })).toThrow("cannot be searched");
  }
});
