/** A zone's former name works on a Postgres that has only the present one. */
import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { Parameters } from "../src/statement.ts";
import { zoneName } from "../src/zones.ts";
import { startBackend } from "./backend.ts";

test("each name that a node replaces reaches its zone, though Postgres lacks it", async () => {
  const source = readFileSync(new URL("../../../internal/row/zone/renamed.go", import.meta.url), "utf8");
  const pairs = [...source.matchAll(/\{"(.+)", "(.+)"\}/g)];
  expect(pairs).toHaveLength(19);
  const { pool } = await startBackend("SELECT", async () => {});
  for (const [, former, present] of pairs) {
    const parameters = new Parameters();
    const { rows } = await pool.query(
      `WITH pg_timezone_names(name) AS (VALUES ('${present}')) SELECT ${zoneName(former!, parameters)} AS name`,
      parameters.values,
    );
    expect(rows).toEqual([{ name: present }]);
  }
});
