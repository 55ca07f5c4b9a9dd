import { build } from "esbuild";
import { expect, onTestFinished, test } from "vitest";
import { someIssues, startRig, tokenFor } from "../../client/test/rig.ts";
import { serveScript } from "../../client/test/site.ts";
import { schema } from "../../client/test/tracker.ts";
import { browsers } from "../../testing/browsers.ts";
import { root } from "../../testing/dev.ts";

test("a page that is shown stays so when a new snapshot meets a pending write", async () => {
  const [rig, browser] = await Promise.all([startRig({ sql: someIssues }), browsers[0]!.launch()]);
  const site = await serveScript(new URL("../../client/test/tracker.ts", import.meta.url));
  onTestFinished(async () => void (await Promise.all([browser.close(), rig.stop(), site.close()])));
  const contents = `
    import { createClient, queries } from "@levada/client";
    import { queryKey } from "@levada/client/binding";
    import { LevadaProvider, useSuspenseQuery } from "@levada/react";
    import { createElement as h, Suspense } from "react";
    import { flushSync } from "react-dom";
    import { createRoot } from "react-dom/client";
    const options = ${JSON.stringify({ url: rig.addresses, schema, user: 1, token: tokenFor(1) })};
    const [client, query] = [createClient(options), queries(options.schema).issue.where("project_id", "=", 5)];
    const Page = () => useSuspenseQuery(query, { until: "complete" }).status;
    const target = document.body.appendChild(document.createElement("div"));
    const root = createRoot(target);
    function show(snapshot) {
      flushSync(() => root.render(h(LevadaProvider, { client, snapshot }, h(Suspense, { fallback: "fallback" }, h(Page)))));
      return target.textContent;
    }
    globalThis.shown = client.fetch(query).then(() => {
      const [before, { position }] = [show(), client.inspect()];
      const answer = { data: [], position: { ...position, version: position.version + 1 } };
      client.update("issue", { id: 500n, title: "mine" });
      return [before, show({ user: client.user, answers: { [queryKey(query.ast)]: answer } })];
    });`;
  const { outputFiles } = await build({ stdin: { contents, resolveDir: root }, bundle: true, write: false });
  const page = await (await browser.newDevice()).newTab();
  await page.goto(site.url);
  const run = (script: string) => new Function(`${script}; return shown`)();
  const [before, after] = await page.evaluate(run, outputFiles[0]!.text);
  expect(before).toBe("complete");
  expect(after, "the page gave way to its fallback").toBe("complete");
});
