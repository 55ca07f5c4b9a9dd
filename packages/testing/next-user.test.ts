import { compile } from "svelte/compiler";
import { expect, test } from "vitest";
import { startPages } from "./later-components.ts";

const sveltePage = `<script>
  import { provideLevada, useWrite } from "@levada/svelte";
  let client = $state.raw(scope.client);
  provideLevada(() => ({ client }));
  const [run, latest] = useWrite(write);
  globalThis.page = { run, signIn: (next) => (client = next) };
</script>
{latest.current.status}`;

/** Each shows the status of its latest write, and sets `page`. */
const apps = {
  React: `import { createElement as h } from "react";
    import { flushSync } from "react-dom";
    import { createRoot } from "react-dom/client";
    import { LevadaProvider, useWrite } from "@levada/react";
    const root = createRoot(document.body.appendChild(document.createElement("p")));
    const Page = () => { const [run, state] = useWrite(write); page.run = run; return state.status; };
    globalThis.page = { signIn: (client) => flushSync(() => root.render(h(LevadaProvider, { client }, h(Page)))) };
    page.signIn(scope.client);`,
  Vue: `import { createApp, shallowRef } from "vue";
    import { levada, useWrite } from "@levada/vue";
    const client = shallowRef(scope.client);
    function setup() {
      const [run, state] = useWrite(write);
      globalThis.page = { run, signIn: (next) => (client.value = next) };
      return () => state.value.status;
    }
    createApp({ setup }).use(levada, () => ({ client: client.value })).mount(document.body);`,
  Solid: `import { createSignal } from "solid-js";
    import { createComponent, render } from "solid-js/web";
    import { LevadaProvider, useWrite } from "@levada/solid";
    const [client, signIn] = createSignal(scope.client);
    const target = document.body.appendChild(document.createElement("p"));
    function Page() {
      const [run, state] = useWrite(write);
      globalThis.page = { run, signIn };
      return () => state().status;
    }
    render(() => createComponent(LevadaProvider, { get client() { return client(); }, get children() { return createComponent(Page, {}); } }), target);`,
  Svelte: `${compile(sveltePage, { name: "Page", generate: "client" }).js.code}
    import { mount } from "svelte";
    mount(Page, { target: document.body });`,
};

const script = (app: string) => `const write = () => ({ outcome: Promise.resolve({ status: "rejected" }) });
  ${app}
  globalThis.first = (async () => {
    page.run();
    while (document.body.textContent.trim() !== "rejected") await new Promise((resolve) => setTimeout(resolve));
    page.signIn({ ...scope.client, user: "2" });
    await new Promise((resolve) => setTimeout(resolve));
    return document.body.textContent.trim();
  })();`;

test("useWrite does not show one user's outcome to the next", async () => {
  const shownLast = await startPages();
  for (const [name, app] of Object.entries(apps)) expect.soft(await shownLast(script(app)), name).toBe("idle");
});
