import { expect, test } from "vitest";
import { startPages } from "./later-components.ts";
import { eachHasItsOwn, solidApp, vueApp } from "./leaving-apps.ts";

test.each([
  ["Vue", vueApp("onBeforeUnmount(save)", "")],
  ["Solid", solidApp("onCleanup(save)", "")],
])("in %s, a cleanup that is registered before useClient gets its own user's client", async (_, app) => {
  const run = await startPages();
  expect(await run(app), "a cleanup got the next user's client").toEqual(eachHasItsOwn);
});

test("in Vue, a component that KeepAlive deactivates gets its own user's client", async () => {
  const run = await startPages();
  const app = `import { createApp, h, KeepAlive, nextTick, onDeactivated, ref } from "vue";
    import { levada, useClient } from "@levada/vue";
    const [user, seen] = [ref("1"), []];
    const Editor = {
      setup() {
        const client = useClient();
        onDeactivated(() => seen.push(client.value.user));
        return () => h("input");
      },
    };
    createApp({ render: () => h(KeepAlive, null, [h(Editor, { key: user.value })]) })
      .use(levada, () => ({ client: { ...scope.client, user: user.value } }))
      .mount(document.body);
    user.value = "2";
    globalThis.first = nextTick().then(() => seen);`;
  expect(await run(app), "a cleanup got the next user's client").toEqual(["1"]);
});
