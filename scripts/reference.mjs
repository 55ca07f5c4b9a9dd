// Writes the documents that are made from other files: docs/api/ from the packages' source, and llms.txt from docs/README.md.
//
//   node scripts/reference.mjs    after npm run build; make docs does both
import { execFileSync } from "node:child_process";
import { existsSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { fileURLToPath, pathToFileURL } from "node:url";

process.chdir(fileURLToPath(new URL("..", import.meta.url)));
const read = (path) => readFileSync(path, "utf8");
const tool = resolve(".tools/typedoc");
const made = "<!-- Made from the source by make docs. Edit the comments there, not this file. -->\n";

/** The types of the query's JSON are not for apps. */
const plumbing = /\/src\/ast\.ts$/;

/** TypeDoc needs the compiler's JavaScript API, which TypeScript 7 lacks, so it is installed apart, with TypeScript 6. */
async function loadTypeDoc() {
  if (!existsSync(`${tool}/node_modules/typedoc`)) {
    const packages = ["typedoc@0.28.20", "typedoc-plugin-markdown@4.14.1", "typescript@6.0.3"];
    execFileSync("npm", ["install", "--prefix", tool, "--no-audit", "--no-fund", "--ignore-scripts", ...packages], {
      stdio: "inherit",
    });
  }
  return import(pathToFileURL(`${tool}/node_modules/typedoc/dist/index.js`));
}

/** Returns each module that an app can import, as [specifier, source file]. */
function publicModules() {
  const folders = readdirSync("packages").filter((folder) => existsSync(`packages/${folder}/package.json`));
  return folders.flatMap((folder) => {
    const { name, exports } = JSON.parse(read(`packages/${folder}/package.json`));
    const modules = Object.entries(typeof exports === "string" ? { ".": exports } : exports);
    const isPublicModule = ([path]) => path !== "./internal" && !path.endsWith(".svelte");
    return modules.filter(isPublicModule).map(([path, built]) => [
      name + path.slice(1),
      resolve("packages", folder, built.replace("dist", "src").replace(/\.js$/, ".ts")),
    ]);
  });
}

/** Our comments have no @param or @returns, so the sections for those would only repeat the signature above them. */
function withoutRepetition(page) {
  const repeats = /^#+ (Type Parameters|Parameters|Returns|Inherited from|Implementation of|Overrides|Implements)$/;
  const kept = [];
  let skipping = Infinity; // the depth of the heading whose section is being left out
  for (const section of page.split(/^(?=#+ )/m)) {
    const [heading, hashes] = /^(#*).*/.exec(section);
    if (hashes.length > skipping) continue;
    skipping = repeats.test(heading) ? hashes.length : Infinity;
    if (skipping === Infinity) kept.push(section.replace(/^#+ Call Signature\n+/, ""));
  }
  return (
    kept
      .join("")
      .replaceAll("Readonly<Record<string, TableSchema>>", "Schema")
      .replaceAll("{\n}", "{}")
      .replace(/<a id="[^"]*"><\/a> |^\*\*\*\n\n/gm, "")
      .replace(/ +$/gm, "")
      .trimEnd() + "\n"
  );
}

async function writeReference() {
  const { Application, Converter } = await loadTypeDoc();
  const modules = publicModules();
  const tsconfig = join(tool, "tsconfig.json");
  const files = modules.map(([, source]) => source);
  writeFileSync(tsconfig, JSON.stringify({ extends: resolve("packages/tsconfig.base.json"), files }));
  const app = await Application.bootstrapWithPlugins({
    name: "API reference",
    entryPoints: files,
    tsconfig,
    plugin: [`${tool}/node_modules/typedoc-plugin-markdown/dist/index.js`],
    out: "docs/api",
    logLevel: "Warn",
    readme: "none",
    router: "module",
    flattenOutputFiles: true,
    disableSources: true,
    excludeExternals: true,
    validation: { notExported: false },
    groupOrder: ["Functions", "Classes", "Interfaces", "*"],
    sort: ["source-order"],
    hidePageHeader: true,
    hideBreadcrumbs: true,
    useCodeBlocks: true,
    expandObjects: true,
    expandParameters: true,
    parametersFormat: "table",
    interfacePropertiesFormat: "table",
    classPropertiesFormat: "table",
    typeAliasPropertiesFormat: "table",
    typeDeclarationFormat: "table",
    tableColumnSettings: { hideModifiers: true, hideInherited: true, hideOverrides: true },
  });
  app.converter.on(Converter.EVENT_RESOLVE_BEGIN, ({ project }) => {
    for (const item of project.children.flatMap((module) => module.children)) {
      if (plumbing.test(project.getSymbolIdFromReflection(item)?.fileName ?? "")) project.removeReflection(item);
    }
  });
  const project = await app.convert();
  if (!project) process.exit(1);
  for (const module of project.children) {
    const source = resolve("packages", module.name.replace(/\/src$/, "/src/index") + ".ts");
    module.name = modules.find(([, file]) => file === source)[0];
  }
  for (const group of project.groups) group.children.sort((a, b) => a.name.localeCompare(b.name));
  await app.generateOutputs(project);
  for (const page of readdirSync("docs/api").map((file) => `docs/api/${file}`)) {
    writeFileSync(page, made + withoutRepetition(read(page)));
  }
}

/** In the form of llmstxt.org. Each row of the index's tables gives its pages, with the task that they serve. */
function writeLlmsText() {
  const lines = read("docs/README.md")
    .split(/^(?=## )/m)
    .slice(1)
    .join("")
    .split("\n")
    .flatMap((line) => {
      if (line.startsWith("## ")) return ["", line, ""];
      const task = line.split("|")[1]?.trim();
      const paths = new Set(Array.from(line.matchAll(/\]\(([^)#]+\.md)/g), ([, path]) => join("docs", path)));
      return Array.from(paths, (path) => `- [${/^# (.*)/m.exec(read(path))[1]}](${path}): ${task}`);
    });
  const [preface] = read("llms.txt").split(/^## /m);
  writeFileSync("llms.txt", [preface.trimEnd(), ...lines, ""].join("\n"));
}

await writeReference();
writeLlmsText();
