import { execFileSync } from "node:child_process";
import { expect, test, vi } from "vitest";
import { root } from "../../testing/dev.ts";
import { startWorld } from "./world.ts";

// npm's Postgres 18 has Unicode 16 of its own, and an ICU older than Georgian's capitals. JavaScript has yet another.
test("ilike knows the capitals that its column's collation knows", async () => {
  const bin = execFileSync(`${root}/scripts/postgres.sh`, ["18-npm"], { encoding: "utf8" }).trim();
  vi.stubEnv("LEVADA_PG_BIN", bin);
  const { rig, q, connect } = await startWorld(
    String.raw`CREATE TABLE word (id int PRIMARY KEY, older text COLLATE "und-x-icu", newer text COLLATE pg_c_utf8);
      INSERT INTO word SELECT n, 'ab' || chr(n) || 'c', 'ab' || chr(n) || 'c'
      FROM unnest('{201,233,612,4304,7312,42955,42958,42959,68944,68976}'::int[]) n;`,
    ["word"],
  );
  const client = connect();
  for (const { older: pattern } of await client.fetch(q.word)) {
    for (const column of ["older", "newer"]) {
      const ids = (await client.fetch(q.word.where(column, "ilike", pattern))).map(({ id }: any) => String(id));
      expect(ids, `${column} ${pattern}`).toEqual(
        await rig.sql(`SELECT id FROM word WHERE ${column} ILIKE '${pattern}' ORDER BY id`),
      );
    }
  }
});

test("a sigma ends its word where the column's collation says so, whatever is beside it", async () => {
  const bin = execFileSync(`${root}/scripts/postgres.sh`, ["18-npm"], { encoding: "utf8" }).trim();
  vi.stubEnv("LEVADA_PG_BIN", bin);
  // Some version of Unicode has added each of these, or moved it to another class; but for the full stop.
  const points = [0x2e, 0x295, 0x55f, 0x897, 0x10d0, 0x1acf, 0x1c90, 0xa7cb, 0xa7ce, 0x1171e, 0x1e030];
  const { rig, q, connect } = await startWorld(
    `CREATE TABLE word (id int PRIMARY KEY, older text COLLATE "und-x-icu", newer text COLLATE pg_unicode_fast);
      INSERT INTO word SELECT row_number() OVER (), text, text
      FROM unnest('{${points}}'::int[]) n, unnest('{?Σ,A?Σ,AΣ?,AΣ?b}'::text[]) form, replace(form, '?', chr(n)) text;`,
    ["word"],
  );
  const client = connect();
  await client.fetch(q.word);
  for (const column of ["older", "newer"]) {
    for (const pattern of ["%ς%", "%σ%"]) {
      const ids = (await client.fetch(q.word.where(column, "ilike", pattern))).map(({ id }: any) => String(id));
      expect(ids, `${column} ${pattern}`).toEqual(
        await rig.sql(`SELECT id FROM word WHERE ${column} ILIKE '${pattern}' ORDER BY id`),
      );
    }
  }
});
