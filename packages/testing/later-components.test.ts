import { build } from "esbuild";
import { compile } from "svelte/compiler";
import { expect, onTestFinished, test } from "vitest";
import { browsers } from "./browsers.ts";
import { root } from "./dev.ts";

/** A client that has a later answer than the page's snapshot. */
const scope = `import { queryKey } from "@levada/client/binding";
  const query = { ast: { from: "todo" } };
  const fixed = (current) => ({ current, subscribe: () => () => {} });
  const scope = {
    snapshot: { user: "1", answers: { [queryKey(query.ast)]: { data: ["old"], position: { epoch: "e", version: 1 } } } },
    client: {
      user: "1",
      watch: () => fixed({ data: ["new"], status: "complete" }),
      status: fixed({ connection: "online" }),
      inspect: () => ({ position: { epoch: "e", version: 2 } }),
    },
  };`;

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
  const browser = await browsers[0]!.launch();
  onTestFinished(() => browser.close());
  for (const [name, app] of Object.entries(apps)) {
    const stdin = { contents: scope + app, resolveDir: root };
    const { outputFiles } = await build({ stdin, bundle: true, write: false });
    const page = await (await browser.newDevice()).newTab();
    const first = await page.evaluate((script) => new Function(`${script}; return first`)(), outputFiles[0]!.text);
    expect.soft(first, name).toEqual(["new"]);
  }
});
