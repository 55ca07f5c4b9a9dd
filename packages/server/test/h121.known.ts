import { expect, test } from "vitest";
import { poolOf } from "../src/orm.ts";
import { startWorldWithBackend } from "./world-backend.ts";

test.each(["SET LOCAL app.tenant = '7'", "SELECT set_config('app.tenant', '7', true)", "SELECT enter()"])(
  "what a library's transaction sets by %s ends with that",
  async (statement) => {
    const sql = `CREATE FUNCTION enter() RETURNS text LANGUAGE sql AS $$ SELECT set_config('app.tenant', '7', true) $$`;
    const { connect } = await startWorldWithBackend(sql, [], {
      async it(tx) {
        const db = await poolOf(tx).connect();
        await db.query(`BEGIN; ${statement}; COMMIT`);
        return (await db.query("SELECT current_setting('app.tenant') AS tenant")).rows[0].tenant;
      },
    });
    const { value } = await connect().mutate.it().outcome;
    expect(value === "7", "the setting outlived its transaction").toBe(false);
    expect(value).toBe("");
  },
);
