/** A temporary id keeps its real id for as long as the ledger has its insert. */
import { DatabaseSync } from "@photostructure/sqlite";
import { expect, test } from "vitest";
import { sqliteStorage } from "../src/sqlite.ts";
import { firstState, type GroupState } from "../src/storage/storage.ts";
import { newOutbox, type StoredWrites } from "../src/sync/outbox.ts";
import { startWorld } from "./world.ts";

test.for([
  ["has", true],
  ["has not", false],
] as const)(
  "a temporary id outlives two restores if its row does, when the client %s written between",
  async ([, writes]) => {
    const { rig, connect } = await startWorld("CREATE TABLE memo (id serial PRIMARY KEY, name text)", ["memo"]);
    const db = new DatabaseSync(":memory:");
    const load = () => connect({ storage: sqliteStorage((text, params) => db.prepare(text).all(...params)) });
    let client = load();
    const ids = [1, 2, 3].map(() => client.insert("memo", { name: "mine" }).id);
    await client.catchUp();
    const [firstId] = await rig.saved("SELECT client FROM levada.ledger");

    /** Takes Postgres back to just after so many inserts. Somebody else then gets the ids of the others. */
    async function restore(kept: number) {
      await client.close();
      await rig.sql(`LOCK levada.ledger; DELETE FROM levada.ledger WHERE client <> '${firstId}'; DELETE FROM levada.origin;
      UPDATE levada.ledger SET last = ${kept}, rejected = '[]', retired = false;
      UPDATE memo SET name = CASE WHEN id > ${kept} THEN 'theirs' ELSE 'mine' END`);
      await connect().catchUp();
      client = load();
    }
    async function changeAll() {
      const outcomes = await Promise.all(ids.map((id) => client.update("memo", { id, name: "changed" }).outcome));
      const names = await rig.saved("SELECT name FROM memo ORDER BY id");
      return outcomes.map(({ status, code }, i) => `${code ?? status} ${names[i]}`);
    }

    await restore(2);
    if (writes) expect(await changeAll()).toEqual(["saved changed", "saved changed", "missing_id theirs"]);
    await expect.poll(() => client.status.current.connection).toBe("online");
    expect(ids.map(client.realId)).toEqual([1, 2, ids[2]]);
    await restore(1);
    expect(await changeAll()).toEqual(["saved changed", "missing_id theirs", "missing_id theirs"]);
  },
);

test("a state that does not say which write made each id keeps the survivors", () => {
  const blocks = [1, 2, 3, 4].map((n) => 5e15 + n * 1e6);
  const state: GroupState = {
    ...firstState,
    client: "c1",
    settled: 9,
    // The insert of the first block is no longer listed, and two tables have made the same id.
    ids: Object.fromEntries(["7", "8", "8", "9"].map((real, i) => [blocks[i], { [blocks[i]!]: real }])),
    inserts: [
      [3, "memo", "8", "8"],
      [5, "tag", "8", "8"],
      [6, "memo", "9", "9"],
    ],
  };
  newOutbox(state, {} as StoredWrites, {}).forgetIds(4);
  expect(blocks.map((block) => state.ids![block]?.[block])).toEqual(["7", "8", undefined, undefined]);
});
