import { expect, test } from "vitest";
import { audited, startScripted, writing } from "./scripted.ts";

test("a deferred trigger sees each row with the settings under which it was written", async () => {
  const { run, audit } = await startScripted(audited);
  expect(await run("SET LOCAL app.who = 1; INSERT INTO paper VALUES (1)", writing(2))).toBe("done");
  expect(await audit(), "a trigger ran with another's settings").toEqual(["1:1", "2:2"]);
});
