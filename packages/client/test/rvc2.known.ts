import { expect, test } from "vitest";
import { saveFormOnRejectedEdit } from "./form.ts";

test("a form that has a copy of its row does not replace a change that it never showed", async () => {
  const { body } = await saveFormOnRejectedEdit((row) => ({ ...row }));
  expect(body, "the other user's edit is gone").toBe("theirs");
});
