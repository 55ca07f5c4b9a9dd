/** The sources of earlier releases, from this repository's history. */
import { execFileSync, spawnSync } from "node:child_process";
import { build, type BuildOptions } from "esbuild";
import { root } from "../../testing/dev.ts";
import { scratchFolder } from "../../testing/examples.ts";

/** The last that kept a lone database for each name. */
const FORMAT_1 = "cfea3f0c";
/** It kept the writes that wait for files on a shelf. */
export const FORMAT_2 = "f8299e67";

/** False in a shallow clone, but for CI's, where those tests then fail. */
export const hasRelease =
  process.env.CI === "true" || spawnSync("git", ["cat-file", "-e", FORMAT_1], { cwd: root }).status === 0;

/** Bundles a script that imports from a release's `packages/client`. */
export async function bundleReleased(contents: string, options: BuildOptions = {}, commit = FORMAT_1): Promise<string> {
  const { path, remove } = await scratchFolder();
  try {
    const input = execFileSync("git", ["archive", `${commit}:packages/client`], { cwd: root, maxBuffer: 1 << 26 });
    execFileSync("tar", ["-x", "-C", path, "src", "test"], { input });
    const stdin = { contents, resolveDir: path };
    const { outputFiles } = await build({ stdin, bundle: true, target: "es2022", ...options, write: false });
    return outputFiles[0]!.text;
  } finally {
    await remove();
  }
}
