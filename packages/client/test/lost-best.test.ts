/** What an aggregate shows once a pending write has taken its best value. The Go client runs the same cases. */
import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import * as aggregates from "../src/aggregates.ts";
import { startWorld } from "./world.ts";

interface Case {
  readonly name: string;
  readonly aggregate: "min" | "max" | "sum";
  /** Of the rows with the ids 1, 2 and so on. The device holds the first `held`. */
  readonly prices: readonly (string | null)[];
  readonly held: number;
  /** The first row's new price. Without it, that row is deleted. */
  readonly price?: string;
  readonly shown: string | null;
  readonly status: string;
}

const cases: Case[] = JSON.parse(readFileSync(new URL("../../../testdata/lost-best.json", import.meta.url), "utf8"));

test("an aggregate is complete only if the device knows what a pending write leaves of it", async () => {
  const { rig, q, connect } = await startWorld("CREATE TABLE bid (id int PRIMARY KEY, lot int, price numeric)", [
    "bid",
  ]);
  for (const { name, aggregate, prices, held, price, shown, status } of cases) {
    const rows = prices.map((price, i) => `(${i + 1}, 1, ${price && `'${price}'`})`);
    await rig.sql(`DELETE FROM bid; INSERT INTO bid VALUES ${rows}, (99, 2, 1)`);
    await rig.caughtUp();
    const client = connect();
    const of = aggregates[aggregate] as any;
    const queries = [of(q.bid.where("lot", "=", 1), "price"), of(q.bid, "price", { by: ["lot"] })];
    const [one, grouped] = queries.map((query) => client.watch(query));
    for (const live of [one, grouped]) live.subscribe(() => {});
    await Promise.all([...queries.map(client.fetch), client.preload(q.bid.where("id", "<=", held)).complete]);
    const { outcome } = price ? client.update("bid", { id: 1, price }) : client.delete("bid", { id: 1 });
    expect.soft(one.current, name).toEqual({ data: shown, status });
    expect.soft([grouped.current.data[0][aggregate], grouped.current.status], name).toEqual([shown, status]);
    await outcome;
    expect.soft([one.current.status, grouped.current.status], name).toEqual(["complete", "complete"]);
    await client.close();
  }
});
