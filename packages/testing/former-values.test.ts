/** Svelte's cleanups, and Solid's handlers beside a transition, see the former values of an app's state. */
import { expect, test } from "vitest";
import { startPages } from "./later-components.ts";
import { fadingApp, realClientFor, svelteApp, unseenUserApp } from "./svelte-apps.ts";

test("a Svelte page that was fading out, and a handler that changes the user, have the new user's client", async () => {
  const run = await startPages();
  expect(await run(fadingApp)).toMatchObject({ page: 2, handlerFollows: true });
});

test("useFailedWrites and usePreload in Svelte follow a user who signs in while the page fades out", async () => {
  const run = await startPages();
  expect(await run(fadingApp)).toMatchObject({ listener: 2, preload: 2 });
});

const page = "<Todos {user} />{#key user}<Editor />{/key}";

test.each([
  ["goes with its user", "{#if user}<App {user} />{/if}", page],
  ["outlasts its user", "<App {user} />", `{#if user}${page}{/if}`],
])("a cleanup in Svelte has clientPerUser make no former user's client, if the provider %s", async (_, root, app) => {
  const users = ["1", "2", "3", "4"];
  const run = await startPages();
  expect(await run(svelteApp(root, app, realClientFor))).toEqual({
    made: users,
    met: users.flatMap((user) => [`setup ${user}`, `${user} has ${user}`]),
    shown: ["1", "2", "", "3", "4"],
  });
});

test("a cleanup in Svelte does not get the next user's client, as whom it would write", async () => {
  const run = await startPages();
  expect(await run(svelteApp("{#if user}<App {user} />{/if}", "<Draft {user} />", realClientFor))).toMatchObject({
    made: ["1", "2", "3", "4"],
    met: ["1 leaves with 1", "2 leaves with 2", "3 leaves with 3"],
  });
});

test("a cleanup in Svelte that sees a user who never had a client leaves the present one open", async () => {
  const run = await startPages();
  expect(await run(unseenUserApp)).toEqual({ asked: "1", open: ["2"] });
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
