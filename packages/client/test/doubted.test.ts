/** Writes that are sent again after a restore, beside the nodes and tabs of an earlier release. */
import { expect, test } from "vitest";
import type { StorageDriver } from "../src/index.ts";
import { startDevice, writeBoth } from "./doubted.ts";

test("a node that does not read a doubt applies no doubted write", async () => {
  const { connect, Socket, saved, restoreBehind } = await startDevice((frame) => frame.replace(/"doubt":"\w+",/, ""));
  const client = connect({ WebSocket: Socket });
  const outcomes = Promise.all(writeBoth(client).map(({ outcome }) => outcome));
  await restoreBehind(client);
  expect(await outcomes).toMatchObject([{ status: "unknown" }, { status: "unknown" }]);
  expect(await saved()).toEqual(["once"]);
});

test("a doubted write whose stand-in such a node rejects is not called rejected", async () => {
  const ops = [{ delete: "(a write that lacks an id)", row: {} }];
  const { connect, Socket, restoreBehind } = await startDevice((frame) =>
    JSON.stringify({ ...JSON.parse(frame), ops, doubt: undefined, mutator: undefined }),
  );
  const client = connect({ WebSocket: Socket });
  const [kept] = writeBoth(client);
  await restoreBehind(client);
  expect(await kept.outcome).toMatchObject({ status: "unknown" });
});

/** Leaves in the stored state only what an earlier release reads. */
async function forgetDoubt(storage: StorageDriver) {
  const database = await storage.open("", () => {});
  await database.transaction("durable write", async (tx) => {
    const fields = Object.entries((await tx.get("meta", "state")) as object);
    tx.put("meta", "state", Object.fromEntries(fields.filter(([name]) => !["doubt", "own", "check"].includes(name))));
  });
}

test.each([
  { by: "a tab of this release", rows: ["once", "other"] },
  { by: "a tab of an earlier release", rows: ["once"], earlier: true },
])("no doubted write is applied twice by $by", async ({ rows, earlier }) => {
  const { connect, Socket, network, saved, restoreBehind, storage } = await startDevice(() => undefined);
  const first = connect({ WebSocket: Socket, storage: storage() });
  first.setOffline(true);
  await Promise.all(writeBoth(first).map(({ queued }) => queued));
  first.setOffline(false);
  await restoreBehind(first);
  await expect.poll(() => network.doubts).toBeGreaterThan(0);
  await first.close();
  if (earlier) await forgetDoubt(storage());
  await connect({ storage: storage() }).catchUp();
  expect(await saved()).toEqual(rows);
});
