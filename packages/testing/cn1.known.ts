import { compile } from "svelte/compiler";
import { expect, test } from "vitest";
import { startPages } from "./later-components.ts";

const form = `<script>
  import { provideLevada, useQuery } from "@levada/svelte";
  provideLevada(() => scope);
  const todos = useQuery(() => query);
  globalThis.first = todos.data;
</script>
{todos.data}`;

test("a Svelte root that is mounted on a live page starts from the client's rows", async () => {
  const app = `${compile(form, { name: "Form", generate: "client" }).js.code}
    import { flushSync, mount } from "svelte";
    mount(Form, { target: document.body });
    flushSync();
    if (document.body.textContent !== "new") throw new Error("the page is not live");
    mount(Form, { target: document.body });`;
  const firstRead = await startPages();
  expect(await firstRead(app), "the later root started from the snapshot").toEqual(["new"]);
});
