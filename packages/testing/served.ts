/** A small app in one of the frameworks, on a device of its own. */
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { build } from "esbuild";
import { onTestFinished } from "vitest";
import type { startChromium } from "./browsers.ts";
import type { frameworks } from "./compilers.ts";
import { scratchFolder, writeFiles } from "./examples.ts";

/** The page runs `contents`, which may import the `files`. */
export async function serveApp(
  browser: Awaited<ReturnType<typeof startChromium>>,
  { home, options }: (typeof frameworks)[number],
  files: Record<string, string>,
  contents: string,
) {
  const { path, remove } = await scratchFolder(home);
  onTestFinished(remove);
  await writeFiles(path, files);
  const stdin = { contents, resolveDir: path };
  const settings = { absWorkingDir: path, bundle: true, conditions: ["development"], ...options(false) };
  const script = (await build({ ...settings, stdin, write: false })).outputFiles[0]!.text;
  const server = createServer(({ url }, response) =>
    response.end(
      url === "/app.js" ? script : '<!doctype html><meta charset="utf-8"><body><script src="/app.js"></script>',
    ),
  ).listen(0, "127.0.0.1");
  await once(server, "listening");
  const device = await browser.newDevice();
  onTestFinished(() => device.close().then(() => server.close().closeAllConnections()));
  return { device, address: `http://127.0.0.1:${(server.address() as AddressInfo).port}/` };
}
