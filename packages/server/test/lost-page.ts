import { expect } from "vitest";
import { startWorldWithBackend } from "./world-backend.ts";

const page = "CREATE TABLE page (id serial PRIMARY KEY, title text)";

/**
 * Gives an offline client that has saved page 1. `restore` loses that page, makes new pages 1 and 2, and lets the client
 * connect. While `count` runs, another transaction changes every page, or runs `meanwhile`.
 */
export async function startWithLostPage(meanwhile = "UPDATE page SET title = 'changed'") {
  const ddl = `${page}; CREATE TABLE tally (title text PRIMARY KEY)`;
  const { rig, connect } = await startWorldWithBackend(ddl, ["page", "tally"], {
    add: async (tx, row) => void (await tx.insert("page", row)),
    edit: async (tx, row) => void (await tx.update("page", row)),
    async count(tx, { table, words, upserts }): Promise<void> {
      if (upserts) for (const title of ["draft", "final"]) await tx.upsert("page", { id: 0, title });
      await tx.insert(table, { title: `${words} word` });
      await rig.sql(meanwhile);
    },
  });
  const client = connect({ mutators: { add() {}, edit() {}, count() {} } });
  expect(await client.mutate.add({ title: "lost" }).outcome).toMatchObject({ status: "saved" });
  client.setOffline(true);
  async function restore() {
    await rig.sql(`DROP TABLE page; ${page}`);
    await rig.ask({ do: "levada resume" });
    await rig.sql("INSERT INTO page VALUES (1, 'new'), (2, 'newer'); SELECT setval('page_id_seq', 2)");
    client.setOffline(false);
  }
  return { rig, client, restore };
}
