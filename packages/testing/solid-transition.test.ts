/** The client reports its changes outside any transition, also to components that a pending one has made. */
import { expect, test } from "vitest";
import { startPages } from "./later-components.ts";

/** Solid before 1.9.12 lacks this statement, so that a memo which a transition has made has no value outside it. */
function asEarlySolid(bundle: string): string {
  const statement = /if \(!Transition\.sources\.has\(node\)\) node\.value = nextValue;/;
  expect(statement.test(bundle), "the bundle has Solid's statement").toBe(true);
  return bundle.replace(statement, "");
}

const app = `import { createComponent as c, createResource, createSignal, Show, startTransition, Suspense } from "solid-js";
  import { render } from "solid-js/web";
  import { LevadaProvider, useQuery } from "@levada/solid";
  const listeners = new Set();
  const todos = {
    current: { data: ["a"], status: "complete" },
    subscribe: (listener) => (listeners.add(listener), () => listeners.delete(listener)),
  };
  const client = { ...scope.client, watch: () => todos };
  let arrive;
  const data = new Promise((resolve) => (arrive = resolve));
  const [there, go] = createSignal(false);
  function List() {
    const list = useQuery(() => query);
    return () => list.data.join("");
  }
  const Page = () => [" ", c(List, {}), createResource(() => data)[0]];
  const page = () => c(Show, { get when() { return there(); }, get children() { return c(Page, {}); } });
  const parts = () => [c(List, {}), c(Suspense, { get children() { return page(); } })];
  render(() => c(LevadaProvider, { client, get children() { return parts(); } }), document.body);
  function add(todo) {
    todos.current = { ...todos.current, data: [...todos.current.data, todo] };
    for (const listener of [...listeners]) listener(todos.current);
  }
  globalThis.first = (async () => {
    const seen = [];
    for (const step of [() => startTransition(() => go(true)), () => add("b"), () => arrive("!"), () => add("c")]) {
      step();
      await new Promise((resolve) => setTimeout(resolve));
      seen.push(document.body.textContent.trim());
    }
    return seen;
  })();`;

test.each([
  ["Solid 1", {}],
  ["an early Solid 1", { edit: asEarlySolid }],
])("in %s, lists follow the client during a transition and after it", async (_, options) => {
  const run = await startPages();
  expect(await run(app, options)).toEqual(["a", "ab", "ab ab!", "abc abc!"]);
});
