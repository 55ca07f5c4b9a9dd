/** Saving back JSON that was read from a column family, after the device has dropped that family. */
import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test.for(["the rest of the row is still held", "the whole row has left"])("JSON is kept when %s", async (what) => {
  const { rig, q, connect } = await startWorld(
    `CREATE TABLE doc (id int PRIMARY KEY, place int NOT NULL, meta jsonb, raw json, note text);
    INSERT INTO doc VALUES (1, 1, 'null', '{"price":  19.90}', 'note')`,
    ["doc"],
    {
      rules: {
        doc: {
          read: true,
          write: true,
          insert: false,
          update: { columns: "all" },
          families: [{ columns: ["meta"] }, { columns: ["raw"] }],
        },
      },
    },
  );
  const client = connect();
  const stored = () => rig.saved("SELECT ROW(meta, raw)::text FROM doc");
  const before = await stored();
  const detail = client.watch(q.doc.where("place", "=", 1));
  detail.subscribe(() => {});
  if (what.includes("still")) {
    client.watch(q.doc.select("note")).subscribe(() => {});
    await client.fetch(q.doc.select("note"));
  }
  const [row] = structuredClone(await client.fetch(q.doc.where("place", "=", 1)));
  await rig.sql("UPDATE doc SET place = 2");
  await expect.poll(() => detail.current.data).toEqual([]);

  expect(await client.update("doc", { ...row, note: "edited" }).outcome).toMatchObject({ status: "saved" });
  expect(await stored()).toEqual(before);
});
