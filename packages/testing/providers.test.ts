/** A provider makes one client for each user, and closes it after the cleanups of its children, which reach no other. */
import { expect, test } from "vitest";
import { root } from "./dev.ts";
import { startPages } from "./later-components.ts";
import { changingUsers, eachHasItsOwn, fakeClients, reactApp, solidApp, svelteApp, vueApp } from "./user-apps.ts";

const inTransition = "startTransition(() => setUser(user))";
const slow = "h(Editor, { slow: true })";
const provided = (inside: string) => `<LevadaProvider user={session?.id ?? null} {create}>${inside}</LevadaProvider>`;

const suites: [name: string, home: string, apps: Record<string, string>][] = [
  [
    "React",
    root,
    {
      plain: reactApp(),
      "Suspense inside": reactApp(`provider(h(Suspense, null, ${slow}))`),
      "Suspense outside": reactApp(`h(Suspense, null, provider(${slow}))`),
      "a transition": reactApp(`h(Suspense, null, provider(${slow}))`, inTransition),
      "a provider inside": reactApp("provider(h(LevadaProvider, { snapshot: undefined }, h(Editor)))"),
    },
  ],
  [
    "Vue",
    root,
    {
      plain: vueApp(),
      "KeepAlive inside": vueApp("provider(() => h(KeepAlive, null, [h(Editor, { key: user.value })]))"),
      "KeepAlive outside": vueApp("h(KeepAlive, null, [provider(() => h(Editor))])"),
      "Suspense inside": vueApp("provider(() => h(Suspense, null, () => h(Slow)))"),
      "Suspense outside": vueApp("h(Suspense, null, () => provider(() => h(Slow)))"),
      "a transition": vueApp("h(Transition, null, () => provider(() => h(Editor)))"),
      "a provider inside": vueApp("provider(() => h(LevadaProvider, null, () => h(Editor)))"),
    },
  ],
  [
    "Svelte",
    root,
    {
      plain: svelteApp(),
      "a key inside": svelteApp(provided("{#key session}<Editor />{/key}")),
      "a fade inside": svelteApp(provided("<b out:fade|global={{ duration: 20 }}><Editor /></b>")),
      "a provider that goes with its user": svelteApp(
        `{#if session}<b out:fade={{ duration: 20 }}><LevadaProvider user={session.id} {create}><Editor /></LevadaProvider></b>
        {:else}<LevadaProvider user={null} {create}><Editor /></LevadaProvider>{/if}`,
      ),
      "a provider inside": svelteApp(provided("<LevadaProvider><Editor /></LevadaProvider>")),
    },
  ],
  [
    "Solid 1",
    root,
    {
      plain: solidApp(),
      "a transition": solidApp(
        `c(named("Suspense"), { get children() { return c(Editor, { slow: true }); } })`,
        `named("startTransition")(() => setUser(user))`,
      ),
    },
  ],
  ["Solid 2", `${root}packages/solid/`, { plain: solidApp() }],
];

test.for(suites)("in %s, each user has one client, which is open for all of their cleanups", async ([, home, apps]) => {
  const run = await startPages(home);
  for (const [name, app] of Object.entries(apps))
    for (const build of ["production", "development"])
      expect.soft(await run(changingUsers(app), { build }), `${name}, for ${build}`).toEqual(eachHasItsOwn);
});

test("Vue closes the client of a branch that Suspense drops before it is mounted", async () => {
  const app = `${fakeClients} ${vueApp(`h(Suspense, null, () => h("i", { key: user.value }, provider(() => h(user.value === "1" ? { setup: () => new Promise(() => {}) } : Slow))))`)}
    globalThis.first = until(": 1").then(() => (signIn("2"), until("2: 2")));`;
  expect(await (await startPages())(app)).toBe("2: 2");
});

/** Each has `signIn` give its provider another client. */
const withPlainClients = {
  React: reactApp("h(LevadaProvider, { client: clients[user] }, h(Editor))"),
  Vue: vueApp("h(LevadaProvider, { client: clients[user.value] }, () => h(Editor))"),
  Svelte: svelteApp("<LevadaProvider client={clients[session.id]}><Editor /></LevadaProvider>"),
  Solid: solidApp().replace("get user() { return user(); }, create,", "get client() { return clients[user()]; },"),
};

/** Gives the error that a change of client throws, what the page then shows, and what `then` gives. */
const changingClients = (app: string, then = "[]") => `${fakeClients}
  const clients = { 1: create("1"), 2: create("2") }; ${app}
  globalThis.first = until("1: 1,2").then(() => new Promise((thrown) => {
    addEventListener("error", ({ error }) => thrown(error));
    addEventListener("unhandledrejection", ({ reason }) => thrown(reason));
    console.error = thrown; // where Vue's build for production puts it
    signIn("2");
  })).catch((error) => error).then(async (error) => [error.message, await until(": 1,2"), ...${then}]);`;

const hasChanged = expect.stringContaining("has changed");

test("a provider throws if the client that it is given changes, shows no rows, and closes neither", async () => {
  const run = await startPages();
  for (const [name, app] of Object.entries(withPlainClients))
    expect.soft(await run(changingClients(app)), name).toEqual([hasChanged, ": 1,2"]);
});

const vueScope = "() => ({ client: clients[user.value], snapshot: scope.snapshot })";
const vueWith = (setup: string, page = "h(Editor)") =>
  vueApp(page).replace("createApp({ render", `createApp({ setup: () => void ${setup}, render`);
const providesInSvelte = "provideLevada(() => ({ client: clients[session.id], snapshot: scope.snapshot }));";

/** These own no children that they could take down. */
const withoutChildren = {
  "Vue's plugin": vueApp("h(Editor)").replace("app.mount", `app.use(levada, ${vueScope}).mount`),
  "Vue's provideLevada": vueWith(`provideLevada(${vueScope})`),
  "Vue's provideLevada, above a provider": vueWith(
    `provideLevada(${vueScope})`,
    "h(LevadaProvider, null, () => h(Editor))",
  ),
  "Svelte's provideLevada": svelteApp("<Editor />", providesInSvelte),
  "Svelte's provideLevada, above a provider": svelteApp(
    "<LevadaProvider><Editor /></LevadaProvider>",
    providesInSvelte,
  ),
};

test("if the client of provideLevada or Vue's plugin changes, the first one's rows go, and it cannot be used", async () => {
  const run = await startPages();
  const use = `[await Promise.resolve().then(() => lastClient().watch(query)).catch((error) => error.message)]`;
  for (const [name, app] of Object.entries(withoutChildren))
    for (const build of ["production", "development"])
      expect.soft(await run(changingClients(app, use), { build }), name).toEqual([hasChanged, ": 1,2", hasChanged]);
});

test("useWrite does not show one user's outcome to the next", async () => {
  const app = `${fakeClients}
    import { createApp, h, ref } from "vue";
    import { LevadaProvider, useWrite } from "@levada/vue";
    const user = ref("1");
    let run, state;
    const Page = { setup: () => (([run, state] = useWrite(() => ({ outcome: Promise.resolve({ status: "rejected" }) }))), () => state.value.status) };
    createApp({ render: () => h(LevadaProvider, { user: user.value, create }, () => h(Page)) }).mount(target);
    globalThis.first = (async () => [(run(), await until("rejected: 1")), ((user.value = "2"), await until("idle: 2"))])();`;
  expect(await (await startPages())(app)).toEqual(["rejected: 1", "idle: 2"]);
});
