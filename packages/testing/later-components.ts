import { build } from "esbuild";
import { onTestFinished } from "vitest";
import { startChromium } from "./browsers.ts";
import { frameworks } from "./compilers.ts";
import { root } from "./dev.ts";

/** A client that has a later answer than the page's snapshot. */
const scope = `import { queryKey } from "@levada/client/binding";
  const query = { ast: { from: "todo" } };
  const fixed = (current) => ({ current, subscribe: () => () => {} });
  const scope = {
    snapshot: { user: "1", answers: { [queryKey(query.ast)]: { data: ["old"], position: { epoch: "e", version: 1 } } } },
    client: {
      user: "1",
      watch: () => fixed({ data: ["new"], status: "complete" }),
      status: fixed({ connection: "online" }),
      inspect: () => ({ position: { epoch: "e", version: 2 } }),
    },
  };`;

/**
 * Starts a browser. The result runs an app, which may use `scope` and `query`, and gives the `first` that it sets.
 * The app has the Solid of `absWorkingDir`. `build` is "production" or "development", and `edit` may change the bundle.
 */
export async function startPages(absWorkingDir = root) {
  const browser = await startChromium();
  onTestFinished(() => browser.close());
  return async (app: string, { build: mode = "", edit = (bundle: string) => bundle } = {}) => {
    const stdin = { contents: scope + app, resolveDir: root };
    const alias = { "solid-js": "solid-js" }; // the app's, and not the copy that the binding is built with
    const { plugins } = frameworks.find(({ name }) => name === "Svelte")!.options(false);
    const [conditions, define] = [[mode || "module"], { "process.env.NODE_ENV": `"${mode || "development"}"` }];
    const options = { stdin, alias, absWorkingDir, conditions, define, plugins };
    const { outputFiles } = await build({ ...options, bundle: true, write: false });
    const page = await (await browser.newDevice()).newTab();
    return page.evaluate((script) => new Function(`${script}; return first`)(), edit(outputFiles[0]!.text));
  };
}
