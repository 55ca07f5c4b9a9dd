import { expect, test } from "vitest";
import { withTwoNames } from "./named.ts";

test("a logout leaves nothing of its user under another name that has a queue", async () => {
  const { a, b, stores } = await withTwoNames();
  b.setOffline(true);
  await b.update("issue", { id: 100, title: "queued" }).queued;
  await a.logout();
  expect(stores(), "the user's writes have outlasted a logout").toEqual([]);
});
