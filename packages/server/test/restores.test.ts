import { expect, test } from "vitest";
import { startWorldWithBackend } from "./world-backend.ts";

const book = "CREATE TABLE book (id int PRIMARY KEY, title text)";

test("a mutator that was under way when its table was replaced waits for levada resume, and is then held", async () => {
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
  const client = connect({ mutators: { save() {} } });
  const write = client.mutate.save({ id: 1, title: "new" });
  await expect.poll(() => String(errors)).toContain("writes wait");
  expect(await rig.sql("SELECT count(*) FROM book")).toEqual(["0"]);
  await rig.ask({ do: "levada resume" });
  expect(await write.outcome).toMatchObject({ code: "held" });
  expect(await client.keptWrites[0].retry().outcome).toMatchObject({ status: "saved" });
  expect(await rig.saved("SELECT title FROM book")).toEqual(["new"]);
});

test("queued mutators are held without running, so none changes a new row by a lost one's id", async () => {
  const page = "CREATE TABLE page (id serial PRIMARY KEY, title text)";
  let runs = 0;
  const { rig, connect } = await startWorldWithBackend(page, ["page"], {
    add: async (tx, row) => void (runs++, await tx.insert("page", row, "the page")),
    edit: async (tx, row) => void (runs++, await tx.update("page", row)),
  });
  const client = connect({ mutators: { add() {}, edit() {} } });
  expect(await client.mutate.add({ title: "lost" }).outcome).toMatchObject({ status: "saved" });
  client.setOffline(true);
  const writes = [client.mutate.edit({ id: 1, title: "edited" }), client.mutate.add({ title: "next" })];
  await rig.sql(`DROP TABLE page; ${page}`);
  await rig.ask({ do: "levada resume" });
  await rig.sql("INSERT INTO page VALUES (1, 'new')");
  client.setOffline(false);
  expect(await Promise.all(writes.map(({ outcome }) => outcome))).toMatchObject([{ code: "held" }, { code: "held" }]);
  expect(runs).toBe(1);
  await rig.sql("SELECT setval('page_id_seq', 1)");
  expect(await client.keptWrites[1].retry().outcome).toMatchObject({ status: "saved" });
  expect(await rig.saved("SELECT title FROM page ORDER BY id")).toEqual(["new", "next"]);
});
