// Writes the JavaScript in dist, with source maps; tsc writes only the types. It makes the savings that an app's minifier
// cannot know to be safe (journal/1160).
import { existsSync, mkdirSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { basename, dirname, relative } from "node:path";
import babel from "@babel/core";
import { transformSync } from "esbuild";

process.chdir(import.meta.dirname);
const { types } = babel;
const read = (path) => readFileSync(path, "utf8");

const files = readdirSync("src", { recursive: true }).filter((name) => name.endsWith(".ts"));
const sources = files.map((file) => read(`src/${file}`)).join();

// The commonest names get the commonest letters. No real property of two letters starts with one of these prefixes.
const letters = [..."etrnsoialcudhpfmgywbvxkSTEARCMPNIOLDBF"];
const shortNames = [...letters, ...letters.flatMap((letter) => [..."ersnlch"].map((prefix) => prefix + letter))];
const uses = (name) => sources.split(new RegExp(`\\.${name}\\b`)).length;
const privateNames = read("private-names.txt")
  .replace(/#.*/g, "")
  .match(/\w+/g)
  .sort((a, b) => uses(b) - uses(a));
const mangleCache = Object.fromEntries(privateNames.map((name, i) => [name, shortNames[i]]));
const mangleProps = new RegExp(`^(${privateNames.join("|")})$`);

function toArrow({ id, params, body, async }) {
  const arrow = types.arrowFunctionExpression(params, body, async);
  return types.variableDeclaration("const", [types.variableDeclarator(id, arrow)]);
}

/** Whether a statement declares a function that means the same as an arrow function, which is shorter. */
function canBeArrow(node) {
  let fits = types.isFunctionDeclaration(node) && !node.generator;
  if (fits)
    types.traverseFast(node, (part) => void (fits &&= !types.isThisExpression(part) && part.name !== "arguments"));
  return fits;
}

/** Whether a declaration is like `[a, b] = [x, y]`. */
const pairsUp = ({ id, init }) =>
  types.isArrayPattern(id) &&
  id.elements.length === init?.elements?.length &&
  [...id.elements, ...init.elements].every((part) => part && !/Rest|Spread/.test(part.type));

/** Takes the variables that start with no value out of these statements, and gives one declaration of them all. */
function takeUnset(statements) {
  const lets = statements.filter(({ kind }) => kind === "let");
  const unset = lets.flatMap(({ declarations }) => declarations.filter(({ init }) => !init));
  for (const one of lets) one.declarations = one.declarations.filter(({ init }) => init);
  return unset.length > 0 ? [types.variableDeclaration("let", unset)] : [];
}

/** Bundlers inline a constant only from a module that imports nothing, and a callback only into the very next statement. */
function canBeInlined({ path, scope, referencePaths: [use, ...others] }) {
  const { init } = path.node;
  if (types.isNumericLiteral(init)) return true;
  if (!use || others.length > 0) return false;
  return (
    types.isStringLiteral(init) ||
    (types.isRegExpLiteral(init) && !/[gy]/.test(init.flags)) ||
    (types.isArrowFunctionExpression(init) && use.scope === scope && use.key !== "callee")
  );
}

/** Values of the language, and functions that need no `this`. Under a name of their own, a minifier can shorten them. */
const builtins = [
  ...["entries", "fromEntries", "keys", "values", "hasOwn", "assign"].map((name) => `Object.${name}`),
  ...["Array.isArray", "Array.from", "JSON.stringify", "JSON.parse", "Math.min", "Math.max", "String.fromCharCode"],
  ...["globalThis", "undefined", "BigInt", "Number", "String", "Boolean", "Uint8Array", "Math.ceil", "Number.isFinite"],
];
const aliasOf = (builtin) => `$${builtin.replace(".", "_")}`;

const visitor = {
  "MemberExpression|UnaryExpression|Identifier"(path, { file }) {
    const isVoid = path.isUnaryExpression({ operator: "void" }) && types.isLiteral(path.node.argument);
    const isNamed = (name) => path.matchesPattern(name) || path.isReferencedIdentifier({ name });
    const builtin = isVoid ? "undefined" : builtins.find(isNamed);
    if (!builtin) return;
    path.replaceWith(types.identifier(aliasOf(builtin)));
    (file.metadata.aliases ??= new Set()).add(aliasOf(builtin));
  },

  "ImportDeclaration|ExportDeclaration"({ node }) {
    if (node.source) node.source = types.stringLiteral(node.source.value.replace(/\.ts$/, ".js"));
  },

  VariableDeclaration: {
    exit({ node }) {
      const apart = ({ id, init }) => id.elements.map((part, i) => types.variableDeclarator(part, init.elements[i]));
      node.declarations = node.declarations.flatMap((one) => (pairsUp(one) ? apart(one) : one));
    },
  },

  "Program|BlockStatement": {
    exit({ node }, { file, opts }) {
      const [imports, functions, rest] = [[], [], []]; // functions come first, since declarations are hoisted
      for (const statement of node.body) {
        if (canBeArrow(statement)) functions.push(toArrow(statement));
        else if (canBeArrow(statement.declaration))
          functions.push(types.exportNamedDeclaration(toArrow(statement.declaration)));
        else (types.isImportDeclaration(statement) ? imports : rest).push(statement);
      }
      const aliases = types.isProgram(node) && file.metadata.aliases;
      if (aliases) imports.push(babel.template.ast(`import { ${[...aliases]} } from "${opts.builtinsPath}";`));
      node.body = [
        ...imports,
        ...takeUnset(rest),
        ...functions,
        ...rest.filter((one) => one.declarations?.length !== 0),
      ];
    },
  },
};

/** This is a pass of its own, which finds the arrow functions that the first has made. */
const shortener = {
  NewExpression(path) {
    if (/^((Type|Range)?Error|RegExp)$/.test(path.node.callee.name)) path.node.type = "CallExpression";
  },

  VariableDeclarator(path) {
    const [{ id }, isExported] = [path.node, path.parentPath.parentPath.isExportDeclaration()];
    const binding = path.scope.getBinding(id.name);
    if (!binding?.constant || isExported || !canBeInlined(binding)) return;
    for (const use of binding.referencePaths) use.replaceWith(path.node.init);
    path.remove();
  },
};

// A bundle has the modules in the order in which they are first named. Gzip finds repeats only within 32 KB, so the entry
// names them in an order that keeps similar ones together. order.mjs searches for it.
const inOrder = read("module-order.txt")
  .split("\n")
  .flatMap((name) => (files.includes(`${name}.ts`) ? `export {} from "./${name}.ts";` : []));

const rewrite = (code, plugin, sourceMaps) =>
  babel.transformSync(code, { configFile: false, babelrc: false, sourceMaps, plugins: [plugin] });

/** Tests may be reading dist while another build runs. */
function writeIfChanged(path, text) {
  if (existsSync(path) && read(path) === text) return;
  mkdirSync(dirname(path), { recursive: true });
  writeFileSync(path, text);
}

writeIfChanged("dist/builtins.js", builtins.map((name) => `export const ${aliasOf(name)} = ${name};\n`).join(""));
for (const file of files) {
  const [source, built] = [`src/${file}`, `dist/${file.replace(/ts$/, "js")}`];
  const plain = transformSync((file === "index.ts" ? inOrder.join("") : "") + read(source), {
    loader: "ts",
    target: "es2022",
    tsconfigRaw: { compilerOptions: { useDefineForClassFields: false, verbatimModuleSyntax: true } },
    minifySyntax: true,
    mangleProps,
    mangleCache,
    sourcefile: relative(dirname(built), source),
    sourcemap: "inline",
  });
  const builtinsPath = `./${relative(dirname(built), "dist/builtins.js")}`;
  const first = rewrite(plain.code, [{ visitor }, { builtinsPath }], "inline");
  const { code, map } = rewrite(first.code, { visitor: shortener }, true);
  writeIfChanged(built, `${code}\n//# sourceMappingURL=${basename(built)}.map\n`);
  writeIfChanged(`${built}.map`, JSON.stringify(map));
}
