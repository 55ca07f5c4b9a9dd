/** Svelte's cleanups, and Solid's handlers beside a transition, see the former values of an app's state. */
import { compile } from "svelte/compiler";
import { expect, test } from "vitest";
import { startPages } from "./later-components.ts";

/** Compiles components into one script, in which they need no imports. */
const compiled = (components: Record<string, string>) =>
  Object.entries(components)
    .map(([name, text]) => {
      const { code } = compile(text, { name, runes: true }).js;
      const [setUp, body] = [
        code.match(/^import ['"].*/gm)!.join(""),
        code.replace(/^import .*|^export default /gm, ""),
      ];
      return `${setUp} const ${name} = (() => { ${body}; return ${name}; })();`;
    })
    .join("\n");

const svelteApp = (Root: string, App: string) => `import * as $ from "svelte/internal/client";
  import { mount, onDestroy, tick } from "svelte";
  import { provideLevada, useClient, useQuery } from "@levada/svelte";
  const [made, met, shown] = [[], [], []];
  let kept;
  function clientFor(user) {
    if (kept?.user !== user) made.push(user), (kept = { ...scope.client, user, watch: () => fixed({ data: [user] }) });
    return kept;
  }
  ${compiled({
    Root: `<script>let user = $state.raw({ id: "1" }); globalThis.signIn = (next) => (user = next);</script>${Root}`,
    App: `<script>const { user } = $props(); provideLevada(() => ({ client: clientFor(user.id) }));</script>${App}`,
    Editor: `<script>
      const todos = useQuery(() => query);
      met.push("setup " + useClient().current.user);
      onDestroy(() => todos.data);
    </script>`,
    Todos: `<script>
      const { user } = $props();
      const [todos, client] = [useQuery(() => query), useClient()];
      $effect(() => (met.push(user.id + " has " + client.current.user), () => todos.data));
    </script>{todos.data}`,
  })}
  mount(Root, { target: document.body });
  globalThis.first = (async () => {
    const logOut = () => ((kept = undefined), signIn(null));
    for (const step of [() => {}, () => signIn({ id: "2" }), logOut, () => signIn({ id: "3" }), () => signIn({ id: "4" })]) {
      step();
      await tick();
      shown.push(document.body.textContent.trim());
    }
    return { made, met: [...new Set(met)], shown };
  })();`;

const page = "<Todos {user} />{#key user}<Editor />{/key}";

test.each([
  ["goes with its user", "{#if user}<App {user} />{/if}", page],
  ["outlasts its user", "<App {user} />", `{#if user}${page}{/if}`],
])("a cleanup in Svelte asks for no former user's client, if the provider %s", async (_, root, app) => {
  const users = ["1", "2", "3", "4"];
  const run = await startPages();
  expect(await run(svelteApp(root, app))).toEqual({
    made: users,
    met: users.flatMap((user) => [`setup ${user}`, `${user} has ${user}`]),
    shown: ["1", "2", "", "3", "4"],
  });
});

test("an effect in Svelte never has one user beside another's client", async () => {
  const run = await startPages();
  const { met } = await run(svelteApp("{#if user}<App {user} />{/if}", "<Todos {user} />"));
  expect(met).toEqual(["1 has 1", "2 has 2", "3 has 3", "4 has 4"]);
});

const solidApp = `import { createComponent, createResource, createSignal, startTransition, Suspense } from "solid-js";
  import { render } from "solid-js/web";
  import { LevadaProvider, usePages } from "@levada/solid";
  const grown = [];
  let lists = 0, todos, arrive, began;
  // The method that grows a list has another name in the built package.
  const pages = (_, data = [++lists]) =>
    new Proxy(fixed({ data, status: "complete" }), { get: (list, name) => list[name] ?? (() => grown.push(...data)) });
  const [from, setFrom] = createSignal("a");
  function Page() {
    const [title] = createResource(from, (name) => (name === "a" ? "" : new Promise((go) => ((arrive = go), began()))));
    todos = usePages(() => ({ ast: { from: from(), limit: 3 } }));
    return () => title() + todos.data;
  }
  const children = () => createComponent(Suspense, { get children() { return createComponent(Page, {}); } });
  render(() => createComponent(LevadaProvider, { client: { ...scope.client, pages }, get children() { return children(); } }), document.body);
  globalThis.first = (async () => {
    const done = startTransition(() => setFrom("b"));
    await new Promise((resolve) => (began = resolve));
    todos.loadMore();
    arrive("");
    await done;
    todos.loadMore();
    return { grown, shown: todos.data };
  })();`;

test("loadMore in Solid grows the list that is shown, during a transition and after it", async () => {
  const run = await startPages();
  expect(await run(solidApp)).toEqual({ grown: [1, 2], shown: [2] });
});
