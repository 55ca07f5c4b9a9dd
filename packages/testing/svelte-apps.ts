/** Svelte apps whose user changes, for `startPages`. */
import { compile } from "svelte/compiler";

/** Compiles components into one script, in which they need no imports. */
const compiled = (components: Record<string, string>) =>
  Object.entries(components)
    .map(([name, text]) => {
      const { code } = compile(text, { name, runes: true }).js;
      const [setUp, body] = [
        code.match(/^import ['"].*/gm)!.join(""),
        code.replace(/^import .*|^export default /gm, ""),
      ];
      return `${setUp} const ${name} = (() => { ${body}; return ${name}; })();`;
    })
    .join("\n");

const ownClientFor = `let kept;
  function clientFor(user) {
    if (kept?.user !== user) made.push(user), (kept = { ...scope.client, user, watch: () => fixed({ data: [user] }) });
    return kept;
  }
  const forget = () => (kept = undefined);`;

export const realClientFor = `import { clientPerUser, createClient } from "@levada/client";
  let kept;
  const clientFor = clientPerUser((user) => {
    const client = createClient({ url: "ws://127.0.0.1", schema: {}, user, token: () => new Promise(() => {}), storage: "memory" });
    made.push(user);
    return (kept = { ...client, watch: () => fixed({ data: [user] }) });
  });
  const forget = () => kept.logout();`;

export const svelteApp = (
  Root: string,
  App: string,
  clientFor = ownClientFor,
) => `import * as $ from "svelte/internal/client";
  import { mount, onDestroy, tick } from "svelte";
  import { provideLevada, useClient, useQuery } from "@levada/svelte";
  const [made, met, shown] = [[], [], []];
  ${clientFor}
  ${compiled({
    Root: `<script>let user = $state.raw({ id: "1" }); globalThis.signIn = (next) => (user = next);</script>${Root}`,
    App: `<script>const { user } = $props(); provideLevada(() => ({ client: clientFor(user.id) }));</script>${App}`,
    Editor: `<script>
      const todos = useQuery(() => query);
      met.push("setup " + useClient().current.user);
      onDestroy(() => todos.data);
    </script>`,
    Count: `<script>
      const todos = useQuery(() => query);
      const count = $derived(todos.data.length);
      $effect(() => () => count);
    </script>{todos.data}`,
    Draft: `<script>
      const { user } = $props();
      const client = useClient();
      $effect(() => {
        const author = user.id;
        return () => met.push(author + " leaves with " + client.current.user);
      });
    </script>{client.current.user}`,
    Todos: `<script>
      const { user } = $props();
      const [todos, client] = [useQuery(() => query), useClient()];
      $effect(() => (met.push(user.id + " has " + client.current.user), () => todos.data));
    </script>{todos.data}`,
  })}
  mount(Root, { target: document.body });
  globalThis.first = (async () => {
    const logOut = async () => (await forget(), signIn(null));
    for (const step of [() => {}, () => signIn({ id: "2" }), logOut, () => signIn({ id: "3" }), () => signIn({ id: "4" })]) {
      await step();
      await tick();
      shown.push(document.body.textContent.trim());
    }
    return { made, met: [...new Set(met)], shown };
  })();`;

/** User 2 signs in while the page of user 1 fades out. It gives the user whose client each part then has. */
export const fadingApp = `import * as $ from "svelte/internal/client";
  import { mount, tick } from "svelte";
  import { fade } from "svelte/transition";
  import { provideLevada, useClient, useFailedWrites, usePreload } from "@levada/svelte";
  const has = {};
  const clients = [0, 1, 2].map((user) => ({
    ...scope.client,
    user,
    onFailedWrite: () => ((has.listener = user), () => {}),
    preload: () => ((has.preload = user), { release() {} }),
  }));
  ${compiled({
    Root: `<script>let user = $state(1); globalThis.signIn = (next) => (user = next);</script>
      {#if user}<div transition:fade={{ duration: 1e6 }}><App {user} /></div>{/if}`,
    App: `<script>
      const { user } = $props();
      provideLevada(() => ({ client: clients[user] }));
      const client = (globalThis.provided = useClient());
      useFailedWrites(() => {});
      usePreload(() => query);
      $effect(() => {}); // with no import or effect, a component is compiled without a context
    </script>{client.current.user}`,
  })}
  mount(Root, { target: document.body });
  globalThis.first = (async () => {
    for (const user of [1, 0, 2]) {
      signIn(user);
      await tick();
    }
    const parts = { ...has, page: Number(document.body.textContent) };
    signIn(1);
    return { ...parts, handlerFollows: provided.current.user === 1 };
  })();`;

/** Nothing asks the provider for user 1 but a cleanup, when user 2 has a client. */
export const unseenUserApp = `import * as $ from "svelte/internal/client";
  import { mount, tick } from "svelte";
  import { clientPerUser } from "@levada/client";
  import { provideLevada, useClient } from "@levada/svelte";
  const open = new Set();
  const clientFor = clientPerUser((user) => (open.add(user), { user, close: () => open.delete(user) }));
  let asked;
  const note = (user) => (asked = user);
  ${compiled({
    Root: `<script>let user = $state("1"); globalThis.signIn = (next) => (user = next);</script>
      {#key user}<App {user} />{/key}`,
    App: `<script>
      const { user } = $props();
      provideLevada(() => ({ client: clientFor(user) }));
      const client = useClient();
      $effect(() => () => note(client.current.user));
    </script>`,
  })}
  mount(Root, { target: document.body });
  globalThis.first = (async () => {
    await tick();
    clientFor("2");
    signIn("2");
    await tick();
    return { asked, open: [...open] };
  })();`;
