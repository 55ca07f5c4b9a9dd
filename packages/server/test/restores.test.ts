import { expect, test } from "vitest";
import { startWithLostPage } from "./lost-page.ts";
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
  const { rig, client, restore } = await startWithLostPage();
  const edit = client.mutate.edit({ id: 1, title: "edited" });
  const next = client.mutate.add({ title: "next" });
  await restore();
  expect(await edit.outcome).toMatchObject({ status: "rejected", code: "missing_id" });
  expect(await next.outcome).toMatchObject({ status: "saved" });
  expect(await rig.saved("SELECT title FROM page ORDER BY id")).toEqual(["new", "newer", "next"]);
});

test.each(["UPDATE page SET title = 'changed'", "SELECT id FROM page FOR SHARE", "DELETE FROM page"])(
  "a queued mutator that updates a page is saved while another runs %s",
  async (meanwhile) => {
    const { client, restore } = await startWithLostPage(meanwhile);
    const write = client.mutate.count({ table: "page", words: 2, upserts: true });
    await restore();
    expect(await write.outcome).toMatchObject({ status: "saved" });
  },
);

test.each(["tally", "page"])(
  "a queued mutator that adds to %s is saved while another changes a new page",
  async (table) => {
    const { client, restore } = await startWithLostPage();
    const write = client.mutate.count({ table, words: 1 });
    await restore();
    expect(await write.outcome).toMatchObject({ status: "saved" });
  },
);
