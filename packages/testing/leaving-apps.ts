/** Apps for `startPages` whose editor is keyed by the user. Each gives the user whose client the editor's parts get. */

/** The user changes from 1 to 2. Then the editor of user 2 goes, beside one that has outlasted user 1. */
const steps = `globalThis.first = (async () => {
  for (const step of [() => {}, () => signIn("2"), () => (note("later", editors[0]), hide())]) {
    step();
    await new Promise((resolve) => setTimeout(resolve));
  }
  return notes.sort();
})();`;

const shared = `const [notes, editors] = [[], []];
  const clients = { 1: scope.client, 2: { ...scope.client, user: "2" } };
  const note = (part, client) => void notes.push(part + " has " + client().user);`;

/** `before` and `after` are run around the editor's `useClient`, and may call `save`. */
export const vueApp = (before: string, after: string) => `${shared}
  import { createApp, h, onBeforeUnmount, onScopeDispose, onUnmounted, ref, watchEffect } from "vue";
  import { levada, useClient } from "@levada/vue";
  const [user, shown] = [ref("1"), ref(true)];
  const [signIn, hide] = [(next) => (user.value = next), () => (shown.value = false)];
  const Editor = {
    props: ["name"],
    setup({ name }) {
      const save = () => note(name, () => client.value);
      ${before};
      const client = useClient();
      ${after};
      editors.push(() => client.value);
      return () => h("input");
    },
  };
  const render = () => shown.value && [h(Editor, { key: user.value, name: user.value }), h(Editor, { key: 0, name: "lasting" })];
  createApp({ render }).use(levada, () => ({ client: clients[user.value] })).mount(document.body);
  ${steps}`;

export const solidApp = (before: string, after: string) => `${shared}
  import { createComponent as c, createMemo, createSignal, onCleanup, Show } from "solid-js";
  import * as solid from "solid-js";
  import { LevadaProvider, useClient } from "@levada/solid";
  const [[user, signIn], [shown, setShown]] = [createSignal("1"), createSignal(true)];
  const hide = () => setShown(false);
  function Editor({ name }) {
    const save = () => note(name, client);
    ${before};
    const client = useClient();
    ${after};
    editors.push(client);
  }
  const keyed = (when, name) => c(Show, { keyed: true, get when() { return when(); }, children: (_) => c(Editor, { name: name() }) });
  const page = () => [keyed(() => shown() && user(), user), keyed(shown, () => "lasting")];
  const read = (part) => (typeof part === "function" ? read(part()) : Array.isArray(part) && part.map(read));
  solid.createRoot(() => {
    const app = c(LevadaProvider, { get client() { return clients[user()]; }, get children() { return page(); } });
    solid.createRenderEffect(() => read(app), Reflect.get(solid, "onMount") ? undefined : () => {});
  });
  ${steps}`;

export const eachHasItsOwn = ["1 has 1", "2 has 2", "lasting has 2", "later has 2"];
