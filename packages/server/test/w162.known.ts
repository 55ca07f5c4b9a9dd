import { expect, test } from "vitest";
import { startWorldWithBackend } from "./world-backend.ts";

test("a queued whole row is saved after one of its columns has been dropped", async () => {
  const sql = "CREATE TABLE book (id int PRIMARY KEY, title text, legacy text); INSERT INTO book VALUES (1, 'old');";
  const { rig, q, connect, release } = await startWorldWithBackend(sql, ["book"], {
    save: (tx, row) => tx.update("book", row),
  });
  const [client, other] = [connect(), connect()];
  const row = await client.fetch(q.book.one());
  client.setOffline(true);
  const write = client.mutate.save({ ...row, title: "new" });
  await rig.sql("ALTER TABLE book DROP legacy");
  release("book", ({ id, title }) => ({ id: id!, title: title! }));
  await other.catchUp();
  client.setOffline(false);
  expect((await write.outcome).status, "a row with a dropped column was rejected").toBe("saved");
});
