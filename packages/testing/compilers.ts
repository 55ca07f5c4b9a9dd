/** Each framework's own compiler, as options for esbuild. All build for development, so that their warnings show. */
import { readFile } from "node:fs/promises";
import { createRequire } from "node:module";
import type { BuildOptions, Loader, Plugin } from "esbuild";
import { compile } from "svelte/compiler";
import { compileScript, parse } from "vue/compiler-sfc";
import { root } from "./dev.ts";

export interface Framework {
  readonly name: string;
  /** In docs/. */
  readonly page: string;
  /** The folder from which the framework is found. */
  readonly home: string;
  options(server: boolean): BuildOptions;
  /** For tsc, if that can check the page's files. */
  readonly types?: object;
}

function compiler(filter: RegExp, loader: Loader, transform: (text: string, filename: string) => string): Plugin[] {
  const load = async ({ path }: { path: string }) => ({
    loader,
    contents: transform(await readFile(path, "utf8"), path),
  });
  return [{ name: "compiler", setup: (build) => build.onLoad({ filter }, load) }];
}

const solidHome = `${root}packages/solid/`;

function solid(version: 1 | 2, server: boolean): BuildOptions {
  const require = createRequire(version === 1 ? root : solidHome);
  const options = { generate: server ? "ssr" : "dom", hydratable: true };
  const jsx =
    version === 1
      ? { presets: [[require("babel-preset-solid"), options]] }
      : { plugins: [[require("@solidjs/babel-plugin"), options]] };
  const parserOpts = { plugins: ["jsx", "typescript"] };
  return {
    // An alias is resolved from the working folder, so this gives the binding the version under test.
    alias: { "solid-js": "solid-js", ...(version === 1 && { "@solidjs/web": "solid-js/web" }) },
    plugins: compiler(
      /\.tsx$/,
      "ts",
      (text, filename) => require("@babel/core").transformSync(text, { ...jsx, parserOpts, filename }).code,
    ),
  };
}

export const frameworks: readonly Framework[] = [
  { name: "React", page: "react.md", home: root, options: () => ({ jsx: "automatic" }), types: {} },
  {
    name: "Vue",
    page: "vue.md",
    home: root,
    options: (ssr) => ({
      define: {
        __VUE_OPTIONS_API__: "false",
        __VUE_PROD_DEVTOOLS__: "false",
        __VUE_PROD_HYDRATION_MISMATCH_DETAILS__: "true",
      },
      plugins: compiler(
        /\.vue$/,
        "ts",
        (text, id) =>
          compileScript(parse(text).descriptor, { id, inlineTemplate: true, templateOptions: { ssr, ssrCssVars: [] } })
            .content,
      ),
    }),
  },
  {
    name: "Svelte",
    page: "svelte.md",
    home: root,
    options: (server) => ({
      plugins: compiler(
        /\.svelte$/,
        "js",
        (text, filename) => compile(text, { filename, dev: true, generate: server ? "server" : "client" }).js.code,
      ),
    }),
  },
  { name: "Solid 1", page: "solid.md", home: root, options: (server) => solid(1, server) },
  {
    name: "Solid 2",
    page: "solid.md",
    home: solidHome,
    options: (server) => solid(2, server),
    types: { jsx: "preserve", jsxImportSource: "@solidjs/web" },
  },
];
