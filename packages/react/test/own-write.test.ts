import { expect, test } from "vitest";
import { startPages } from "../../testing/later-components.ts";

const app = `import { LevadaProvider, useSuspenseQuery } from "@levada/react";
  import { createElement as h, Suspense } from "react";
  import { flushSync } from "react-dom";
  import { createRoot } from "react-dom/client";
  const [live, status] = [fixed({ data: 30, status: "complete" }), fixed({ connection: "online", pendingWrites: 0 })];
  const client = { ...scope.client, watch: () => live, status };
  const root = createRoot(document.body.appendChild(document.createElement("p")));
  const Page = () => useSuspenseQuery(query, { until: "complete" }).status;
  const show = () => flushSync(() => root.render(h(LevadaProvider, { client }, h(Suspense, { fallback: "fallback" }, h(Page)))));
  show();
  live.current = { data: null, status: "partial" };
  status.current = { connection: "online", pendingWrites: 1 };
  show();
  globalThis.first = document.body.textContent;`;

test("a page does not give way to its fallback when a pending write leaves its aggregate partial", async () => {
  const shown = await startPages();
  expect(await shown(app)).toBe("partial");
});
