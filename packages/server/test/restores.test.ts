import { expect, test } from "vitest";
import { startWorldWithBackend } from "./world-backend.ts";

const book = "CREATE TABLE book (id int PRIMARY KEY, title text)";

test("a mutator that was under way when its table was replaced is saved only after levada resume", async () => {
  let replace = async () => {};
  const { rig, connect, errors } = await startWorldWithBackend(book, ["book"], {
    async save(tx, row) {
      await replace();
      await tx.insert("book", row);
    },
  });
  replace = async () => {
    replace = async () => {};
    await rig.sql(`DROP TABLE book; ${book}`);
  };
  const write = connect({ mutators: { save() {} } }).mutate.save({ id: 1, title: "new" });
  await expect.poll(() => String(errors)).toContain("writes wait");
  expect(await rig.sql("SELECT count(*) FROM book")).toEqual(["0"]);
  await rig.ask({ do: "levada resume" });
  expect(await write.outcome).toMatchObject({ status: "saved" });
  expect(await rig.saved("SELECT title FROM book")).toEqual(["new"]);
});

test("a queued mutator that would change a new row by a lost one's id is rejected, and the next is saved", async () => {
  const page = "CREATE TABLE page (id serial PRIMARY KEY, title text)";
  const { rig, connect } = await startWorldWithBackend(page, ["page"], {
    add: async (tx, row) => void (await tx.insert("page", row)),
    edit: async (tx, row) => void (await tx.update("page", row)),
  });
  const client = connect({ mutators: { add() {}, edit() {} } });
  expect(await client.mutate.add({ title: "lost" }).outcome).toMatchObject({ status: "saved" });
  client.setOffline(true);
  const edit = client.mutate.edit({ id: 1, title: "edited" });
  const next = client.mutate.add({ title: "next" });

  await rig.sql(`DROP TABLE page; ${page}`);
  await rig.ask({ do: "levada resume" });
  await rig.sql("INSERT INTO page VALUES (1, 'new'); SELECT nextval('page_id_seq')");
  client.setOffline(false);
  expect(await edit.outcome).toMatchObject({ status: "rejected", code: "missing_id" });
  expect(await next.outcome).toMatchObject({ status: "saved" });
  expect(await rig.saved("SELECT title FROM page ORDER BY id")).toEqual(["new", "next"]);
});
