/** Swedish puts Å and Ö after Z, so the two orders are far apart. */
import { expect, test } from "vitest";
import { WebSocket } from "ws";
import { tokenFor } from "../../client/test/rig.ts";
import { prefetch } from "../src/index.ts";
import { startHandler } from "./handle.ts";

test.each(["text", "ext.citext"])("a mutator reads %s in Postgres's order, and all else has Levada's", async (type) => {
  const ddl = `CREATE SCHEMA ext; CREATE EXTENSION citext SCHEMA ext;
    CREATE TABLE band (name ${type} COLLATE "sv-SE-x-icu" PRIMARY KEY);
    INSERT INTO band VALUES ('Östlund'), ('Zorn'), ('eels'), ('Berg'), ('Åberg')`;
  const { rig, schema, q, connect, mutate } = await startHandler(ddl, ["band"]);
  const rows = (names: string) => names.split(" ").map((name) => ({ name }));
  const read = async (query: any) => (await mutate((tx) => tx.read(query))).value;
  const sorted = q.band.orderBy("name");
  expect(await read(sorted)).toEqual(rows("Berg eels Zorn Åberg Östlund"));
  expect(await read(sorted.after({ name: "Zorn" }))).toEqual(rows("Åberg Östlund"));
  expect(await read(sorted.through({ name: "Zorn" }))).toEqual(rows("Berg eels Zorn"));

  const all = rows("Åberg Berg eels Östlund Zorn");
  const pages = connect().pages(sorted.limit(2));
  pages.subscribe(() => {});
  for (const length of [2, 4, 5]) {
    await expect.poll(() => pages.current).toMatchObject({ status: "complete", data: all.slice(0, length) });
    pages.loadMore();
  }
  const request = { url: rig.addresses, user: 1, token: tokenFor(1), headers: new Headers({ cookie: "a=b" }) };
  const snapshot = await prefetch({ ...request, schema, queries: [sorted.limit(2)], WebSocket });
  expect(JSON.stringify(snapshot)).toContain(JSON.stringify(all.slice(0, 2)));
});
