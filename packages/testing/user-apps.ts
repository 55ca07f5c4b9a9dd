/**
 * Apps for `startPages` whose user changes. Each shows the rows of its client, which are the user's id, and has `signIn` and
 * `unmount`. Its cleanups `note` the client that they reach.
 */
import { compile } from "svelte/compiler";

/** Clients that only know whether they are open. `until` gives up after so many turns, so that a test can say what differs. */
export const fakeClients = `const [made, notes] = [[], []];
  function create(user) {
    const client = { ...scope.client, user: user ?? "", open: true, close: () => void (client.open = false) };
    client.watch = () => fixed({ data: [user ?? "nobody"], status: "complete" });
    made.push(client);
    return client;
  }
  const note = (own, client) => void notes.push(own + " has " + (client.open ? "" : "closed ") + (client.user || "nobody"));
  const seen = () => document.body.textContent.trim() + ": " + made.filter(({ open }) => open).map(({ user }) => user || "nobody");
  async function until(expected) {
    for (let turns = 0; turns < 2000 && seen() !== expected; turns++) await new Promise((go) => setTimeout(go));
    await new Promise((go) => setTimeout(go));
    return seen();
  }
  const target = document.body.appendChild(document.createElement("p"));`;

/** The app starts as user 1. */
export const changingUsers = (app: string) => `${fakeClients} ${app}
  globalThis.first = (async () => {
    const shown = [await until("1: 1")];
    for (const user of ["2", null, "1"]) {
      signIn(user);
      shown.push(await until((user ?? "nobody") + ": " + (user ?? "nobody")));
    }
    unmount();
    shown.push(await until(": "));
    return { shown, made: made.map(({ user }) => user), notes: [...new Set(notes)] };
  })();`;

export const eachHasItsOwn = {
  shown: ["1: 1", "2: 2", "nobody: nobody", "1: 1", ": "],
  made: ["1", "2", "", "1"],
  notes: ["1 has 1", "2 has 2", "nobody has nobody"],
};

/** `page` is an element that may use `Editor` and `provider`. `set` changes the user. */
export const reactApp = (page = "provider(h(Editor))", set = "setUser(user)") => `
  import { createElement as h, startTransition, StrictMode, Suspense, use, useEffect, useLayoutEffect, useState } from "react";
  import { createRoot } from "react-dom/client";
  import { LevadaProvider, useClient, useQuery } from "@levada/react";
  const loads = new WeakMap();
  function Editor({ slow }) {
    const [client, { data }] = [useClient(), useQuery(query)];
    if (!loads.has(client)) loads.set(client, new Promise((go) => setTimeout(go)));
    if (slow) use(loads.get(client));
    const [own] = useState(data[0]);
    useEffect(() => () => note(own, client), []);
    useLayoutEffect(() => () => note(own, client), []);
    return data;
  }
  let setUser;
  function App() {
    const [user, set] = useState("1");
    setUser = set;
    const provider = (child) => h(LevadaProvider, { user, create: (id) => create(id) }, child);
    return ${page};
  }
  const root = createRoot(target);
  root.render(h(StrictMode, null, h(App)));
  const [signIn, unmount] = [(user) => ${set}, () => root.unmount()];`;

export const vueApp = (page = "provider(() => h(Editor))") => `
  import * as vue from "vue";
  import { createApp, h, KeepAlive, ref, Suspense, Transition } from "vue";
  import { LevadaProvider, levada, provideLevada, useClient, useQuery } from "@levada/vue";
  function setup() {
    const save = () => note(own, client.value);
    for (const hook of ["onBeforeUnmount", "onUnmounted", "onScopeDispose", "onDeactivated"]) vue[hook](save);
    vue.watchEffect((onCleanup) => onCleanup(save));
    const [client, { data }] = [useClient(), useQuery(query)];
    const own = data.value[0];
    globalThis.lastClient = () => client.value;
    return () => h("b", data.value);
  }
  const Editor = { setup };
  const Slow = { setup: (_, __, render = setup()) => new Promise((go) => setTimeout(go, 0, render)) };
  const user = ref("1");
  const provider = (child) => h(LevadaProvider, { user: user.value, create }, child);
  const app = createApp({ render: () => ${page} });
  app.mount(target);
  const [signIn, unmount] = [(next) => (user.value = next), () => app.unmount()];`;

/** It runs on Solid 1 and 2. */
export const solidApp = (child = "c(Editor, {})", set = "setUser(user)") => `
  import * as solid from "solid-js";
  import { createComponent as c, createMemo, createSignal, onCleanup } from "solid-js";
  import { LevadaProvider, useClient, useQuery } from "@levada/solid";
  const named = (name) => Reflect.get(solid, name);
  function Editor({ slow }) {
    const save = () => note(own, client());
    onCleanup(save);
    createMemo(() => onCleanup(save));
    if (named("onMount")) named("onMount")(() => onCleanup(save));
    else named("onSettled")(() => ((client = useClient()), save));
    let client = useClient();
    const todos = useQuery(() => query);
    const own = solid.untrack(() => todos.data[0]);
    const [loaded] = slow ? named("createResource")(() => new Promise((go) => setTimeout(go, 0, ""))) : [() => ""];
    return () => todos.data[0] + (loaded() ?? "");
  }
  const [user, setUser] = createSignal("1");
  const read = (part) => (typeof part === "function" ? read(part()) : Array.isArray(part) ? part.map(read).join("") : (part ?? ""));
  const dispose = solid.createRoot((dispose) => {
    const provider = (child) => c(LevadaProvider, { get user() { return user(); }, create, get children() { return child(); } });
    const app = provider(() => ${child});
    const show = (text) => void (target.textContent = text);
    if (named("onMount")) solid.createEffect(() => show(read(app)));
    else solid.createRenderEffect(() => read(app), show);
    return dispose;
  });
  const [signIn, unmount] = [(user) => ${set}, () => (dispose(), (target.textContent = ""))];`;

/** Compiles components into one script, in which they need no imports. */
export const compiled = (components: Record<string, string>) =>
  Object.entries(components)
    .map(([name, text]) => {
      const { code } = compile(text, { name, runes: true }).js;
      const setUp = code.match(/^import ['"].*/gm)!.join("");
      const body = code.replace(/^import .*|^export default /gm, "");
      return `${setUp} const ${name} = (() => { ${body}; return ${name}; })();`;
    })
    .join("\n");

export const svelteApp = (
  page = "<LevadaProvider user={session?.id ?? null} {create}><Editor /></LevadaProvider>",
  setup = "",
) => `
  import * as $ from "svelte/internal/client";
  import { mount, onDestroy, unmount as remove, untrack } from "svelte";
  import { fade } from "svelte/transition";
  import { provideLevada, useClient, useQuery } from "@levada/svelte";
  import LevadaProvider from "@levada/svelte/LevadaProvider.svelte";
  ${compiled({
    Root: `<script>
      let session = $state.raw({ id: "1" });
      globalThis.signIn = (id) => (session = id && { id });
      ${setup}
      $effect(() => {}); // with no import or effect, a component is compiled without a context
    </script>${page}`,
    Editor: `<script>
      const [client, todos] = [useClient(), useQuery(() => query)];
      const first = $derived(todos.data[0]);
      const derived = $derived(client.current);
      const own = untrack(() => first);
      globalThis.lastClient = () => client.current;
      onDestroy(() => note(own, client.current));
      $effect(() => () => note(first, derived));
    </script>{first}`,
  })}
  const app = mount(Root, { target });
  const unmount = () => remove(app);`;
