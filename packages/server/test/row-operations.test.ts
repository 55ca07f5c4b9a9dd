/** A mutator's row operations on the backend mean what a client's do, beside triggers and identity columns. */
import { once } from "node:events";
import { createServer } from "node:http";
import pg from "pg";
import { expect, onTestFinished, test } from "vitest";
import { secret } from "../../client/test/rig.ts";
import { startWorld } from "../../client/test/world.ts";
import { freePort } from "../../testing/dev.ts";
import { createMutatorHandler, toNodeHandler } from "../src/index.ts";

const tables = ["always", "merged", "refused", "soft", "quiet"];
const sql = `
  CREATE TABLE always (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, owner int NOT NULL, n numeric(4, 1));
  CREATE TABLE merged (id int PRIMARY KEY, owner int NOT NULL, n numeric(4, 1));
  CREATE TABLE refused (LIKE merged INCLUDING ALL);
  CREATE TABLE soft (LIKE merged INCLUDING ALL);
  CREATE TABLE quiet (LIKE merged INCLUDING ALL);
  ${tables.map((table) => `INSERT INTO ${table} OVERRIDING SYSTEM VALUE VALUES (1, 1, 1);`).join("")}
  CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE merged SET n = n + NEW.n WHERE id = NEW.id; RETURN CASE WHEN NOT FOUND THEN NEW END; END $$;
  CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
  CREATE FUNCTION soften() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE soft SET n = 0 WHERE id = OLD.id; RETURN NULL; END $$;
  CREATE TRIGGER it BEFORE INSERT ON merged FOR EACH ROW EXECUTE FUNCTION add_up();
  CREATE TRIGGER it BEFORE INSERT OR UPDATE OR DELETE ON refused FOR EACH ROW EXECUTE FUNCTION refuse();
  CREATE TRIGGER it BEFORE DELETE ON soft FOR EACH ROW EXECUTE FUNCTION soften();
  CREATE TRIGGER it BEFORE UPDATE ON quiet FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();`;

test("a mutator's operation is saved if, and only if, its row shows it", async () => {
  const port = await freePort();
  const { rig, schema, connect } = await startWorld(sql, tables, {
    mutators: { url: `http://127.0.0.1:${port}`, secret },
  });
  const mutators = { save: async (tx: any, { verb, table, row }: any) => void (await tx[verb](table, row)) };
  const pool = new pg.Pool({ connectionString: rig.upstream }).on("error", () => {});
  const server = createServer(
    toNodeHandler(createMutatorHandler({ schema, mutators, pool, secret, isolation: "read committed", onError() {} })),
  );
  await once(server.listen(port, "127.0.0.1"), "listening");
  onTestFinished(() => (server.close().closeAllConnections(), pool.end()));
  const client = connect({ mutators });

  for (const [verb, table, row, status, left] of [
    ["upsert", "always", { id: 1, owner: 1, n: "2" }, "saved", "(1,1,2.0)"],
    ["upsert", "always", { id: 1 }, "saved", "(1,1,2.0)"],
    ["upsert", "always", { id: 2, owner: 1 }, "rejected", "(1,1,2.0)"],
    ["upsert", "soft", { id: 1, n: "3" }, "saved", "(1,1,3.0)"],
    ["delete", "soft", { id: 1 }, "saved", "(1,1,0.0)"],
    ["delete", "soft", { id: 2 }, "saved", "(1,1,0.0)"],
    ["update", "soft", { id: 2, n: "1" }, "rejected", "(1,1,0.0)"],
    ["insert", "merged", { id: 1, owner: 1, n: "5" }, "saved", "(1,1,6.0)"],
    ["upsert", "merged", { id: 1, owner: 1, n: "5" }, "saved", "(1,1,5.0)"],
    ["insert", "refused", { id: 2, owner: 1 }, "rejected", "(1,1,1.0)"],
    ["insert", "refused", { id: 1, owner: 2 }, "rejected", "(1,1,1.0)"],
    ["upsert", "refused", { id: 2, owner: 1 }, "rejected", "(1,1,1.0)"],
    ["upsert", "refused", { id: 1, owner: 2 }, "rejected", "(1,1,1.0)"],
    ["update", "refused", { id: 1, n: null }, "rejected", "(1,1,1.0)"],
    ["delete", "refused", { id: 1 }, "rejected", "(1,1,1.0)"],
    ["update", "quiet", { id: 1, n: "1" }, "saved", "(1,1,1.0)"],
    ["upsert", "quiet", { id: 1, owner: 1, n: "1" }, "saved", "(1,1,1.0)"],
  ] as const) {
    const outcome = await client.mutate.save({ verb, table, row }).outcome;
    const stored = await rig.saved(`SELECT t::text FROM ${table} t`);
    expect.soft([outcome.status, ...stored], `${verb} ${table} ${JSON.stringify(row)}`).toEqual([status, left]);
  }
});
