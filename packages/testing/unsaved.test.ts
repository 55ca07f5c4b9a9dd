/** `useIsPending` and `ifUnchanged` in every binding, in a browser: through tabs, a reload and another user's change. */
import type { Client } from "@levada/client";
import { afterAll, beforeAll, expect, test } from "vitest";
import { someIssues, startRig, tokenFor, type Rig } from "../client/test/rig.ts";
import { startChromium, texts } from "./browsers.ts";
import { frameworks } from "./compilers.ts";
import { root } from "./dev.ts";
import { serveApp } from "./served.ts";

declare const client: Client;
declare function choose(id: number): void;

const solid = {
  "main.tsx": `import { createSignal } from "solid-js";
    import { render } from "@solidjs/web";
    import { LevadaProvider, useIsPending } from "@levada/solid";
    function Row() {
      const [id, setId] = createSignal(first);
      const pending = useIsPending("issue", () => ({ id: id() }));
      globalThis.choose = setId;
      return <p>{String(pending())}</p>;
    }
    render(() => <LevadaProvider client={client}><Row /></LevadaProvider>, document.body);`,
};

/** Each shows whether an issue is unsaved: at first `first`, and then the one that is given to `choose`. */
const apps: Record<string, Record<string, string>> = {
  React: {
    "main.tsx": `import { useState } from "react";
      import { createRoot } from "react-dom/client";
      import { LevadaProvider, useIsPending } from "@levada/react";
      function Row() {
        const [id, setId] = useState(first);
        globalThis.choose = setId;
        return <p>{String(useIsPending("issue", { id }))}</p>;
      }
      createRoot(document.body).render(<LevadaProvider client={client}><Row /></LevadaProvider>);`,
  },
  Vue: {
    "main.ts": `import { createApp, h, ref } from "vue";
      import { levada, useIsPending } from "@levada/vue";
      function setup() {
        const id = ref(first);
        const pending = useIsPending("issue", () => ({ id: id.value }));
        globalThis.choose = (next) => (id.value = next);
        return () => h("p", String(pending.value));
      }
      createApp({ setup }).use(levada, { client }).mount(document.body);`,
  },
  Svelte: {
    "main.ts": `import { mount } from "svelte";
      import Row from "./Row.svelte";
      mount(Row, { target: document.body });`,
    "Row.svelte": `<script>
        import { provideLevada, useIsPending } from "@levada/svelte";
        provideLevada(() => ({ client }));
        let id = $state(first);
        const pending = useIsPending("issue", () => ({ id }));
        globalThis.choose = (next) => (id = next);
      </script>
      <p>{pending.current}</p>`,
  },
  "Solid 1": solid,
  "Solid 2": solid,
};

let rig: Rig;
let browser: Awaited<ReturnType<typeof startChromium>>;
beforeAll(async () => void ([rig, browser] = await Promise.all([startRig({ sql: someIssues }), startChromium()])));
afterAll(() => Promise.all([rig.stop(), browser.close()]));

test.for(frameworks.map((framework, i) => ({ ...framework, id: 100 + i })))(
  "$name shows which row is unsaved, and a stale write leaves the row alone",
  async ({ id, ...framework }) => {
    const contents = `import { createClient } from "@levada/client";
      import { q, schema } from "${root}packages/client/test/tracker.ts";
      globalThis.first = ${id};
      globalThis.client = createClient({ url: "${rig.addresses[0]}", schema, user: 1, token: "${tokenFor(1)}", log() {} });
      if (location.search) client.setOffline(true);
      globalThis.complete = client.preload(q.issue.where("project_id", "=", 1)).complete;
      import("./main");`;
    const { device, address } = await serveApp(browser, framework, apps[framework.name]!, contents);

    const [one, other] = [await device.newTab(), await device.newTab()];
    for (const tab of [one, other]) {
      await tab.goto(address);
      await tab.evaluate(() => Object(globalThis).complete);
      await texts(tab, "p").toEqual(["false"]);
    }
    await one.evaluate(() => client.setOffline(true));
    await expect.poll(() => other.evaluate(() => client.status.current.connection)).toBe("offline");
    await one.evaluate((id) => client.update("issue", { id, status: 7 }, { ifUnchanged: ["status"] }).queued, id);
    for (const tab of [one, other]) await texts(tab, "p").toEqual(["true"]);
    await other.evaluate(() => choose(129));
    await texts(other, "p").toEqual(["false"]);
    await other.goto(`${address}?offline`);
    await texts(other, "p").toEqual(["true"]);

    await rig.sql(`UPDATE issue SET status = 9 WHERE id = ${id}`);
    await one.close();
    await other.evaluate(() => client.setOffline(false));
    await texts(other, "p").toEqual(["false"]);
    expect(await other.evaluate(() => client.keptWrites.map(({ code }) => code))).toEqual(["changed"]);
    expect(await rig.saved(`SELECT status FROM issue WHERE id = ${id}`)).toEqual(["9"]);
    expect(device.errors).toEqual([]);
  },
);
