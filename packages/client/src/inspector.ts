/**
 * A panel for development that shows a client's queries, rows and pending writes. It needs no framework, and lives in a
 * shadow root, so it neither takes nor gives styles. Rows are users' text, so everything is set as text and never as HTML.
 */
import type { Client, FailedWrite, InspectedQuery, Inspection, KeptWrite, Problem, Status } from "./api.ts";
import { nameOf } from "./write/guess.ts";
import { remedyFor } from "./report.ts";

type Inspected = Pick<Client, "user" | "status" | "inspect" | "onFailedWrite" | "keptWrites" | "setOffline">;

const REFRESH_MS = 250;
const ROWS_SHOWN = 50;
const FAILURES_KEPT = 50;

const style = `
  :host { all: initial; position: fixed; right: 12px; bottom: 12px; z-index: 2147483647; }
  #panel { font: 12px/1.5 ui-monospace, monospace; color: #e6e6ea; background: #1c1d22; border: 1px solid #44464f;
    border-radius: 8px; padding: 6px 12px; max-height: 70vh; overflow: auto; color-scheme: dark; }
  #panel[open] { width: min(760px, 100vw - 50px); }
  summary { cursor: pointer; overflow-wrap: anywhere; }
  h2 { font: inherit; font-weight: bold; margin: 10px 0 2px; color: #9fa3b3; }
  pre { font: inherit; margin: 2px 0 6px 14px; white-space: pre-wrap; overflow-wrap: anywhere; color: #b9bcc8; }
  button { font: inherit; margin-top: 8px; }
  .refused > summary, .failed > summary { color: #ff8d8d; }
  .partial > summary, .pending > summary { color: #f0c674; }`;

/** One line of a section, which can be unfolded. */
interface Item {
  readonly key: string;
  readonly kind: string;
  readonly summary: string;
  details(): string;
}

const json = (value: unknown) => JSON.stringify(value, (_, v) => (typeof v === "bigint" ? String(v) : v));
const count = (n: number, noun: string) => `${n} ${noun}${n === 1 ? "" : "s"}`;
const explain = (problem: Problem) =>
  [`${problem.code}: ${problem.message}`, remedyFor(problem)].filter(Boolean).join("\n");
const shellWord = (text: string) => `'${text.replaceAll("'", "'\\''")}'`;

function listRows(rows: readonly unknown[], total: number): string {
  const more = total > ROWS_SHOWN ? [`and ${total - ROWS_SHOWN} more`] : [];
  return [...rows.slice(0, ROWS_SHOWN).map(json), ...more].join("\n") || "no rows";
}

function queryItem(query: InspectedQuery, user: string): Item {
  const { table, text, params, status, reason, data, subscribers, waitedMs, computeMs, changes } = query;
  const rows = [data ?? []].flat();
  const values = Object.entries(JSON.parse(params)).map(([name, value]) => shellWord(`${name}=${json(value)}`));
  const cost = [
    query.preload ? "preload" : count(rows.length, "row"),
    ...(waitedMs === undefined ? [] : [`answered in ${waitedMs.toFixed(0)} ms`]),
    `${computeMs.toFixed(1)} ms of work here`,
    count(changes, "change"),
    ...(subscribers === 0 ? ["closing"] : []),
  ];
  return {
    key: query.preload + text + params,
    kind: status,
    summary: `${table} ${params === "{}" ? "" : `${params} `}${status}${reason ? ` (${reason.code})` : ""}: ${cost.join(", ")}`,
    details: () =>
      [
        ...(reason ? [explain(reason)] : []),
        `For its plan and its cost on the node:\nlevada explain --user ${shellWord(user)} ${[shellWord(text), ...values].join(" ")}`,
        ...(query.preload ? [] : [listRows(rows, rows.length)]),
      ].join("\n\n"),
  };
}

function writeItem(write: Inspection["writes"][number] | FailedWrite, index: number): Item {
  const name = nameOf(write);
  const body = json(write.mutator ? write.args : write.ops);
  if ("code" in write) {
    return {
      key: `${index}`,
      kind: "failed",
      summary: `${name}: ${write.status} (${write.code})`,
      details: () => `${explain(write)}\n\n${body}`,
    };
  }
  return { key: `${index} ${name}`, kind: "pending", summary: name, details: () => body };
}

function keptItem(write: KeptWrite): Item {
  const item = writeItem(write, 0);
  return { ...item, key: write.id, summary: item.summary + (write.maybeSaved ? ", may be saved" : "") };
}

function sections({ queries, tables, writes }: Inspection, failed: readonly FailedWrite[], client: Inspected) {
  return {
    Queries: queries.map((query) => queryItem(query, client.user)),
    "Rows on this device": tables
      .filter(({ rows }) => rows > 0)
      .map(({ name, rows, read }) => ({
        key: name,
        kind: "",
        summary: `${name}: ${count(rows, "row")}`,
        details: () => listRows(read(ROWS_SHOWN), rows),
      })),
    "Pending writes": writes.map(writeItem),
    "Kept writes": client.keptWrites.map(keptItem),
    "Failed writes": failed.map(writeItem),
  };
}

function headline(
  { connection, error, pendingWrites }: Status,
  { queries }: Inspection,
  failed: number,
  held: number,
): string {
  const refused = queries.filter(({ status }) => status === "refused").length;
  const counts = [`${pendingWrites} pending`, `${held} held`, `${refused} refused`, `${failed} failed`];
  const state = connection + (error ? ` (${error.code})` : "");
  return [`Levada: ${state}`, ...counts.filter((text) => text[0] !== "0")].join(", ");
}

const add = <Tag extends keyof HTMLElementTagNameMap>(parent: ParentNode, tag: Tag) =>
  parent.appendChild(document.createElement(tag));

/** Leaves equal text alone, so that a selection in it survives. */
function setText(element: Element, text: string): void {
  if (element.textContent !== text) element.textContent = text;
}

/** Updates a list in place, so that its items stay unfolded and a click is not lost to a refresh. */
function drawItems(list: HTMLElement, items: readonly Item[]): void {
  const old = new Map(Array.from(list.children as Iterable<HTMLDetailsElement>, (line) => [line.dataset["key"], line]));
  for (const item of items) {
    const line = old.get(item.key) ?? add(list, "details");
    if (!old.delete(item.key)) line.append(document.createElement("summary"), document.createElement("pre"));
    line.dataset["key"] = item.key;
    line.className = item.kind;
    setText(line.firstElementChild!, item.summary);
    if (line.open) setText(line.lastElementChild!, item.details());
  }
  for (const line of old.values()) line.remove();
}

/** Puts the panel in a corner of the page, and returns the function that removes it. Without a page it does nothing. */
export function mountInspector(client: Inspected): () => void {
  if (!globalThis.document) return () => {};
  const host = document.body.appendChild(document.createElement("levada-inspector"));
  const shadow = host.attachShadow({ mode: "open" });
  add(shadow, "style").textContent = style;
  const panel = Object.assign(add(shadow, "details"), { id: "panel" });
  const [title, toggle, facts] = [add(panel, "summary"), add(panel, "button"), add(panel, "pre")];
  const lists = new Map<string, HTMLElement>();
  const failed: FailedWrite[] = [];

  function draw(): void {
    const [status, inspection] = [client.status.current, client.inspect()];
    setText(title, headline(status, inspection, failed.length, client.keptWrites.filter(({ held }) => held).length));
    if (!panel.open) return;
    setText(toggle, status.connection === "offline" ? "Go online" : "Go offline");
    const problems = [status.error, status.storageError, status.outdated].filter((problem) => problem !== undefined);
    const place = `user ${client.user}, storage: ${status.storage}, version ${inspection.position.version}, ${inspection.leader ? "this" : "another"} tab has the socket`;
    setText(facts, [place, ...problems.map(explain)].join("\n"));
    for (const [name, items] of Object.entries(sections(inspection, failed, client))) {
      if (!lists.has(name)) {
        add(panel, "h2").textContent = name;
        lists.set(name, Object.assign(add(panel, "section"), { ariaLabel: name }));
      }
      drawItems(lists.get(name)!, items);
    }
  }

  toggle.onclick = () => client.setOffline(client.status.current.connection !== "offline");
  panel.addEventListener("toggle", draw, { capture: true });
  const stop = client.onFailedWrite((write) => void (failed.push(write) > FAILURES_KEPT && failed.shift()));
  const timer = setInterval(draw, REFRESH_MS);
  draw();
  return () => {
    clearInterval(timer);
    stop();
    host.remove();
  };
}
