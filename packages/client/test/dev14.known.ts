import { expect, test } from "vitest";
import { startWorld } from "./world.ts";

test("each of many rejections in a row has its message", async () => {
  const client = (await startWorld("CREATE TABLE item (id int PRIMARY KEY, CHECK (false))", ["item"])).connect();
  const writes = Array.from({ length: 400 }, (_, id) => client.insert("item", { id }).outcome);
  const mute = (await Promise.all(writes)).filter(({ message }) => !message);
  expect(mute.length, "some have lost their message").toBe(0);
});
