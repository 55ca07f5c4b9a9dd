/** States and writes in the forms of earlier releases. lab/upgrade runs those releases themselves. */
import { expect, test } from "vitest";
import { listOf, newPhone, startMemos } from "./memos.ts";
import { backUp } from "./restores.ts";

/** A phone that has saved the memo "first", and has queued "one" and "two" with no basis. `more` adds to its state. */
async function earlierPhone(more: (state: any) => object = () => ({})) {
  const world = await startMemos();
  const [phone, restore] = [newPhone(), await backUp(world.rig, "memo")];
  const client = world.connect({ storage: phone.storage() });
  const first = client.insert("memo", { name: "first" });
  await first.outcome;
  client.setOffline(true);
  await Promise.all(["one", "two"].map((name) => client.insert("memo", { name }).queued));
  await client.close();
  const where = "WHERE key = 'state'";
  const state = JSON.parse(phone.db.prepare(`SELECT value FROM levada ${where}`).get().value);
  const earlier = { ...state, bases: undefined, idSources: undefined, check: undefined, ...more(state) };
  phone.db.prepare(`UPDATE levada SET value = ? ${where}`).run(JSON.stringify(earlier));
  phone.db.exec(`UPDATE levada SET value = json_quote(json_remove(value ->> '$', '$.basis', '$.traced') || '')
    WHERE store = 'writes' AND json_type(value) = 'text'`);
  async function open() {
    const next = world.connect({ storage: phone.storage() });
    await next.catchUp();
    return next;
  }
  return { ...world, open, restore, first };
}

test("writes and real ids with no basis have the stored position's", async () => {
  const kept = await earlierPhone();
  const client = await kept.open();
  await client.update("memo", { id: kept.first.id, name: "changed" }).outcome;
  expect([listOf(client), await kept.names()]).toEqual([[], ["changed", "one", "two"]]);

  const lost = await earlierPhone();
  await lost.restore("INSERT INTO memo (name) VALUES ('theirs')");
  const other = await lost.open();
  await other.update("memo", { id: lost.first.id, name: "changed" }).outcome;
  expect([listOf(other), await lost.names()]).toEqual([["one held", "two held", "changed held"], ["theirs"]]);
});

test.for<[string, (state: any) => object]>([
  ["made before the line changed", () => ({ earlier: [2, "a.b.c:1"] })],
  ["made on rows that it knew to be lost", () => ({ lost: { inserts: [], upTo: 2 } })],
  [
    "in doubt",
    ({ commits, client, sent }) => ({ doubt: [2, "ab"], own: [commits, client, sent], client: "", sent: 2 }),
  ],
])("a write that an earlier release had as %s is held", async ([, more]) => {
  const { open, names } = await earlierPhone(more);
  const client = await open();
  expect([listOf(client), await names()]).toEqual([["one held?"], ["first", "two"]]);
  expect(await client.keptWrites[0].retry().outcome).toEqual({ status: "saved" });
});
