/** In Solid, a handler that runs beside a transition sees the former values of an app's state. */
import { expect, test } from "vitest";
import { startPages } from "./later-components.ts";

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
