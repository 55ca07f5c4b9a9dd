import { expect, test } from "vitest";
import { startPages } from "../../testing/later-components.ts";

const app = `import { clientPerUser } from "@levada/client";
  import { LevadaProvider } from "@levada/react";
  import { act, createElement as h, useEffect } from "react";
  import { createRoot } from "react-dom/client";
  globalThis.IS_REACT_ACT_ENVIRONMENT = true;
  const open = new Set();
  const clientFor = clientPerUser((user) => (open.add(user), { user, close: () => open.delete(user) }));
  const Page = ({ user }) => useEffect(() => () => void clientFor(user), [user]);
  const App = ({ user }) => h(LevadaProvider, { client: clientFor(user) }, h(Page, { user }));
  const root = createRoot(document.body.appendChild(document.createElement("p")));
  globalThis.first = (async () => {
    for (const user of ["1", "2"]) await act(async () => root.render(h(App, { user })));
    return [...open];
  })();`;

test("a cleanup that asks for the former user's client leaves the shown one open", async () => {
  const run = await startPages();
  expect(await run(app), "the client on the screen was closed").toEqual(["2"]);
});
