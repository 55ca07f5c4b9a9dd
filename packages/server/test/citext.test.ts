/** A schema may have been generated from a database that knows other capitals, or by an older version of Levada. */
import pg from "pg";
import { expect, onTestFinished, test } from "vitest";
import { startWorld } from "../../client/test/world.ts";
import { readAnswer } from "../src/answer.ts";
import { select } from "../src/select.ts";

test("the backend lowercases citext as Postgres does, whatever its schema says", async () => {
  const sql = `CREATE EXTENSION IF NOT EXISTS citext; CREATE TABLE tag (id int PRIMARY KEY, name citext);
    INSERT INTO tag VALUES (1, 'école'), (2, 'Zoo')`;
  const { rig, schema, q } = await startWorld(sql, ["tag"]);
  const pool = new pg.Pool({ connectionString: rig.upstream }).on("error", () => {});
  onTestFinished(() => pool.end());
  schema.tag.columns.name.fold = "full É";
  for (const [op, ids] of Object.entries({ "=": [1], like: [1], "<=": [1], "<": [], ">": [2], ">=": [1, 2] })) {
    const { ast } = q.tag.where("name", op, "ÉCOLE").select();
    const { rows } = await pool.query(select(schema, ast, { sub: "1" }));
    expect(readAnswer(schema, ast, JSON.parse(rows[0].answer)), op).toEqual(ids.map((id) => ({ id })));
  }
});
