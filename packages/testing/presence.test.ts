/** The examples of docs/presence.md, each framework in a tab of one browser, beside a client of another node. */
import { createClient, type Client } from "@levada/client";
import { enterRoom } from "@levada/client/presence";
import { build } from "esbuild";
import type { Page } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { startRig, tokenFor } from "../client/test/rig.ts";
import { serveText } from "../client/test/site.ts";
import { startChromium, texts } from "./browsers.ts";
import { frameworks, type Framework } from "./compilers.ts";
import { readExamples, scratchFolder, writeFiles } from "./examples.ts";

declare const harness: { client: Client; show(id: bigint): void; unmount(): void };

/** Each mounts the example, and defines `show` and `unmount`. */
const mounts: Record<string, string> = {
  react: `import { LevadaProvider } from "@levada/react";
    import { createRoot } from "react-dom/client";
    import Typing from "./react/Typing.tsx";
    const root = createRoot(target), unmount = () => root.unmount();
    const show = (id) => root.render(<LevadaProvider client={client}><Typing id={id} /></LevadaProvider>);`,
  vue: `import { levada } from "@levada/vue";
    import { createApp, h, ref } from "vue";
    import Typing from "./vue/Typing.vue";
    const id = ref(1n), app = createApp(() => h(Typing, { id: id.value })).use(levada, { client });
    app.mount(target);
    const show = (next) => (id.value = next), unmount = () => app.unmount();`,
  svelte: `import * as svelte from "svelte";
    import App from "./App.svelte";
    const app = svelte.mount(App, { target, props: { client } }), show = app.show, unmount = () => svelte.unmount(app);`,
  solid: `import { LevadaProvider } from "@levada/solid";
    import { render } from "@solidjs/web";
    import { createSignal } from "solid-js";
    import Typing from "./solid/Typing.tsx";
    const [id, show] = createSignal(1n);
    const unmount = render(() => <LevadaProvider client={client}><Typing id={id()} /></LevadaProvider>, target);`,
};

const svelteApp = `<script>
    import { provideLevada } from "@levada/svelte";
    import Typing from "./svelte/Typing.svelte";
    const { client } = $props();
    let id = $state(1n);
    export const show = (next) => (id = next);
    provideLevada(() => ({ client }));
  </script><Typing {id} />`;

/** The tabs know only one node, which cannot watch itself. The browser reports that, if they are invited in time. */
const refusedSpare = /^WebSocket connection to '\S+\/sync\?watch=\S+' failed: .* Unexpected response code: 503$/;

async function buildApp(framework: Framework, options: object): Promise<string> {
  const { path, remove } = await scratchFolder(framework.home);
  onTestFinished(remove);
  const main = `import { createClient } from "@levada/client";
    const client = createClient(${JSON.stringify(options)}), target = document.body.appendChild(document.createElement("main"));
    ${mounts[framework.page.replace(".md", "")]}
    globalThis.harness = { client, show, unmount };
    show(1n);`;
  await writeFiles(path, { ...(await readExamples("presence.md")), "App.svelte": svelteApp, "main.tsx": main });
  const common = { absWorkingDir: path, entryPoints: ["./main.tsx"], bundle: true, conditions: ["development"] };
  return (await build({ ...common, ...framework.options(false), write: false })).outputFiles[0]!.text;
}

test("tabs see each other and a client of another node, through a change of leader and of the rules' answer", async () => {
  const rig = await startRig({
    nodes: 2,
    sql: "CREATE TABLE todo (id int8 PRIMARY KEY, done bool); INSERT INTO todo VALUES (1, false), (2, false)",
    more: ["todo"],
    config: { rules: { todo: { read: true, room: ["done", "=", false] } } },
  });
  const [browser, site] = await Promise.all([startChromium(), serveText("")]);
  onTestFinished(async () => void (await Promise.all([rig.stop(), browser.close(), site.close()])));
  const optionsOf = (user: number) => ({ url: rig.addresses[user - 1]!, schema: {}, user, token: tokenFor(user) });

  const client: Client = createClient({ ...optionsOf(2), WebSocket, connectOnServer: true, log() {} });
  onTestFinished(() => client.close());
  const room = enterRoom(client, { table: "todo", key: { id: 1 }, state: { typing: false, note: "" } });
  const seen = () => room.current.others.map(({ user, state }) => `${user} ${state.typing}`).sort();

  const [device, complaints] = [await browser.newDevice(), [] as string[]];
  const tabs: Page[] = [];
  for (const content of await Promise.all(frameworks.map((framework) => buildApp(framework, optionsOf(1))))) {
    const page = await device.newTab();
    page.on("console", (said) => /error|warn/.test(said.type()) && complaints.push(said.text()));
    await page.goto(site.url);
    await page.addScriptTag({ content });
    await page.fill("input", "a");
    tabs.push(page);
  }
  const times = (n: number, text: string) => Array<string>(n).fill(text);
  const sorted = (page: Page) => expect.poll(async () => (await page.locator("p").allTextContents()).sort());
  await expect.poll(seen).toEqual(times(5, "1 true"));
  for (const page of tabs) await sorted(page).toEqual([...times(4, "1 is typing"), "2 is here"]);

  room.set({ typing: true, note: "é".repeat(512) });
  expect(room.current).toMatchObject({ status: "refused", reason: { code: "too_large" }, others: [] });
  for (const page of tabs) await texts(page, "p").toEqual(times(4, "1 is typing"));
  room.set({ typing: true, note: "" });
  for (const page of tabs) await sorted(page).toEqual([...times(4, "1 is typing"), "2 is typing"]);

  for (const page of tabs) await page.evaluate(() => void harness.show(2n));
  await expect.poll(seen).toEqual([]);
  for (const page of tabs) await texts(page, "p").toEqual(times(4, "1 is typing"));
  for (const page of tabs) await page.evaluate(() => void harness.show(1n));
  await expect.poll(seen).toEqual(times(5, "1 true"));
  expect(complaints.filter((text) => !refusedSpare.test(text))).toEqual([]);

  await rig.sql("UPDATE todo SET done = true");
  await expect.poll(() => room.current).toMatchObject({ status: "refused", reason: { code: "forbidden" }, others: [] });
  for (const page of tabs) await texts(page, "p").toEqual([]);
  await rig.sql("UPDATE todo SET done = false");
  await expect.poll(seen).toEqual(times(5, "1 true"));

  const leads = await Promise.all(tabs.map((page) => page.evaluate(() => harness.client.inspect().leader)));
  const [leader] = tabs.splice(leads.indexOf(true), 1);
  await leader!.evaluate(() => void harness.unmount());
  await expect.poll(seen).toEqual(times(4, "1 true"));
  await leader!.close();
  for (const page of tabs) await page.fill("input", "");
  await expect.poll(seen).toEqual(times(4, "1 false"));
  for (const page of tabs) await sorted(page).toEqual([...times(3, "1 is here"), "2 is typing"]);

  client.setOffline(true);
  await expect.poll(() => room.current).toEqual({ status: "entering", others: [] });
  for (const page of tabs) await page.evaluate(() => void harness.unmount());
  client.setOffline(false);
  await expect.poll(() => room.current).toEqual({ status: "inside", others: [] });
  expect(device.errors).toEqual([]);
}, 300_000);
