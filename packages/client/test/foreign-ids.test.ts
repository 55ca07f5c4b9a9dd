/** Temporary ids that a client gets from another tab or process. */
import { expect, onTestFinished, test, vi } from "vitest";
import { startPins } from "./other-process.ts";

test("a write fails with the temporary id of a row that another process has saved", async () => {
  const { rig, connect, elsewhere, strays } = await startPins();
  const task = connect().insert("task", {});
  await expect.poll(() => rig.saved("SELECT count(*) FROM task")).toEqual(["1"]);
  const other = await elsewhere(1, { mutators: { async pin() {} } });
  expect(await other.mutate.pin({ url: `/tasks/${task.id}` }).outcome).toMatchObject({ code: "missing_id" });
  const pins = [task.id, task.id + 1n].map((id, i) => other.insert("pin", { id: i, task_id: id }).outcome);
  expect(await Promise.all(pins)).toMatchObject([{ code: "missing_id" }, { status: "saved" }]);
  // Or one user could keep any number out of the others' writes.
  expect(await (await elsewhere(2)).insert("pin", { id: 2, task_id: task.id }).outcome).toEqual({ status: "saved" });
  expect(await strays()).toEqual(["2"]);
});

test("a tab in memory knows the temporary id of a row that is pending in another", async () => {
  const { connect, elsewhere } = await startPins();
  const items = new Map<string, string>();
  const [getItem, setItem, removeItem] = [items.get.bind(items), items.set.bind(items), items.delete.bind(items)];
  vi.stubGlobal("localStorage", { getItem, setItem, removeItem });
  vi.stubGlobal("location", new URL("http://localhost"));
  onTestFinished(() => void vi.unstubAllGlobals());
  const [maker, other] = [connect(), await elsewhere()];
  await other.catchUp();
  maker.setOffline(true);
  const task = maker.insert("task", {});
  await task.queued;
  expect(await other.insert("pin", { id: 1, task_id: task.id }).outcome).toMatchObject({ code: "missing_id" });

  maker.setOffline(false);
  await task.outcome;
  await maker.logout();
  await connect().catchUp();
  expect([...items.keys()]).toEqual([]);
});
