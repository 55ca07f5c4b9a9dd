/** Serves a script on localhost, for a real Chromium to run. */
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";

export async function serveScript(entry: URL) {
  const { outputFiles } = await build({
    entryPoints: [fileURLToPath(entry)],
    bundle: true,
    write: false,
    target: "es2022",
    jsx: "automatic",
  });
  return serveText(outputFiles[0]!.text);
}

export async function serveText(text: string) {
  const server = createServer(({ url }, response) => {
    const script = url === "/script.js";
    response.writeHead(200, {
      "content-type": `text/${script ? "javascript" : "html"}; charset=utf-8`,
      // An isolated page has a clock fine enough for a benchmark.
      "cross-origin-opener-policy": "same-origin",
      "cross-origin-embedder-policy": "require-corp",
    });
    response.end(script ? text : '<!doctype html><body><script src="/script.js"></script>');
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}/`, close: () => void server.close() };
}
