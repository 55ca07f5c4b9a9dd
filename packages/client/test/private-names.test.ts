/** The built package renames these properties, so one that crossed its boundary would break only there. */
import { readdirSync, readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { root } from "../../testing/dev.ts";

const read = (path: string) => readFileSync(`${root}/packages/client/${path}`, "utf8");
const filesIn = (folder: string, suffix: string) =>
  readdirSync(`${root}/packages/client/${folder}`).flatMap((name) =>
    name.endsWith(suffix) ? `${folder}/${name}` : [],
  );
const renamed = new Set(read("private-names.txt").replace(/#.*/g, "").match(/\w+/g));

function expectKept(texts: string[], pattern: RegExp) {
  const names = texts.flatMap((text) => Array.from(text.matchAll(pattern), ([, name]) => name!));
  expect(names.length).toBeGreaterThan(20);
  expect(names.filter((name) => renamed.has(name))).toEqual([]);
}

const member = /^\s+(?:readonly |get )?(\w+)\??[:(<]/gm;

test("no member of a public type is renamed", () => {
  const entries = Object.values<string>(JSON.parse(read("package.json")).exports).map((path) => path.slice(7, -3));
  const passedOn = Array.from(read("src/index.ts").matchAll(/from "\.\/(.*)\.ts"/g), ([, path]) => path);
  const withServer = ["write/hints", "replica/stored"];
  expectKept(
    [...entries, ...passedOn, ...withServer].map((path) => read(`dist/${path}.d.ts`)),
    member,
  );
});

test("no field that is stored, or sent to a node or another tab, is renamed", () => {
  const declaration = (path: string, name: string) =>
    new RegExp(`^export \\w+ ${name} .*?^\\};?$`, "ms").exec(read(`dist/${path}.d.ts`))![0];
  const types = [
    declaration("storage/storage", "GroupState"),
    declaration("sync/lost", "LostRows"),
    declaration("write/guess", "WriteBody"),
    declaration("tabs/tabs", "TabMessage"),
    read("dist/replica/layout.d.ts"),
    read("dist/write/op.d.ts"),
  ];
  expectKept(types, member);
  expectKept(filesIn("test/stored", ".jsonl").map(read), /"(\w+)\\*":/g);
  expectKept(filesIn("../../protocol", ".go").map(read), /json:"(\w+)/g);
});

test("a built module has its imports first, since TypeScript leaves each in its place when it makes CommonJS", () => {
  const modules = ["dist", "dist/replica", "dist/sync"].flatMap((folder) => filesIn(folder, ".js"));
  expect(modules.length).toBeGreaterThan(20);
  expect(modules.filter((path) => /^(export )?(const|class) .*^import /ms.test(read(path)))).toEqual([]);
});
