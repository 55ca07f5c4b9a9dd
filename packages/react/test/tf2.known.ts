import { expect, test } from "vitest";
import { startPages } from "../../testing/later-components.ts";

const app = `import { clientPerUser, createClient } from "@levada/client";
  import { LevadaProvider } from "@levada/react";
  import { createElement as h, startTransition, use } from "react";
  import { flushSync } from "react-dom";
  import { createRoot } from "react-dom/client";
  const never = new Promise(() => {});
  const clientFor = clientPerUser((user) =>
    createClient({ url: "ws://127.0.0.1", schema: {}, user, token: () => never, storage: "memory" }),
  );
  globalThis.first = new Promise((resolve) => {
    const shown = clientFor("1");
    const look = () => resolve([document.body.textContent, shown.status.current.connection]);
    const Page = ({ user }) => (user === "1" ? user : (setTimeout(look, 500), use(never)));
    const App = ({ user }) => h(LevadaProvider, { client: clientFor(user) }, h(Page, { user }));
    const root = createRoot(document.body.appendChild(document.createElement("p")));
    flushSync(() => root.render(h(App, { user: "1" })));
    startTransition(() => root.render(h(App, { user: "2" })));
  });`;

test("a transition to another user leaves the shown client open until it commits", async () => {
  const shown = await startPages();
  expect(await shown(app), "the client on the screen was closed").toEqual(["1", "connecting"]);
});
