// Searches for a better module-order.txt, for a minute. Run it after a build, and build again.
// Its sizes are estimates, since a minifier's names change with the order too. Keep the result only if the bundle shrinks.
import { writeFileSync } from "node:fs";
import { gzipSync } from "node:zlib";
import { buildSync } from "esbuild";

const { outputFiles, metafile } = buildSync({
  absWorkingDir: `${import.meta.dirname}/dist`,
  stdin: {
    contents: 'export * from "@levada/client"; export * from "@levada/react";',
    resolveDir: import.meta.dirname,
  },
  bundle: true,
  minify: true,
  format: "esm",
  metafile: true,
  write: false,
});
let at = 0;
let best = Object.entries(Object.values(metafile.outputs)[0].inputs)
  .map(([path, { bytesInOutput }]) => ({ path, bytes: outputFiles[0].contents.subarray(at, (at += bytesInOutput)) }))
  .filter(({ bytes }) => bytes.length > 0);

/** These come after all that the client's entry can name. */
const bindings = best.splice(best.findIndex(({ path }) => path === "binding.js"));

const sizeOf = (order) => gzipSync(Buffer.concat([...order, ...bindings].map(({ bytes }) => bytes))).length;
const draw = (n) => Math.floor(Math.random() * n);
const importsComeFirst = (paths) =>
  paths.every((path, i) => metafile.inputs[path].imports.every((other) => paths.indexOf(other.path) < i));

for (let least = sizeOf(best), end = Date.now() + 60_000; Date.now() < end;) {
  const order = [...best];
  const moved = order.splice(draw(order.length), 1 + draw(1 + draw(8)));
  order.splice(draw(order.length + 1), 0, ...moved);
  const size = importsComeFirst(order.map(({ path }) => path)) ? sizeOf(order) : Infinity;
  if (size <= least) [best, least] = [order, size];
}
writeFileSync(`${import.meta.dirname}/module-order.txt`, best.map(({ path }) => `${path.slice(0, -3)}\n`).join(""));
