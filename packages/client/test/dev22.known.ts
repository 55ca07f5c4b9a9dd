import { expect, test } from "vitest";
import { startPins } from "./other-process.ts";

test("the temporary id of a row that is still pending in another process reaches that row, or the write fails", async () => {
  const { connect, elsewhere, strays } = await startPins();
  const maker = connect();
  maker.setOffline(true);
  await (await elsewhere()).insert("pin", { id: 1, task_id: maker.insert("task", {}).id }).outcome;
  expect(await strays(), "the temporary id was saved").toEqual(["0"]);
});
