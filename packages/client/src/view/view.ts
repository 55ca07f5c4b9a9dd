/**
 * Keeps one query's answer. A change costs the windows that it touches and the lists above them. Whatever did not
 * change keeps its identity, so that a UI can skip it.
 */
import { withFields, type QueryAst } from "../query/ast.ts";
import { appValue, type Sortable } from "../replica/decode.ts";
import type { Move, Moves } from "../replica/replica.ts";
import { noteShadow } from "../replica/shadowed.ts";
import { combine, knownCells, type Row } from "../replica/table.ts";
import type { Plan } from "./plan.ts";
import { sameItems, sentFor } from "./sent.ts";
import { Window } from "./window.ts";

// Past this many moves, one scan is cheaper than placing each row.
const BULK_MOVES = 1024;

/** A row that is shown, with its related lists and the value that was last made of them. */
interface Entry {
  readonly lists: readonly List[];
  readonly answers: unknown[];
  value: object | undefined;
  /** The last round of its list in which it was shown. */
  round: number;
}

/** A plan's answer for one value of its join, shared by all parents that have that value. */
export interface List {
  readonly level: Level;
  readonly id: Sortable;
  readonly window: Window;
  /** How many entries of each list above use this one. It goes with the last. */
  readonly parents: Map<List, number>;
  readonly entries: Map<Row, Entry>;
  round: number;
  values: readonly object[];
  /** The answer, if the plan is an aggregate. Its window is then empty. */
  total: unknown;
  /** If a list is stale, so are all those above it. */
  stale: boolean;
  /** Some list below it is stale, so its entries must be looked into. */
  staleBelow: boolean;
}

/** One plan of the query's tree, with all its lists. */
export interface Level {
  readonly plan: Plan;
  readonly lists: Map<Sortable, List>;
  readonly below: readonly Level[];
  /** While the view is being made: the lists of the one that it replaces, whose values it keeps where it can. */
  former?: Level["lists"] | undefined;
}

const empty: readonly object[] = Object.freeze([]);

function newLevel(plan: Plan): Level {
  return { plan, lists: new Map(), below: plan.related.map(([, child]) => newLevel(child)) };
}

export const levelsOf = (level: Level): Level[] => [level, ...level.below.flatMap(levelsOf)];

function setFormer(level: Level, former: Level | undefined): void {
  level.former = level.plan.ast.computed ? undefined : former?.lists; // whose time zone may have had other rules
  level.below.forEach((child, i) => setFormer(child, former?.below[i]));
}

function listFor(level: Level, parent: Row | undefined): List {
  const id = combine(knownCells(parent), level.plan.parentColumns);
  let list = level.lists.get(id);
  if (!list) {
    const window = new Window(level.plan, parent);
    level.lists.set(
      id,
      (list = {
        level,
        id,
        window,
        parents: new Map(),
        entries: new Map(),
        round: 0,
        values: level.former?.get(id)?.values ?? empty,
        total: level.plan.aggregate?.(parent),
        stale: true,
        staleBelow: true,
      }),
    );
  }
  return list;
}

export function markStale(list: List): void {
  if (list.stale) return;
  list.stale = true;
  for (const parent of list.parents.keys()) {
    parent.staleBelow = true;
    markStale(parent);
  }
}

function refill(list: List): void {
  list.window.fill();
  markStale(list);
}

function place({ plan, lists }: Level, affected: readonly Move[]): void {
  const shrunk = new Set<List>();
  // A row can come twice, as itself and for an `exists`; each time it is first taken out.
  for (const [before, after] of affected) {
    const from = before && lists.get(combine(knownCells(before), plan.columns));
    if (from?.window.remove(before!)) markStale(from);
    if (from) shrunk.add(from);
    const to = after && lists.get(combine(knownCells(after), plan.columns));
    if (to?.window.add(after!)) markStale(to);
  }
  for (const list of shrunk) if (list.window.short) refill(list);
}

/** Only apps that have aggregates load what brings their totals up to date. */
export const viewExtensions: {
  recount?: (level: Level, moves: Moves, affected: readonly Move[]) => void;
  isInDoubt?: (level: Level) => boolean;
} = {};

function route(level: Level, moves: Moves): void {
  if (level.lists.size === 0) return;
  const affected = level.plan.affected(moves);
  const turned = level.plan.assertion ? level.plan.assertion.takeTurned() : [];
  if (level.plan.aggregate) viewExtensions.recount!(level, moves, affected);
  else if (level.plan.isReorderedBy(moves) || !turned || affected.length + turned.length > BULK_MOVES)
    level.lists.forEach(refill);
  else if (affected.length + turned.length > 0) place(level, [...affected, ...turned]);
  for (const below of level.below) route(below, moves);
}

function release(list: List, entry: Entry): void {
  for (const child of entry.lists) {
    const uses = child.parents.get(list)! - 1;
    if (uses > 0) child.parents.set(list, uses);
    else child.parents.delete(list);
    if (child.parents.size > 0) continue;
    child.level.lists.delete(child.id);
    for (const inner of child.entries.values()) release(child, inner);
  }
}

function newEntry(list: List, row: Row): Entry {
  const lists = list.level.below.map((level) => listFor(level, row));
  for (const child of lists) child.parents.set(list, (child.parents.get(list) ?? 0) + 1);
  const { answers = [], value } = list.level.former?.get(list.id)?.entries.get(row) ?? {};
  const entry = { lists, answers, value, round: 0 };
  list.entries.set(row, entry);
  return entry;
}

type Gone = [List, Entry][];

function valueOf(list: List, row: Row, gone: Gone): object {
  const { table, related, select, computed } = list.level.plan;
  if (related.length + computed.size === 0 && !select) return table.valueOf(row);
  const entry = list.entries.get(row) ?? newEntry(list, row);
  entry.round = list.round;
  if (entry.value && !list.staleBelow) return entry.value;
  for (let i = 0; i < related.length; i++) {
    const answer = answerOf(entry.lists[i]!, gone);
    if (answer !== entry.answers[i]) entry.value = undefined;
    entry.answers[i] = answer;
  }
  if (entry.value) return entry.value;
  const value = withFields(select ? table.pick(row, select) : table.valueOf(row), [
    ...[...computed].flatMap(([name, { column }]) =>
      row.lacks(column) ? [] : [[name, appValue(table.types[column]!, row.bytesAt(column))] as const],
    ),
    ...related.map(([name], i) => [name, entry.answers[i]] as const),
  ]);
  for (const [name, { column }] of computed) if (row.lacks(column)) delete value[name];
  for (const [name] of related) noteShadow(table, row, value, name);
  return (entry.value = table.madeOf(row, value));
}

/** The rows that a junction's rows lead to, with their values: each once, in their own order and within their own limit. */
export function beyondJunction({ window, entries, level }: List): [Row, object][] {
  const { plan } = level.below[0]!;
  const found = new Map<Row, object>();
  for (const row of window.rows) {
    const target = entries.get(row)!.lists[0]!;
    target.values.forEach((value, i) => found.set(target.window.rows[i]!, value));
  }
  return [...found].sort(([a], [b]) => plan.compare(a, b)).slice(0, plan.limit);
}

/** Entries that are no longer shown go to `gone`, to be released last: a row's next version reuses their lists. */
function answerOf(list: List, gone: Gone): unknown {
  const { plan } = list.level;
  if (list.stale) {
    list.stale = false;
    list.round++;
    let values = list.window.rows.slice(0, plan.limit).map((row) => valueOf(list, row, gone));
    if (plan.junction) values = beyondJunction(list).map(([, value]) => value);
    list.staleBelow = false;
    if (!sameItems(values, list.values)) list.values = values;
    list.entries.forEach((entry, row) => {
      if (entry.round === list.round) return;
      list.entries.delete(row);
      gone.push([list, entry]);
    });
  }
  return plan.aggregate ? list.total : plan.one ? list.values[0] : list.values;
}

export class View {
  answer: unknown;
  readonly plan: Plan;
  readonly root: List;
  readonly #asserted: readonly Plan[];

  /** `former` is a view of the same query, on a replica that shares rows with this one's. */
  constructor(plan: Plan, former?: View) {
    const level = newLevel(plan);
    this.plan = plan;
    this.#asserted = levelsOf(level).flatMap(({ plan }) => (plan.assertion ? plan : []));
    this.#deny();
    for (const { assertion } of this.#asserted) assertion!.takeTurned();
    setFormer(level, former?.root.level);
    this.root = listFor(level, undefined);
    this.answer = answerOf(this.root, []);
    setFormer(level, undefined);
  }

  #deny(): void {
    const { mark, readsConfirmed } = this.plan.replica;
    for (const plan of this.#asserted) {
      const hasPending = mark > 0 && !readsConfirmed && plan.assertion!.given;
      plan.assertion!.deny(hasPending ? sentFor(this.plan)(plan).denied : undefined);
    }
  }

  /** The replica must already have all the moves. `complete` says whether the node has answered the query, if that has changed. */
  update(moves: Moves, complete?: boolean): void {
    for (const { assertion } of this.#asserted) assertion!.follow(moves, complete);
    this.#deny();
    route(this.root.level, moves);
    if (!this.root.stale) return;
    const gone: Gone = [];
    this.answer = answerOf(this.root, gone);
    for (const [list, entry] of gone) release(list, entry);
  }
}

/** How many lists a view keeps at a level and below it. */
export const listsIn = (level: Level): number =>
  level.below.reduce((sum, below) => sum + listsIn(below), level.lists.size);

/** The answer that has no rows. */
export const noAnswer = ({ one, aggregate, group }: QueryAst): unknown =>
  aggregate && !group ? (aggregate[1] ? null : 0) : one ? undefined : empty;
