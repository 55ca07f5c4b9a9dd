/** React may render for the next user, and then keep the present one's page. */
import { expect, test } from "vitest";
import { startPages } from "../../testing/later-components.ts";

/** It runs `steps`, and gives the text of the page and the users of the open clients after each. */
const app = (steps: string) => `import { clientPerUser, createClient } from "@levada/client";
  import { LevadaProvider } from "@levada/react";
  import { act, createElement as h, startTransition, StrictMode, use } from "react";
  import { createRoot } from "react-dom/client";
  globalThis.IS_REACT_ACT_ENVIRONMENT = true;
  const made = [];
  const clientFor = clientPerUser((user) => {
    const client = createClient({ url: "ws://127.0.0.1", schema: {}, user, token: () => new Promise(() => {}), storage: "memory" });
    made.push(client);
    return client;
  });
  let arrive;
  const data = new Promise((resolve) => (arrive = resolve));
  const Page = ({ user }) => (user === "2" && use(data), user);
  const App = ({ user }) => h(LevadaProvider, { client: clientFor(user) }, h(Page, { user }));
  const root = createRoot(document.body.appendChild(document.createElement("p")));
  const show = (user) => root.render(h(StrictMode, null, user && h(App, { user })));
  const begin = (user) => startTransition(() => show(user));
  globalThis.first = (async () => {
    const seen = [];
    let original;
    for (const step of [() => (show("1"), (original = clientFor("1"))), ${steps}]) {
      await act(async () => void (await step()));
      await new Promise((resolve) => setTimeout(resolve)); // a client in memory needs only microtasks to close
      const open = made.filter((one) => one.status.current.connection !== "stopped");
      const idle = open.find((one) => one.status.current.connection !== "connecting");
      if (idle) throw new Error("an open client is " + idle.status.current.connection);
      seen.push(document.body.textContent + ": " + open.map((one) => (one === original ? "original" : one.user)));
    }
    return seen.slice(1);
  })();`;

const run = async (script: string) => (await startPages())(script);

test("a transition to another user leaves the shown client open until it commits", async () => {
  const steps = `() => begin("2"), () => new Promise((resolve) => setTimeout(resolve, 500)), arrive`;
  expect(await run(app(steps))).toEqual(["1: original,2", "1: original,2", "2: 2"]);
});

test("a transition that is taken back keeps the shown client, and closes the other", async () => {
  const steps = `() => begin("2"), () => show("1"), () => show("3"), () => show("1")`;
  expect(await run(app(steps))).toEqual(["1: original,2", "1: original", "3: 3", "1: 1"]);
});

test("the latest user's client outlasts its provider, until another is asked for", async () => {
  expect(await run(app(`() => show(null), () => clientFor("3")`))).toEqual([": original", ": 3"]);
});
