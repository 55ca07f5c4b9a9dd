import { build } from "esbuild";
import { compile } from "svelte/compiler";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";
import { someIssues, startRig, tokenFor } from "../client/test/rig.ts";
import { serveScript } from "../client/test/site.ts";
import { q, schema } from "../client/test/tracker.ts";
import { prefetch } from "../server/src/index.ts";
import { browsers } from "./browsers.ts";
import { root } from "./dev.ts";

const count = `<script>
  import { provideLevada, useQuery } from "@levada/svelte";
  const { client, snapshot, query } = $props();
  provideLevada(() => ({ client, snapshot }));
  const issues = useQuery(() => query);
</script>
<p>{issues.data.length}</p>`;

test("a prefetched list in a page's second Svelte root keeps its rows as it hydrates", async () => {
  const [rig, browser] = await Promise.all([startRig({ sql: someIssues }), browsers[0]!.launch()]);
  const site = await serveScript(new URL("../client/test/tracker.ts", import.meta.url));
  onTestFinished(async () => void (await Promise.all([browser.close(), rig.stop(), site.close()])));
  const options = { url: rig.addresses, schema, user: 1, token: tokenFor(1) };
  const queries = [q.issue.where("project_id", "=", 1)];
  const { user, answers } = await prefetch({ ...options, WebSocket, headers: new Headers({ cookie: "a" }), queries });
  await rig.sql("UPDATE issue SET title = 'later' WHERE id = 200");
  await rig.caughtUp();
  const contents = `${compile(count, { name: "Count", generate: "client" }).js.code}
    import { createClient, queries } from "@levada/client";
    import { flushSync, hydrate } from "svelte";
    const [options, snapshot] = ${JSON.stringify([options, { user, answers }], (_, v) => (typeof v === "bigint" ? `${v}` : v))};
    const [client, q] = [createClient(options), queries(options.schema)];
    function island(query, rows) {
      const target = document.body.appendChild(document.createElement("div"));
      target.innerHTML = "<!--[--><p>" + rows + "</p><!--]-->";
      hydrate(Count, { target, props: { client, snapshot, query }, recover: false });
      flushSync();
      return target.textContent;
    }
    island(q.person, 0);
    globalThis.shown = client.catchUp().then(() => island(q.issue.where("project_id", "=", 1), 30));`;
  const { outputFiles } = await build({ stdin: { contents, resolveDir: root }, bundle: true, write: false });
  const page = await (await browser.newDevice()).newTab();
  await page.goto(site.url);
  const shown = await page.evaluate((script) => new Function(`${script}; return shown`)(), outputFiles[0]!.text);
  expect(shown, "the second root's list was emptied").toBe("30");
});
