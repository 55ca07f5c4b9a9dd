import { compile } from "svelte/compiler";
import { expect, test } from "vitest";
import { startPages } from "./later-components.ts";

const sveltePage = `<script>
  import { provideLevada, useQuery } from "@levada/svelte";
  const { form } = $props();
  let editing = $state(false);
  export const edit = () => (editing = true);
  if (form) globalThis.first = useQuery(() => query).data;
  else provideLevada(() => scope);
</script>
{#if editing}<svelte:self form />{/if}`;

/** Each sets `first` to what a component that does not hydrate reads while it is set up. */
const apps = {
  Vue: `import { createApp } from "vue";
    import { levada, useQuery } from "@levada/vue";
    const setup = () => ((globalThis.first = useQuery(query).data.value), () => null);
    createApp({ setup }).use(levada, scope).mount(document.body);`,
  Solid: `import { createComponent, render } from "solid-js/web";
    import { LevadaProvider, useQuery } from "@levada/solid";
    const Form = () => void (globalThis.first = useQuery(() => query).data);
    render(() => createComponent(LevadaProvider, { ...scope, get children() { return createComponent(Form, {}); } }), document.body);`,
  Svelte: `${compile(sveltePage, { name: "Page", generate: "client" }).js.code}
    import { flushSync, mount } from "svelte";
    const { edit } = mount(Page, { target: document.body });
    flushSync();
    flushSync(edit);`,
};

test("a component that does not hydrate starts from the client's rows, and not from the page's snapshot", async () => {
  const firstRead = await startPages();
  for (const [name, app] of Object.entries(apps)) expect.soft(await firstRead(app), name).toEqual(["new"]);
});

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
