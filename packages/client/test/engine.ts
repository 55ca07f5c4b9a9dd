/** Runs queries in the protocol's JSON on a bare replica, and spells answers as the corpus does. */
import { uneval } from "devalue";
import { own, reference, type Operand, type QueryAst } from "../src/query/ast.ts";
import { sqlQuery } from "../src/query/names.ts";
import { cell, item, splitCells, type Bytes } from "../src/replica/bytes.ts";
import { Replica } from "../src/replica/replica.ts";
import type { Json } from "../src/query/schema.ts";
import { enableAggregates } from "../src/view/aggregate.ts";
import { enableComputed } from "../src/view/computed.ts";
import { Plan } from "../src/view/plan.ts";
import { nameOf } from "../src/view/statement.ts";
import { View } from "../src/view/view.ts";
import { spellAggregate } from "../../testing/aggregates.ts";
import { spellColumns } from "../../testing/columns.ts";

enableAggregates();
enableComputed();

export type Values = Record<string, Json>;

export interface Labelled {
  readonly table: string;
  readonly bytes: Bytes;
}

/** The builder puts values straight into a query, so the engine has no params of its own. */
export function withParams(query: QueryAst, params: Values): QueryAst {
  const fill = (operand: Operand): Operand => {
    if (Array.isArray(operand)) return operand.map(fill);
    const name = reference(operand, "param");
    if (name !== undefined && own(params, name) === undefined) throw new Error(`the param ${name} is missing`);
    return name === undefined ? operand : params[name]!;
  };
  return sqlQuery({}, query, fill);
}

/** Quotes the numbers that a double would round, as the client does when it sends them. */
export function parseExactly<T>(line: string): T {
  return JSON.parse(
    line.replace(/"(?:\\.|[^"\\])*"|-?\d[\d.eE+-]*/g, (t) => (t[0] === '"' || t.length < 16 ? t : `"${t}"`)),
  );
}

export class Bench {
  readonly replica: Replica;
  readonly #views: View[] = [];
  /** Each whole row, with its value as `#cells` writes it. */
  readonly #wholes = new Map<string, { table: string; cells: (string | undefined)[] }>();
  readonly #texts = new WeakMap<object, (string | undefined)[]>();

  constructor(layout: object, rows: ReadonlyMap<string, Labelled>) {
    this.replica = new Replica(JSON.stringify(layout));
    this.replica.takeMoves();
    for (const [label, row] of rows) {
      const table = this.replica.table(row.table);
      if (table.families && splitCells(row.bytes).length === table.types.length) continue; // it is a piece
      this.#wholes.set(label, { table: row.table, cells: this.#cells(row.table, table.valueOf(this.#joined(row))) });
    }
  }

  #joined({ table: name, bytes }: Labelled) {
    const table = this.replica.table(name);
    return table.parse(table.families ? bytes + cell(String.fromCharCode(table.families)) : bytes);
  }

  /** What a node sends of a whole row. */
  pieces(row: Labelled): Labelled[] {
    return this.replica
      .table(row.table)
      .pieces(this.#joined(row))
      .map((bytes) => ({ table: row.table, bytes }));
  }

  #columns(table: string): string[] {
    return this.replica.table(table).layout.columns.flatMap(({ name }) => name || []);
  }

  /** Writes each column of a value, with `undefined` for those that it lacks. */
  #cells(table: string, value: object): (string | undefined)[] {
    if (!this.#texts.has(value)) {
      const spell = (name: string) => (Object.hasOwn(value, name) ? uneval(own(value as Values, name)) : undefined);
      this.#texts.set(value, this.#columns(table).map(spell));
    }
    return this.#texts.get(value)!;
  }

  /** The row by which a node says that the list at a path has the row with a key. */
  assertion(query: QueryAst, path: string, key: Bytes): Labelled {
    const cells = [nameOf(this.replica, query, path), key, null, null, null];
    return { table: this.replica.table(0).layout.name, bytes: cells.map(cell).join("") };
  }

  once(query: QueryAst, claims: Values, complete = false): View {
    return new View(new Plan(this.replica, query, claims, undefined, [query, "", complete]));
  }

  /** The view is kept up to date by `change`. */
  keep(query: QueryAst, claims: Values): View {
    this.#views.push(this.once(query, claims));
    return this.#views.at(-1)!;
  }

  change(deletes: readonly Labelled[], puts: readonly Labelled[]): void {
    const layout = ({ table }: Labelled) => this.replica.table(table).layout;
    const key = (row: Labelled) => [
      ...layout(row).key.map((column) => cell(splitCells(row.bytes)[column]!)),
      this.replica.table(row.table).families ? row.bytes.slice(-2) : "",
    ];
    this.replica.apply({
      deletes: deletes.map((row) => item(layout(row).id, key(row).join(""))).join(""),
      puts: puts.map((row) => item(layout(row).id, row.bytes)).join(""),
    });
    const moves = this.replica.takeMoves();
    for (const view of this.#views) view.update(moves);
  }

  /** A row gets the first of the labels whose row it equals in the columns that it has. */
  spell(query: QueryAst, answer: unknown, labels = [...this.#wholes.keys()]): string {
    if (query.aggregate) return spellAggregate(query, answer);
    const names = Object.keys(query.related ?? {}).sort();
    const labelOf = (row: Values) =>
      labels.find((label) => {
        const { table, cells } = this.#wholes.get(label)!;
        return table === query.from && this.#cells(table, row).every((c, i) => c === undefined || c === cells[i]);
      });
    const spellRow = (row: Values) =>
      labelOf(row) +
      spellColumns(this.#columns(query.from), row) +
      names.map((name) => `(${name}: ${this.spell(query.related![name]!, row[name], labels)})`).join("");
    return (answer as Values[]).map(spellRow).join(" ");
  }
}

/** A small generator that one seed replays: it draws whole numbers below `n`. */
export function seeded(seed: number): (n: number) => number {
  return (n) => {
    seed = (Math.imul(seed, 1664525) + 1013904223) >>> 0;
    return Math.floor((seed / 2 ** 32) * n);
  };
}
