/** React may render for a user and throw that away, or clean up effects and keep their state. */
import { expect, test } from "vitest";
import { startPages } from "../../testing/later-components.ts";
import { fakeClients } from "../../testing/user-apps.ts";

/** Runs each step, and expects the page's text and the users of the open clients that follow it. */
async function expectSteps(steps: [step: string, seen: string][], made: string[]) {
  const script = `${fakeClients}
    import { LevadaProvider, useClient, useQuery, useStatus } from "@levada/react";
    import { Activity, createElement as h, startTransition, StrictMode, Suspense, use } from "react";
    import { createRoot, hydrateRoot } from "react-dom/client";
    let arrive, root, eager;
    const data = new Promise((resolve) => (arrive = resolve));
    function Page() {
      const { user } = useClient();
      useQuery(query), useStatus(), eager && useClient().status;
      return user === "2" && use(data), user;
    }
    const app = (user) => h(LevadaProvider, { user, create }, h(Page));
    const render = (page) => (root ??= createRoot(target)).render(h(StrictMode, null, page));
    const show = (user) => render(h(Suspense, null, user && app(user)));
    const begin = (user) => startTransition(() => show(user));
    const hydrate = (user, text) => ((target.textContent = text), (root = hydrateRoot(target, app(user), { onRecoverableError() {} })));
    globalThis.first = (async () => {
      const all = [];
      ${steps.map(([step, seen]) => `await ${step}; all.push(await until("${seen}"));`).join("")}
      return [all, made.map(({ user }) => user)];
    })();`;
  expect(await (await startPages())(script)).toEqual([steps.map(([, seen]) => seen), made]);
}

test("a transition to another user leaves the shown client open until it commits", () =>
  expectSteps(
    [
      [`show("1")`, "1: 1"],
      [`begin("2")`, "1: 1,2"],
      ["arrive()", "2: 2"],
    ],
    ["1", "2"],
  ));

test("a transition that is taken back keeps the shown client, and closes the other", () =>
  expectSteps(
    [
      [`show("1")`, "1: 1"],
      [`begin("2")`, "1: 1,2"],
      [`show("1")`, "1: 1"],
    ],
    ["1", "2"],
  ));

test("a transition that another replaces has its client closed", () =>
  expectSteps(
    [
      [`show("1")`, "1: 1"],
      [`begin("2")`, "1: 1,2"],
      [`begin("3")`, "3: 3"],
    ],
    ["1", "2", "3"],
  ));

test("a provider that goes while its first children are suspended closes their client", () =>
  expectSteps(
    [
      [`show("2")`, ": 2"],
      ["show(null)", ": "],
    ],
    ["2"],
  ));

test("a hidden Activity keeps its client, until it is removed", () => {
  const activity = (mode: string) => `render(h(Activity, { mode: "${mode}" }, app("1")))`;
  const steps: [string, string][] = [
    [activity("visible"), "1: 1"],
    [activity("hidden"), ": 1"],
  ];
  return expectSteps([...steps, ...steps, ["render(null)", ": "]], ["1"]);
});

test("a page hydrates with one client", () =>
  expectSteps(
    [
      [`hydrate("1", "1")`, "1: 1"],
      ["root.unmount()", ": "],
    ],
    ["1"],
  ));

test("a hydration that fails makes no client of its own", () =>
  expectSteps([[`hydrate("1", "other")`, "1: 1"]], ["1"]));

test("the client that a failed hydration has used is closed when its user leaves", () =>
  expectSteps(
    [
      [`(eager = true, hydrate("1", "other"))`, "1: 1,1"],
      [`root.render(app("3"))`, "3: 3"],
    ],
    ["1", "1", "3"],
  ));

test("a hydration that suspends makes one client, once it goes through", () =>
  expectSteps(
    [
      [`hydrate("2", "2")`, "2: "],
      ["arrive()", "2: 2"],
    ],
    ["2"],
  ));
