import { expect, test } from "vitest";
import { startPages } from "./later-components.ts";
import { fadingApp } from "./svelte-apps.ts";

test("useFailedWrites in Svelte follows a user who signs in while the page fades out", async () => {
  const run = await startPages();
  expect((await run(fadingApp)).listener, "the listener stayed with the former user").toBe(2);
});
