import { expect, test } from "vitest";
import { startWorld } from "./generated.ts";

const sql = `
  CREATE TABLE band (code text COLLATE "sv-SE-x-icu" PRIMARY KEY, n int NOT NULL, name text);
  INSERT INTO band SELECT c, 1, c FROM unnest(ARRAY['Åberg', 'Berg', 'Zorn', 'ΟΔΟΣ']) c;`;

test("a text key whose order is refused still breaks the ties of a page", async () => {
  const { q, connect } = await startWorld(sql, ["band"], { text_order: "postgres" });
  const client = connect();
  const codes = async (query: unknown) => (await client.fetch(query)).map((row: { code: string }) => row.code);
  const last = { n: 1, code: "Berg" };
  expect(await codes(q.band.orderBy("n").through(last))).toEqual(["Åberg", "Berg"]);
  expect(await codes(q.band.orderBy("n").after(last))).toEqual(["Zorn", "ΟΔΟΣ"]);
  await expect(codes(q.band.orderBy("code"))).rejects.toThrow("text_order");
  // The generated schema does not say how a column lowercases, so the client must go by what its node says.
  expect(await codes(q.band.where("name", "ilike", "οδος"))).toEqual(["ΟΔΟΣ"]);
});
