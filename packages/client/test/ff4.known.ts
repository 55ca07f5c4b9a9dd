import { DatabaseSync } from "@photostructure/sqlite";
import { expect, test } from "vitest";
import { damagedFile, rootOf } from "./damaged-file.ts";
import { load, newDevice, rig } from "./fake-tabs.ts";

test("a queue is sent though an inner page of its table is malformed", async () => {
  const client = load(newDevice(new DatabaseSync(await damagedFile(101, rootOf("levada"))))());
  await client.update("issue", { id: 101, title: "later" }).outcome;
  const saved = await rig.saved("SELECT title || status FROM issue WHERE id = 101");
  expect(saved, "a write in a sound page was not sent").toEqual(["later7"]);
});
