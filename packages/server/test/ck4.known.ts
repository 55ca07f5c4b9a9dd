import { expect, test } from "vitest";
import { startWithLostPage } from "./lost-page.ts";

test("a queued mutator that updates a row is saved while another changes the row that one of its numbers could name", async () => {
  const { client, restore } = await startWithLostPage();
  const write = client.mutate.count({ table: "page", words: 1, upserts: true });
  await restore();
  expect((await write.outcome).status, "another's change has rejected the mutator").toBe("saved");
});
