/** A search never passes over the letters of a script as if they were spaces. */
import pg from "pg";
import { expect, onTestFinished, test } from "vitest";
import { startWorld } from "../../client/test/world.ts";
import { readAnswer } from "../src/answer.ts";
import { select } from "../src/select.ts";

test("a node, a device and the backend find signs, and words of rare scripts in either case", async () => {
  const { rig, schema, q, connect } = await startWorld(
    `CREATE TABLE page (id int PRIMARY KEY, body text NOT NULL);
    INSERT INTO page VALUES (1, 'ᲗᲑᲘᲚᲘᲡᲘ'), (2, '𞤀𞤣𞤤𞤢𞤥'), (3, 'Ⰳⰾⰰⰳⱁⰾ'), (4, '𝐁𝐨𝐥𝐝'), (5, 'ꞌa Ꜳb'), (6, '𐒰𐒱 plain'),
      (7, 'ab'), (8, '𐒰ab'), (9, '𐓚𐓛'), (10, '𑄃𞸀'), (11, 'x\u{2f800}y'), (12, '\u4e3d'),
      (13, '〇〇'), (14, 'Rocky Ⅳ'), (15, '10µm'), (16, '⽇⽉'), (17, '佐々木'), (18, '\ua7cbe\ua7d0'), (19, '𐲀𐳁')`,
    ["page"],
  );
  const client = connect();
  const pool = new pg.Pool({ connectionString: rig.upstream }).on("error", () => {});
  onTestFinished(() => pool.end());
  const search = (text: string) => q.page.where("body", "search", text).select();

  const found = { თბილ: 1, "𞤢𞤣": 2, ⰳⰾⰰ: 3, bold: 4, "𝐛𝐨": 4, ꜳb: 5, "plain 😀": 6 };
  const signs = {
    〇〇: 13,
    Ⅳ: 14,
    "rocky iv": 14,
    "\u00b5": 15,
    "\u03bc": 15,
    "10µm": 15,
    日月: 16,
    々: 17,
    佐々木: 17,
  };
  const otherCase = { "𐓘𐓙": 6, "𐒲": 9, "\u0264e\ua7d1": 18, "𐳀𐲁": 19 };
  const rare = { ab: 7, "𐒰𐒱": 6, "𐒰A": 8, "𐓚": 9, "𑄃𞸀": 10, "\u{2f800}": 11, "\u4e3d": 12 };
  for (const [text, id] of Object.entries({ ...found, ...rare, ...signs, ...otherCase })) {
    const { ast } = search(text);
    expect(await client.fetch(search(text)), text).toEqual([{ id }]);
    const { rows } = await pool.query(select(schema, ast, { sub: "1" }));
    expect(readAnswer(schema, ast, JSON.parse(rows[0].answer)), text).toEqual([{ id }]);
  }
});
