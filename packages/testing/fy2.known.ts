import { expect, test } from "vitest";
import { startPages } from "./later-components.ts";
import { eachHasItsOwn, solidApp, vueApp } from "./leaving-apps.ts";

test.each([
  ["Vue", vueApp("onBeforeUnmount(save)", "")],
  ["Solid", solidApp("onCleanup(save)", "")],
])("in %s, a cleanup that is registered before useClient gets its own user's client", async (_, app) => {
  const run = await startPages();
  expect(await run(app), "a cleanup got the next user's client").toEqual(eachHasItsOwn);
});
