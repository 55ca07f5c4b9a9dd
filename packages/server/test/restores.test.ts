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
