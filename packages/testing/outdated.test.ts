/** What every binding shows, in a browser, once its query has been withdrawn. */
import { readFile } from "node:fs/promises";
import { afterAll, beforeAll, expect, test } from "vitest";
import { someIssues, startRig, tokenFor, type Rig } from "../client/test/rig.ts";
import { startChromium, texts } from "./browsers.ts";
import { frameworks } from "./compilers.ts";
import { root } from "./dev.ts";
import { serveApp } from "./served.ts";

const solid = {
  "main.tsx": `import { render } from "@solidjs/web";
    import { LevadaProvider, useQuery, useStatus } from "@levada/solid";
    function List() {
      const [issues, status] = [useQuery(() => query), useStatus()];
      return <p>{status().outdated?.code ?? issues.data.length}</p>;
    }
    render(() => <LevadaProvider client={client}><List /></LevadaProvider>, document.body);`,
};

/** Each shows how many rows `query` has, unless the app is outdated. */
const apps: Record<string, Record<string, string>> = {
  React: {
    "main.tsx": `import { createRoot } from "react-dom/client";
      import { LevadaProvider, useQuery, useStatus } from "@levada/react";
      function List() {
        const [{ data }, { outdated }] = [useQuery(query), useStatus()];
        return <p>{outdated?.code ?? data.length}</p>;
      }
      createRoot(document.body).render(<LevadaProvider client={client}><List /></LevadaProvider>);`,
  },
  Vue: {
    "main.ts": `import { createApp, h } from "vue";
      import { levada, useQuery, useStatus } from "@levada/vue";
      function setup() {
        const [{ data }, status] = [useQuery(() => query), useStatus()];
        return () => h("p", status.value.outdated?.code ?? data.value.length);
      }
      createApp({ setup }).use(levada, { client }).mount(document.body);`,
  },
  Svelte: {
    "main.ts": `import { mount } from "svelte";
      import List from "./List.svelte";
      mount(List, { target: document.body });`,
    "List.svelte": `<script>
        import { provideLevada, useQuery, useStatus } from "@levada/svelte";
        provideLevada(() => ({ client }));
        const [issues, status] = [useQuery(() => query), useStatus()];
      </script>
      <p>{status.current.outdated?.code ?? issues.data.length}</p>`,
  },
  "Solid 1": solid,
  "Solid 2": solid,
};

const declared = (limit: number) => ({ issues: { from: "issue", limit } });

let rig: Rig;
let browser: Awaited<ReturnType<typeof startChromium>>;
beforeAll(async () => {
  [rig, browser] = await Promise.all([startRig({ sql: someIssues, queries: declared(3) }), startChromium()]);
});
afterAll(() => Promise.all([rig.stop(), browser.close()]));

async function declare(limit: number) {
  const config = JSON.parse(await readFile(`${rig.files}/levada.json`, "utf8"));
  await rig.ask({ do: "apply", config: { ...config, queries: declared(limit) } });
}

test.for(frameworks)("$name is outdated in each tab for as long as its query is withdrawn", async (framework) => {
  const contents = `import { createClient } from "@levada/client";
    import { q, schema } from "${root}packages/client/test/tracker.ts";
    globalThis.query = q.issue.limit(3);
    globalThis.client = createClient({ url: "${rig.addresses[0]}", schema, user: 1, token: "${tokenFor(1)}", log() {} });
    import("./main");`;
  const { device, address } = await serveApp(browser, framework, apps[framework.name]!, contents);
  const tabs = [await device.newTab(), await device.newTab()];
  for (const tab of tabs) await tab.goto(address);
  const shown = (text: string) => Promise.all(tabs.map((tab) => texts(tab, "p").toEqual([text])));
  await shown("3");
  await declare(2);
  await shown("undeclared");
  await declare(3);
  await shown("3");
  expect(device.errors).toEqual([]);
});
