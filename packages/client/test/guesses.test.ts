import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { groups } from "../src/tabs/group.ts";
import { startWorld } from "./world.ts";

const { sql, cases } = JSON.parse(readFileSync(new URL("../../../testdata/guesses.json", import.meta.url), "utf8"));

test("the same columns of a guessed row must agree as in the Go client", async () => {
  const { q, connect } = await startWorld(sql, ["slot", "booking"]);
  for (const { name, row, args, reads, firm } of cases) {
    async function book(tx: any) {
      if (reads) await tx.read(q.slot);
      await tx.insert("booking", row);
    }
    const client = connect({ mutators: { book } });
    await client.fetch(q.slot);
    client.setOffline(true);
    await client.mutate.book(args).queued;
    const { guessed } = JSON.parse(groups.get(client.close)!.screen.pending[0]!.json!);
    expect.soft(guessed[0].firm ?? null, name).toEqual(firm);
  }
});
