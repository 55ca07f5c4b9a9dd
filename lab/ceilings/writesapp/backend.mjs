// The mutator backend of the measure "writes". It runs beside a generated schema.
import { createServer } from "node:http";
import { createMutatorHandler, toNodeHandler } from "@levada/server";
import { ormOf } from "@levada/server/orm";
import pg from "pg";
import { mutators as plain } from "./mutators.mjs";
import { schema } from "./schema.mjs";

const [url, secret, port, isolation, usesDrizzle] = process.argv.slice(2);

async function withDrizzle() {
  const { eq } = await import("drizzle-orm");
  const { drizzle } = await import("drizzle-orm/node-postgres");
  const { bigint, bigserial, integer, pgTable } = await import("drizzle-orm/pg-core");
  const columns = () => ({ id: bigserial({ mode: "number" }), tenant: integer(), n: bigint({ mode: "number" }) });
  const tables = Object.fromEntries(Object.keys(schema).map((name) => [name, pgTable(name, columns())]));
  return {
    async save(tx, { table, row }) {
      const [db, t] = [ormOf(tx, (pool) => drizzle(pool)), tables[table]];
      await (row.id ? db.update(t).set({ n: row.n }).where(eq(t.id, row.id)) : db.insert(t).values(row));
    },
  };
}

const mutators = usesDrizzle === "true" ? await withDrizzle() : plain;
const pool = new pg.Pool({ connectionString: url, max: 16 });
createServer(toNodeHandler(createMutatorHandler({ schema, mutators, pool, secret, isolation }))).listen(
  +port,
  "127.0.0.1",
);
