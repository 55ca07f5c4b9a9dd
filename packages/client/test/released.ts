/** The sources of the last release that kept a lone database for each name, from this repository's history. */
import { execFileSync, spawnSync } from "node:child_process";
import { build, type BuildOptions } from "esbuild";
import { root } from "../../testing/dev.ts";
import { scratchFolder } from "../../testing/examples.ts";

const COMMIT = "cfea3f0c";

/** False in a shallow clone. */
export const hasRelease = spawnSync("git", ["cat-file", "-e", COMMIT], { cwd: root }).status === 0;

/** Bundles a script that imports from that release's `packages/client`. */
export async function bundleReleased(contents: string, options: BuildOptions = {}): Promise<string> {
  const { path, remove } = await scratchFolder();
  try {
    const input = execFileSync("git", ["archive", `${COMMIT}:packages/client`], { cwd: root, maxBuffer: 1 << 26 });
    execFileSync("tar", ["-x", "-C", path, "src", "test"], { input });
    const stdin = { contents, resolveDir: path };
    const { outputFiles } = await build({ stdin, bundle: true, target: "es2022", ...options, write: false });
    return outputFiles[0]!.text;
  } finally {
    await remove();
  }
}
