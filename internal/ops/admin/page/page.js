// Polls this node for its recent past, and for the cluster's status, while the page is in view.

import { clock, el, plot } from "./plot.js";

const KEPT_SECONDS = 15 * 60;
const POLL_MS = 2000;

const $ = (id) => document.getElementById(id);
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const count = (n = 0) =>
  n < 10 ? String(+n.toFixed(1)) : n < 1e4 ? Math.round(n).toLocaleString("en") : compact.format(n);
const percent = (share = 0) => `${Math.round(100 * share)}%`;

function time(seconds = 0) {
  if (seconds < 1) return `${count(seconds * 1000)} ms`;
  if (seconds < 120) return `${count(seconds)} s`;
  return seconds < 7200 ? `${count(seconds / 60)} min` : `${count(seconds / 3600)} h`;
}

function bytes(n = 0) {
  const power = Math.min(4, Math.max(1, Math.floor(Math.log2(n) / 10)));
  return `${count(n / 1024 ** power)} ${" KMGT"[power]}iB`;
}

const plots = [
  {
    title: "Lag",
    note: "from commit to views",
    format: time,
    least: 0.02,
    series: [
      ["lag_mean", "mean", "water"],
      ["lag_worst", "worst", "earth"],
    ],
  },
  { title: "Clients", note: "on this node", format: count, least: 10, series: [["clients", "connected", "water"]] },
  { title: "Engine", note: "full at 100%", format: percent, least: 1, series: [["busy", "busy", "water"]] },
  {
    title: "The slot's WAL",
    note: "while watched",
    format: bytes,
    least: 2 ** 20,
    base: 2,
    series: [
      ["slot_kept", "kept", "water"],
      ["slot_unconfirmed", "unconfirmed", "earth"],
    ],
  },
  {
    title: "Traffic",
    note: "each second",
    format: count,
    least: 10,
    series: [
      ["patches", "patches", "water"],
      ["hydrations", "hydrations", "earth"],
    ],
  },
  {
    title: "Writes",
    note: "each second",
    format: count,
    least: 2,
    series: [
      ["saved", "saved", "water"],
      ["rejected", "rejected", "earth"],
    ],
  },
  { title: "Refusals", note: "each second", format: count, least: 2, series: [["refusals", "queries", "earth"]] },
  {
    title: "Resyncs",
    note: "each second",
    format: count,
    least: 2,
    series: [
      ["resets", "sent everything", "alarm"],
      ["resumes", "resumed", "water"],
    ],
  },
].map((spec) => plot($("plots"), spec));

function table(id, headings, rows) {
  const tr = (tag, cells) => el("tr", "", ...cells.map((cell) => el(tag, "", cell)));
  $(id).replaceChildren(tr("th", headings), ...rows.map((cells) => tr("td", cells)));
}

function list(id, items) {
  $(id).replaceChildren(...(items.length > 0 ? items.toReversed() : [el("li", "empty", "None.")]));
}

const pill = (text, good) => el("span", good ? "pill" : "pill bad", text);

/** A refusal begins with the place in the query, which can be deep, and ends with the reason. */
const abridge = (text) => (text.length > 240 ? `${text.slice(0, 60)} … ${text.slice(-160)}` : text);

function showShapes(shapes) {
  const most = Math.max(1, ...shapes.map((s) => s.hydration_work + s.repair_work));
  const part = (color, value) => {
    const bar = el("i", color);
    bar.style.width = `${(100 * value) / most}%`;
    return bar;
  };
  table(
    "shapes",
    [
      "query",
      "",
      el("span", "water", "to hydrate"),
      el("span", "earth", "to repair"),
      "hydrations",
      "views",
      "memory",
      "refused",
    ],
    shapes.map((s) => [
      el("div", "", ...(s.declared ?? []).map((name) => el("b", "", name)), el("code", "", s.name)),
      el("div", "bar", part("water", s.hydration_work), part("earth", s.repair_work)),
      ...[s.hydration_work, s.repair_work, s.hydrations, s.views].map(count),
      bytes(s.size),
      el("span", s.refused > 0 ? "bad" : "empty", count(s.refused)),
    ]),
  );
}

const CAUSES = {
  connection: "its connection",
  node_full: "the node was full",
  own_work: "its own queries",
  shared_work: "work for many users",
};

function showUsers(users) {
  const rows = users
    .filter((u) => u.now ?? u.last)
    .map((u) => {
      const wait = u.now && u.now.took_ns >= 1e9 ? u.now : (u.last ?? u.now);
      return [
        el("code", "", abridge(u.user)),
        wait === u.now ? pill("now") : `${time(wait.ago_ns / 1e9)} ago`,
        time(wait.took_ns / 1e9),
        wait.for + (wait.refused ? ", and was refused" : ""),
        CAUSES[wait.cause],
        count(u.queries),
        bytes(u.bytes),
      ];
    });
  tableIfAny("users", ["user", "when", "waited", "for", "cause", "queries", "size"], rows);
}

function showIndexes(indexes) {
  tableIfAny(
    "indexes",
    ["index", "state", "size", "built in"],
    indexes.map((x) => [
      el("code", "", x.name),
      pill(x.state, x.state === "ready"),
      bytes(x.bytes),
      time(x.build_ns / 1e9),
    ]),
  );
}

let postgresDown = false;

function showPhase(phase) {
  $("phase").textContent = phase === "serving" && postgresDown ? "Postgres does not answer" : phase;
  $("phase").classList.toggle("bad", $("phase").textContent !== "serving");
}

/** For a section that is hidden while it has no rows. */
function tableIfAny(id, headings, rows) {
  $(id).parentElement.hidden = rows.length === 0;
  table(id, headings, rows);
}

function showFailedWrites(writes) {
  tableIfAny(
    "failed",
    ["user", "write", "code", "times", "last", "node"],
    writes.map((w) => [
      el("code", "", w.user),
      w.what,
      pill(w.code),
      w.omitted ? `${count(w.count)}, and ${count(w.omitted)} of other kinds` : count(w.count),
      new Date(w.time).toLocaleString(),
      w.node,
    ]),
  );
}

function showKept(queries) {
  tableIfAny(
    "kept",
    ["query", "until", "opened", "last"],
    queries.map((q) => [q.label, q.until, count(q.opened), q.last ? new Date(q.last * 1000).toLocaleString() : "–"]),
  );
}

let points = [];

function showRecent(recent) {
  document.title = `${recent.node.name} · Levada`;
  $("name").textContent = recent.node.name;
  showPhase(recent.node.phase);
  points = points.concat(recent.points ?? []);
  points = points.filter((p) => p.time > points.at(-1).time - KEPT_SECONDS);
  for (const draw of plots) draw(points);
  showUsers(recent.users ?? []);
  showShapes(recent.shapes ?? []);
  showIndexes(recent.node.indexes ?? []);
  list(
    "refusals",
    (recent.refusals ?? []).map((r) => el("li", "", pill(r.code), abridge(r.message))),
  );
  const line = (m) => el("li", m.warning ? "bad" : "", el("time", "", clock(Date.parse(m.time) / 1000)), m.text);
  list("messages", (recent.messages ?? []).map(line));
}

function showStatus({ nodes, slot, stream, problems, ...status }) {
  const down = status.down ?? [];
  const trouble = [...down.map((name) => `${name} is down`), ...(problems ?? [])];
  $("problems").replaceChildren(...trouble.map((text) => el("li", "", text)));
  postgresDown = status.postgres_down;
  showFailedWrites(status.failed_writes ?? []);
  showKept(status.kept ?? []);
  $("sources").textContent = [
    slot?.holder && `the slot is read from ${slot.holder}`,
    stream &&
      `the log has the last ${time(stream.span_ns / 1e9)}, in ${bytes(stream.bytes)} of ${bytes(stream.max_bytes)}`,
  ]
    .filter(Boolean)
    .join(" · ");
  table(
    "nodes",
    ["node", "state", "up", "worst lag", "clients", "queries", "views", "busy", "copy", "config"],
    nodes
      .map(({ latest: p, ...n }) => [
        n.name,
        pill(n.phase, n.phase === "serving"),
        time(n.uptime_ns / 1e9),
        n.epoch ? time(p?.lag_worst) : "–",
        count(p?.clients),
        count(p?.queries),
        count(p?.views),
        percent(p?.busy),
        bytes(p?.copy_bytes),
        el("code", "", n.settings),
      ])
      .concat(down.map((name) => [el("span", "bad", name), pill("down"), ...Array(8).fill("–")])),
  );
}

async function poll(url, show) {
  if (!document.hidden) {
    // The page's own address may have the token in it, and fetch refuses an address that has credentials.
    const answer = await fetch(new URL(url(), location.origin + location.pathname), {
      signal: AbortSignal.timeout(10_000),
    })
      .then((r) => r.json())
      .catch(() => null);
    document.body.classList.toggle("stale", answer === null);
    if (answer === null) showPhase("no answer");
    else show(answer);
  }
  setTimeout(poll, POLL_MS, url, show);
}

void poll(() => `recent?after=${points.at(-1)?.time ?? 0}`, showRecent);
void poll(() => "status", showStatus);
