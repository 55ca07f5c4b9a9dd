#!/bin/sh
set -eu
psql -qAt -v ON_ERROR_STOP=1 "$APP" -c "CREATE TABLE part (id int)"
cd "$(dirname "$0")"
node --input-type=module <<'END'
import assert from "node:assert";
import { setTimeout as sleep } from "node:timers/promises";
import { Kysely, PostgresDialect } from "kysely";
import pg from "pg";

const db = new Kysely({ dialect: new PostgresDialect({ pool: new pg.Pool({ connectionString: process.env.APP }) }) });
let helper;
await db.transaction().execute(async (own) => {
  const add = (id) => own.insertInto("part").values({ id }).execute();
  await add(1);
  helper = sleep(1000).then(() => add(2));
});
await assert.rejects(helper, /already committ/);
assert.deepEqual(await db.selectFrom("part").selectAll().execute(), [{ id: 1 }]);
await db.destroy();
END
