/** The answers of a server's snapshot that the page shows in place of the replica's. A write is made on those. */
import type { QueryAst } from "../query/ast.ts";

export interface PageAnswer {
  readonly ast: QueryAst;
  readonly data: unknown;
  readonly basis: string | undefined;
  /** The mounted components that show it. It is unset until the first is mounted. */
  holders?: Set<object>;
}

export type Page = ReturnType<typeof newPage>;

/** `answered` says whether a node has answered the tab. A component that is not mounted by then may never be. */
export function newPage(answered: () => boolean) {
  const answers = new Map<object, PageAnswer>();
  const isShown = ({ holders }: PageAnswer) => (holders ? holders.size > 0 : !answered());
  const shown = () => [...answers.values()].filter(isShown);
  return {
    /** Returns the page's entry for one of the snapshot's answers. */
    show(answer: object, entry: PageAnswer): PageAnswer {
      if (answers.has(answer)) return answers.get(answer)!;
      for (const [other, old] of answers) if (!isShown(old)) answers.delete(other);
      answers.set(answer, entry);
      return entry;
    },
    basis: () => (answers.size > 0 ? shown().findLast(({ basis }) => basis)?.basis : undefined),
    rowsOf: (table: string) => shown().flatMap(({ ast, data }) => rowsIn(ast, data, table)),
  };
}

function rowsIn({ from, related = {}, aggregate }: QueryAst, data: unknown, table: string): object[] {
  const rows = aggregate ? [] : ([data ?? []].flat() as Record<string, unknown>[]);
  const below = Object.entries(related).flatMap(([name, ast]) => rows.flatMap((row) => rowsIn(ast, row[name], table)));
  return from === table ? [...rows, ...below] : below;
}
