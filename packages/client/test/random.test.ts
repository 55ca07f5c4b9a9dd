/** The Go engine's random cases, whose answers Postgres has confirmed. LEVADA_SEEDS makes the run longer. */
import { execFile } from "node:child_process";
import { createReadStream } from "node:fs";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import { expect, onTestFinished, test } from "vitest";
import { root } from "../../testing/dev.ts";
import type { QueryAst } from "../src/query/ast.ts";
import { listsIn } from "../src/view/view.ts";
import { Bench, parseExactly, withParams, type Labelled, type Values } from "./engine.ts";

const seeds = Number(process.env["LEVADA_SEEDS"] ?? 100);

interface Case {
  seed: number;
  schema: object;
  rows: Record<string, { table: string; cells: string }>;
  checks: {
    query: QueryAst;
    params: Values;
    claims: Values;
    answer: string;
    needed: string[];
    readable: string[];
    whole: string[];
    /** It is null if the answer has to come from the rows alone. */
    asserted: { path: string; key: string }[] | null;
  }[];
}

/** Every query is open from the start, so each answer is also reached by changes from all the replicas before it. */
function run({ seed, schema, rows: cells, checks }: Case): void {
  const rows = new Map<string, Labelled>(
    Object.entries(cells).map(([label, r]) => [label, { table: r.table, bytes: atob(r.cells) }]),
  );
  const bench = new Bench(schema, rows);
  const asts = checks.map((check) => withParams(check.query, check.params ?? {}));
  const views = checks.map((check, i) => bench.keep(asts[i]!, check.claims ?? {}));
  const divided = bench.replica.tables.some((table) => table.families);
  let held: string[] = [];
  checks.forEach((check, i) => {
    const [ast, view] = [asts[i]!, views[i]!];
    const context = `seed ${seed}: ${JSON.stringify(ast)}`;
    const statements = check.asserted?.map(({ path, key }) => bench.assertion(ast, path, atob(key)));
    const distinct = [...new Map(statements?.map((row) => [row.bytes, row])).values()];
    bench.change([], distinct);
    view.update(new Map(), !!statements);
    let before: unknown;
    for (const labels of [check.needed, check.readable]) {
      const only = (a: string[], b: string[]) =>
        a.filter((label) => !b.includes(label)).map((label) => rows.get(label)!);
      bench.change(only(held, labels), only(labels, held));
      held = labels;
      const fresh = bench.once(ast, check.claims ?? {}, !!statements);
      expect(bench.spell(ast, fresh.answer, check.whole), context).toBe(check.answer);
      expect(bench.spell(ast, view.answer, check.whole), `kept, ${context}`).toBe(check.answer);
      expect(listsIn(view.root.level), `lists left behind, ${context}`).toBe(listsIn(fresh.root.level));
      // A row gets a new value when a further piece of it arrives.
      if (!divided) expect(view.answer, `identity, ${context}`).toBe(before ?? view.answer);
      before = view.answer;
    }
    // The rows alone give the same answer, once they are all there.
    bench.change(distinct, []);
    view.update(new Map(), false);
    expect(bench.spell(ast, view.answer, check.whole), `without assertions, ${context}`).toBe(check.answer);
  });
}

const options = { timeout: 240_000 + seeds * 500 };

test.for(["Cases", "Aggregates", "Families", "Searches", "Assertions", "Rankings", "Expressions", "Measures"])(
  "Random%s, answered afresh and incrementally",
  options,
  async (kind, { annotate }) => {
    const folder = await mkdtemp(`${tmpdir()}/levada-cases-`);
    onTestFinished(() => rm(folder, { recursive: true }));
    const args = [
      "test",
      "./lab/oracle",
      "-vet=off",
      "-timeout=0",
      `-run=Random${kind}`,
      `-seeds=${seeds}`,
      `-dump=${folder}/cases`,
    ];
    await promisify(execFile)("go", args, { cwd: root });
    let [cases, checks] = [0, 0];
    for await (const line of createInterface(createReadStream(`${folder}/cases`))) {
      const next = parseExactly<Case>(line);
      run(next);
      cases++;
      checks += next.checks.length;
    }
    expect(cases).toBe(seeds);
    await annotate(`${cases} cases, ${checks} questions`);
  },
);
