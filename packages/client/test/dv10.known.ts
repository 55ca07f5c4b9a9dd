import { expect, test } from "vitest";
import { max, min } from "../src/aggregates.ts";
import { startWorld } from "./world.ts";

test("a min or max does not keep the value of a row whose delete is pending", async () => {
  const sql = "CREATE TABLE bid (id int PRIMARY KEY, price int); INSERT INTO bid VALUES (1, 10), (2, 20), (3, 30)";
  const { q, connect } = await startWorld(sql, ["bid"]);
  for (const [query, id, price] of [
    [min(q.bid, "price" as never), 1, 10],
    [max(q.bid, "price" as never), 3, 30],
  ]) {
    const client = connect();
    const best = client.watch(query);
    best.subscribe(() => {});
    expect(await client.fetch(query)).toBe(price);
    await client.preload(q.bid.where("id", "=", id)).complete;
    client.setOffline(true);
    client.delete("bid", { id });
    expect.soft(best.current.data, "the deleted row's value is still shown").not.toBe(price);
  }
});
