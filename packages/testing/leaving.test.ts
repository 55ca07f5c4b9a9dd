/** A component that goes away with its user must not write as the next one. */
import { expect, test } from "vitest";
import { root } from "./dev.ts";
import { startPages } from "./later-components.ts";
import { eachHasItsOwn, solidApp, vueApp } from "./leaving-apps.ts";

test("a cleanup in Vue gets the client that its component was last shown with", async () => {
  const run = await startPages();
  const hooks = ["onBeforeUnmount(save)", "onUnmounted(save)", "onScopeDispose(save)", "watchEffect((on) => on(save))"];
  for (const hook of hooks) expect.soft(await run(vueApp("", hook)), hook).toEqual(eachHasItsOwn);
});

test.each([
  [1, root, "solid.onMount(() => onCleanup(save))"],
  [2, `${root}packages/solid/`, "solid.onSettled(() => save)"],
])("a cleanup in Solid %i gets the client that its component last had", async (_, home, onceMounted) => {
  const run = await startPages(home);
  for (const hook of ["onCleanup(save)", "createMemo(() => onCleanup(save))", onceMounted])
    expect.soft(await run(solidApp("", hook)), hook).toEqual(eachHasItsOwn);
});

test("in development, Solid 2 allows useClient inside onSettled", async () => {
  const run = await startPages(`${root}packages/solid/`);
  const app = solidApp("", `solid.onSettled(() => note("settled", useClient()))`);
  const settled = ["settled has 1", "settled has 1", "settled has 2"];
  expect(await run(app, { conditions: ["development"] })).toEqual(["later has 2", ...settled]);
});

test("a Vue provider that fails without a user fails only for what reads the client", async () => {
  const run = await startPages();
  const app = `import { createApp, nextTick, ref } from "vue";
    import { levada, useClient } from "@levada/vue";
    const [user, seen] = [ref(null), []];
    let client;
    const app = createApp({ setup: () => ((client = useClient()), () => "") });
    app.config.errorHandler = () => seen.push("error");
    app.use(levada, () => ({ client: { ...scope.client, user: user.value.id } })).mount(document.body);
    globalThis.first = (async () => {
      for (const next of [{ id: "1" }, null, { id: "2" }]) {
        user.value = next;
        await nextTick();
        if (next) seen.push(client.value.user);
      }
      return seen;
    })();`;
  expect(await run(app)).toEqual(["1", "2"]);
});
