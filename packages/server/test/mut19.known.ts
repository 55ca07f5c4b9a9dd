import { safeMutators } from "@levada/client";
import { expect, test } from "vitest";
import { startWorldWithBackend } from "./world-backend.ts";

test("an import with one duplicate makes no table for each of its rows", async () => {
  const tables = `CREATE TABLE contact (id int PRIMARY KEY, owner int, email text UNIQUE, edited timestamptz);
    CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.edited := now(); RETURN NEW; END';
    CREATE TRIGGER touch BEFORE INSERT ON contact FOR EACH ROW EXECUTE FUNCTION touch()`;
  const rules = {
    contact: { read: true, insert: { after: ["owner", "=", { auth: "sub" }], columns: ["owner", "email"] } },
  };
  async function add(tx: any, count: number) {
    for (let id = 0; id <= count; id++) await tx.insert("contact", { id, owner: 1, email: `e${id % count}` });
  }
  const { rig, connect } = await startWorldWithBackend(tables, ["contact"], safeMutators({} as never, { add }), {
    rules,
  });
  const nextOid = async () => Number(await rig.sql("SELECT lo_create(0)"));
  const before = await nextOid();
  expect(await connect({ mutators: { add() {} } }).mutate.add(100).outcome).toMatchObject({ status: "rejected" });
  expect((await nextOid()) - before, "it made objects for each row").toBeLessThan(100);
});
