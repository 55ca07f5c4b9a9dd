/** The recipe of docs/files.md in a browser, with its component in each binding. */
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import type { Client } from "@levada/client";
import type { Attachments } from "@levada/client/attachments";
import { build } from "esbuild";
import type { Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { startRig, tokenFor, type Rig } from "../client/test/rig.ts";
import { startChromium, texts } from "./browsers.ts";
import { frameworks, type Framework } from "./compilers.ts";
import { checkTypes, readExamples, scratchFolder, writeFiles } from "./examples.ts";

declare const client: Client;
declare const files: Attachments;
declare const replacePhoto: (client: Client, key: string, file: File) => Promise<void>;

const solid = {
  "main.tsx": `import { render } from "@solidjs/web";
    import { LevadaProvider, useQuery } from "@levada/solid";
    import { useAttachment, useAttachments } from "@levada/solid/attachments";
    function App() {
      const latest = useQuery(() => query), file = () => latest.data?.file;
      const local = useAttachment(file), all = useAttachments();
      return <><img src={local() ? local().url : file() && "/files/" + file()} />
        <figcaption>{local()?.error ?? local()?.status}</figcaption><p>{all().length}</p></>;
    }
    render(() => <LevadaProvider client={client}><App /></LevadaProvider>, document.querySelector("main"));`,
};

/** Each shows the job's photo, and how many files the device has. */
const apps: Record<string, Record<string, string>> = {
  React: {
    "main.tsx": `import { createRoot } from "react-dom/client";
      import { LevadaProvider, useQuery } from "@levada/react";
      import { useAttachments } from "@levada/react/attachments";
      import Photo from "./react/Photo.tsx";
      function App() {
        const { data } = useQuery(query);
        return <>{data && <Photo file={data.file} />}<p>{useAttachments().length}</p></>;
      }
      createRoot(document.querySelector("main")).render(<LevadaProvider client={client}><App /></LevadaProvider>);`,
  },
  Vue: {
    "main.ts": `import { createApp, h } from "vue";
      import { levada, useQuery } from "@levada/vue";
      import { useAttachment, useAttachments } from "@levada/vue/attachments";
      function setup() {
        const { data } = useQuery(query), file = () => data.value?.file;
        const local = useAttachment(file), all = useAttachments();
        return () => [h("img", { src: local.value ? local.value.url : file() && "/files/" + file() }),
          h("figcaption", local.value?.error ?? local.value?.status), h("p", all.value.length)];
      }
      createApp({ setup }).use(levada, { client }).mount("main");`,
  },
  Svelte: {
    "main.ts": `import { mount } from "svelte";
      import App from "./App.svelte";
      mount(App, { target: document.querySelector("main") });`,
    "App.svelte": `<script>
        import { provideLevada, useQuery } from "@levada/svelte";
        import { useAttachment, useAttachments } from "@levada/svelte/attachments";
        provideLevada(() => ({ client }));
        const latest = useQuery(() => query), file = () => latest.data?.file;
        const local = useAttachment(file), all = useAttachments();
      </script>
      <img alt="" src={local.current ? local.current.url : file() && "/files/" + file()} />
      <figcaption>{local.current?.error ?? local.current?.status}</figcaption><p>{all.current.length}</p>`,
  },
  "Solid 1": solid,
  "Solid 2": solid,
};

const int = { kind: "int", name: "int4" };
const columns = { id: { ...int, serial: true, default: true }, job_id: int, file: { kind: "uuid", name: "uuid" } };
const schema = { photo: { key: ["id"], columns } };

let rig: Rig;
let browser: Awaited<ReturnType<typeof startChromium>>;
beforeAll(async () => {
  const sql = "CREATE TABLE photo (id serial PRIMARY KEY, job_id int NOT NULL, file uuid NOT NULL)";
  [rig, browser] = await Promise.all([startRig({ sql, more: ["photo"] }), startChromium()]);
});
afterAll(() => Promise.all([rig.stop(), browser.close()]));

async function buildApp({ name, home, options }: Framework, job: number): Promise<string> {
  const { path, remove } = await scratchFolder(home);
  onTestFinished(remove);
  await writeFiles(path, { ...(await readExamples("files.md")), ...apps[name] });
  const contents = `import { createClient, queries } from "@levada/client";
    import { addPhoto } from "./src/addPhoto.ts";
    import { startFiles } from "./src/files.ts";
    const schema = ${JSON.stringify(schema)};
    globalThis.client = createClient({ url: "${rig.addresses[0]}", schema, user: 1, token: "${tokenFor(1)}", log() {} });
    import { replacePhoto } from "./src/replacePhoto.ts";
    globalThis.files = startFiles(client);
    globalThis.replacePhoto = replacePhoto;
    if (location.search) client.setOffline(true);
    globalThis.query = queries(schema).photo.where("job_id", "=", ${job}).one();
    document.querySelector("input").onchange = async ({ target }) => {
      if (await addPhoto(client, ${job}, target.files[0]).queued) target.remove();
    };
    import("./main");`;
  const settings = { absWorkingDir: path, bundle: true, conditions: ["development"], ...options(false) };
  return (await build({ ...settings, stdin: { contents, resolveDir: path }, write: false })).outputFiles[0]!.text;
}

/** Serves the app and its files. `answers` are the statuses of the first uploads. */
async function serve(script: string, answers: number[]) {
  const files = new Map<string, Buffer>();
  const server = createServer(async (request, response) => {
    const { url = "", method } = request;
    if (method === "PUT") {
      const [body, status] = [await buffer(request), answers.shift() ?? 200];
      if (status === 200) files.set(url, body);
      return response.writeHead(status).end();
    }
    const page = '<!doctype html><input type="file"><main></main><script src="/app.js"></script>';
    return response.end(url === "/app.js" ? script : (files.get(url) ?? page));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  onTestFinished(() => server.close().closeAllConnections());
  return { files, address: `http://127.0.0.1:${(server.address() as AddressInfo).port}/` };
}

const picture = (page: Page) =>
  expect.poll(() => page.evaluate(() => Array.from(document.images, (img) => `${img.naturalWidth} ${img.src}`).join()));

async function takePhoto(page: Page): Promise<Buffer> {
  const photo = await page.screenshot({ clip: { x: 0, y: 0, width: 77, height: 50 } });
  await page.setInputFiles("input", { name: "boiler.png", mimeType: "image/png", buffer: photo });
  await page.locator("input").waitFor({ state: "detached" });
  return photo;
}

test("the recipe passes the compiler, with a client that has its own schema", async () => {
  const { path, remove } = await scratchFolder();
  onTestFinished(remove);
  const main = `import { createClient, defineMutators, defineSchema } from "@levada/client";
    import { addPhoto } from "./addPhoto.ts";
    import { startFiles } from "./files.ts";
    import { replacePhoto } from "./replacePhoto.ts";
    const schema = defineSchema(${JSON.stringify(schema)});
    const mutators = defineMutators(schema, { clear: (tx, id: number) => tx.delete("photo", { id }) });
    const client = createClient({ url: "", user: 1, token: "", schema, mutators });
    startFiles(client);
    addPhoto(client, 1, new File([], ""));
    void replacePhoto(client, "", new File([], ""));`;
  await writeFiles(path, { ...(await readExamples("files.md")), "src/main.ts": main });
  await checkTypes(path);
});

test.for(frameworks.map((framework, job) => ({ ...framework, job })))(
  "$name shows a photo that is taken offline in every tab, through a reload and a failed upload",
  async (framework) => {
    const { files, address } = await serve(await buildApp(framework, framework.job), [503, 503]);
    const device = await browser.newDevice();
    onTestFinished(() => device.close());
    const [one, other] = [await device.newTab(), await device.newTab()];
    for (const tab of [one, other]) await tab.goto(`${address}?offline`);
    const photo = await takePhoto(one);
    for (const tab of [one, other]) await picture(tab).toMatch(/^77 blob:/);
    await one.reload();
    await picture(one).toMatch(/^77 blob:/);
    for (const tab of [one, other]) await texts(tab, "figcaption, p").toEqual(["waiting", "1"]);

    await one.evaluate(() => client.setOffline(false));
    await Promise.all([one, other].map((tab) => tab.getByText("The server answered 503").waitFor()));
    for (const tab of [one, other]) await picture(tab).toMatch(/^77 http:.*\/files\//);
    for (const tab of [one, other]) await texts(tab, "p").toEqual(["0"]);
    const rows = await rig.saved(`SELECT '/files/' || file FROM photo WHERE job_id = ${framework.job}`);
    expect([...files]).toEqual(rows.map((path) => [path, photo]));
    expect(device.errors).toEqual([]);
  },
);

async function withRefusedPhoto(job: number, answers: number[]) {
  const { files: stored, address } = await serve(await buildApp(frameworks[0]!, job), answers);
  const device = await browser.newDevice();
  onTestFinished(() => device.close());
  const tab = await device.newTab();
  await tab.goto(address);
  await takePhoto(tab);
  const saved = () => rig.saved(`SELECT '/files/' || file FROM photo WHERE job_id = ${job}`);
  const kept = () => expect.poll(() => tab.evaluate(() => client.keptWrites.map(({ message }) => message)));
  return { tab, stored, saved, kept };
}

test.for([
  [413, "The file is too large"],
  [403, "The server answered 403"],
] as const)("a file that the server refuses with %d says why, and can be replaced", async ([status, message]) => {
  const { tab, stored, saved, kept } = await withRefusedPhoto(status, [status]);
  await kept().toEqual([message]);
  await tab.evaluate(() => replacePhoto(client, files.current[0]!.key, new File(["smaller"], "")));
  await tab.evaluate(() => client.catchUp());
  await texts(tab, "p").toEqual(["0"]);
  expect([...stored]).toEqual([[(await saved())[0], Buffer.from("smaller")]]);
});

test("a file whose upload keeps failing can be cancelled", async () => {
  const { tab, stored, saved, kept } = await withRefusedPhoto(100, Array(100).fill(503));
  await tab.getByText("The server answered 503").waitFor();
  await tab.getByRole("button", { name: "Cancel" }).click();
  await texts(tab, "figure, p").toEqual(["0"]);
  await kept().toEqual(["its attachment was cancelled"]);
  expect([stored.size, await saved()]).toEqual([0, []]);
});
