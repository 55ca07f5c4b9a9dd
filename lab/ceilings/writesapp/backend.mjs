// The mutator backend of the measure "writes". It runs beside a generated schema.
import { createServer } from "node:http";
import { safeMutators } from "@levada/client";
import { createMutatorHandler, toNodeHandler } from "@levada/server";
import { ormOf } from "@levada/server/orm";
import pg from "pg";
import { mutators as plain } from "./mutators.mjs";
import { schema } from "./schema.mjs";

const [url, secret, port, isolation, usesDrizzle, isSafe] = process.argv.slice(2);

const pool = new pg.Pool({ connectionString: url, max: 16 });

/** Gives the mutators, and the floor: the same transaction in a backend without Levada. */
async function withDrizzle() {
  const { eq } = await import("drizzle-orm");
  const { drizzle } = await import("drizzle-orm/node-postgres");
  const { bigint, bigserial, integer, pgTable } = await import("drizzle-orm/pg-core");
  const columns = () => ({ id: bigserial({ mode: "number" }), tenant: integer(), n: bigint({ mode: "number" }) });
  const tables = Object.fromEntries(Object.keys(schema).map((name) => [name, pgTable(name, columns())]));
  async function save(db, { table, row }) {
    const t = tables[table];
    await (row.id ? db.update(t).set({ n: row.n }).where(eq(t.id, row.id)) : db.insert(t).values(row));
  }
  const shared = drizzle(pool);
  const drizzleOf = (tx) => ormOf(tx, (pool) => drizzle(pool));
  return {
    mutators: { save: (tx, args) => save(drizzleOf(tx), args) },
    async floor(request, response) {
      let text = "";
      for await (const chunk of request) text += chunk;
      await shared.transaction((db) => save(db, JSON.parse(text)));
      response.end("{}");
    },
  };
}

const own = isSafe === "true" ? safeMutators(schema, plain) : plain;
const { mutators, floor } = usesDrizzle === "true" ? await withDrizzle() : { mutators: own };
const handle = toNodeHandler(createMutatorHandler({ schema, mutators, pool, secret, isolation }));
createServer((request, response) => (request.url === "/floor" ? floor : handle)(request, response)).listen(
  +port,
  "127.0.0.1",
);
