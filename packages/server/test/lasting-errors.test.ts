/** A write that fails in the same way each time must end, so that its client can write again. */
import { drizzle } from "drizzle-orm/node-postgres";
import { integer, pgTable } from "drizzle-orm/pg-core";
import { afterAll, beforeAll, test } from "vitest";
import { sql } from "../src/index.ts";
import { poolOf } from "../src/orm.ts";
import { sleep, startBackend } from "./real-backend.ts";

const tables = `
  CREATE TABLE cell (a int, b int, c int, d int, e int, f int, g int);
  CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS
    $$ BEGIN IF length(NEW.title) = 5 THEN RAISE 'no' USING ERRCODE = NEW.title; END IF; RETURN NEW; END $$;
  CREATE TRIGGER refuse BEFORE INSERT ON issue FOR EACH ROW EXECUTE FUNCTION refuse();`;
const cell = pgTable("cell", Object.fromEntries([..."abcdefg"].map((name) => [name, integer()])));
const row = { a: 1, b: 1, c: 1, d: 1, e: 1, f: 1, g: 1 };

let backend: Awaited<ReturnType<typeof startBackend>>;
let user = 0;
beforeAll(async () => {
  backend = await startBackend(tables, {
    async importRows(tx, count: number) {
      await drizzle(poolOf(tx)).insert(cell).values(Array(count).fill(row));
    },
    async forgetAValue(tx) {
      await sql(tx, "INSERT INTO cell (a, b) VALUES ($1, $2)", [1]);
    },
  });
});
afterAll(() => backend.stop());

type Client = ReturnType<typeof backend.connect>;
const raise = (code: string) => (c: Client) =>
  c.insert("issue", { id: BigInt(user), project_id: 1n, title: code, status: 0 });

test.concurrent.for<[string, (client: Client) => unknown]>([
  ["the control: Drizzle inserts 9,000 rows", (c) => c.mutate.importRows!(9_000)],
  ["Drizzle inserts 10,000 rows, which are too many values for one statement", (c) => c.mutate.importRows!(10_000)],
  ["a mutator's statement lacks a value", (c) => c.mutate.forgetAValue!({})],
  ["the control: a trigger raises its usual error", raise("P0001")],
  ["a trigger raises invalid_authorization_specification", raise("28000")],
])("%s, and the next write goes ahead", async ([, write], { expect }) => {
  const client = backend.connect(++user);
  const id = BigInt(1000 + user);
  write(client);
  const next = client.insert("issue", { id, project_id: 1n, title: "the next", status: 0 });
  const others = setInterval(() => backend.connect(1000).mutate.importRows!(1), 5000); // the backend runs other writes
  const outcome = await Promise.race([next.outcome, sleep(60_000)]);
  clearInterval(others);
  expect(outcome).toMatchObject({ status: "saved" });
});
