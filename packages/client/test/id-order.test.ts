/** Pending rows sort by their temporary ids as they will by their real ones, or the answer says that it may be wrong. */
import { expect, test, vi } from "vitest";
import { WebSocket } from "ws";
import { codesOf, newPhone, startMemos } from "./memos.ts";
import { tokenFor } from "./rig.ts";

const namesIn = ({ current }: any) => current.data.map(({ name }: { name: string }) => name).join("");

test("a new row sorts after those that earlier pages have left pending", async () => {
  const { rig, schema, q } = await startMemos();
  const phone = newPhone();
  for (const [i, name] of [..."abcdefghijkl"].entries()) {
    vi.resetModules(); // each page begins its ids at a place of its own
    const { createClient } = await import("../src/index.ts");
    const options = { url: rig.addresses, user: 1, token: tokenFor(1), WebSocket, connectOnServer: true };
    const client: any = createClient({ ...options, schema, storage: phone.storage() });
    client.setOffline(true);
    await client.loaded;
    await client.insert("memo", { name }).queued;
    expect(namesIn(client.watch(q.memo.orderBy("id")))).toBe("abcdefghijkl".slice(0, i + 1));
    await client.close();
  }
});

test("an order by id is partial while a retry's row is pending behind a newer one", async () => {
  const { rig, q, connect, names } = await startMemos();
  const client = connect();
  const latest = client.watch(q.memo.orderBy("id", "desc").limit(1));
  latest.subscribe(() => {});
  await codesOf([client.insert("memo", { name: "banned" })]);
  await rig.sql("DELETE FROM banned");
  await expect.poll(() => latest.current.status).toBe("complete");

  const writes = [client.insert("memo", { name: "newer" })];
  expect([latest.current.status, namesIn(latest)]).toEqual(["complete", "newer"]);
  writes.push(client.keptWrites[0].retry());
  expect(latest.current.status).toBe("partial");
  await codesOf(writes);
  expect([latest.current.status, namesIn(latest), await names()]).toEqual(["complete", "banned", ["newer", "banned"]]);
});
