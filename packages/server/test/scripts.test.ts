/** A search never passes over the letters of a script as if they were spaces. */
import pg from "pg";
import { expect, onTestFinished, test } from "vitest";
import { answerOrRefusal, startWorld } from "../../client/test/world.ts";
import { readAnswer, select } from "../src/select.ts";

test("a node, a device and the backend find words of rare scripts, and refuse a search for signs alone", async () => {
  const { rig, schema, q, connect } = await startWorld(
    `CREATE TABLE page (id int PRIMARY KEY, body text NOT NULL);
    INSERT INTO page VALUES (1, 'ᲗᲑᲘᲚᲘᲡᲘ'), (2, '𞤀𞤣𞤤𞤢𞤥'), (3, 'Ⰳⰾⰰⰳⱁⰾ'), (4, '𝐁𝐨𝐥𝐝'), (5, 'ꞌa Ꜳb'), (6, '𐒰𐒱 plain'),
      (7, 'ab'), (8, '𐒰ab'), (9, '𐓘𐓙'), (10, '𑄃𞸀'), (11, 'x\u{2f800}y'), (12, '\u4e3d')`,
    ["page"],
  );
  const client = connect();
  const pool = new pg.Pool({ connectionString: rig.upstream }).on("error", () => {});
  onTestFinished(() => pool.end());
  const search = (text: string) => q.page.where("body", "search", text).select();

  const found = { თბილ: 1, "𞤢𞤣": 2, ⰳⰾⰰ: 3, bold: 4, "𝐛𝐨": 4, ꜳb: 5, "plain 😀": 6, "plain 々": 6 };
  const rare = { ab: 7, "𐒰𐒱": 6, "𐒰A": 8, "𐓘": 9, "𑄃𞸀": 10, "\u{2f800}": 11, "\u4e3d": 12 };
  for (const [text, id] of Object.entries({ ...found, ...rare })) {
    const { ast } = search(text);
    expect(await client.fetch(search(text)), text).toEqual([{ id }]);
    const { rows } = await pool.query(select(schema, ast, { sub: "1" }));
    expect(readAnswer(schema, ast, JSON.parse(rows[0].answer)), text).toEqual([{ id }]);
  }
  for (const text of ["〇〇", "Ⅳ", "µ", "⽇⽉"]) {
    expect(await answerOrRefusal(client, search(text))).toBe("refused");
    expect(client.watch(search(text).local()).current.data).toEqual([]);
    expect(() => select(schema, search(text).ast, { sub: "1" })).toThrow("cannot be searched");
  }
});
