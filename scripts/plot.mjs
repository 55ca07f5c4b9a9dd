// Draws a lab report's seconds as an SVG for the documents: the waits above, and the nodes' busy cores below.
//
//   node scripts/plot.mjs journal/runs/target-steady.json "200,000 clients, ten minutes" > steady.svg
import { readFileSync } from "node:fs";

const [path, title] = process.argv.slice(2);
const report = JSON.parse(readFileSync(path, "utf8"));
const seconds = report.timeline.filter(({ second }) => second >= 0 && second < report.seconds);

// The hot row changes every five seconds, so a point for each second would only draw a comb.
const STEP = 5;
const worst = (values) => Math.max(...values);
const mean = (values) => values.reduce((a, b) => a + b) / values.length;
function series(field, summarize) {
  const points = [];
  for (let from = 0; from < seconds.length; from += STEP) {
    const value = summarize(seconds.slice(from, from + STEP).map((moment) => moment[field]));
    if (value > 0) points.push([seconds[from].second + STEP / 2, value]);
  }
  return points;
}

const lines = [
  ["commit to client: p50 of a second", "#009e73", series("commit_p50", worst)],
  ["p99 of a second", "#0072b2", series("commit_p99", worst)],
];
const hot = series("hot_max", worst);
const cores = series("busy_cores", mean);
const valuesOf = (points) => points.map(([, value]) => value);
const decades = Math.max(2.2, Math.log10(worst(valuesOf([...lines[1][2], ...hot]))) - 0.9);
const mostCores = Math.ceil(worst(valuesOf(cores)));

const [LEFT, RIGHT] = [52, 746];
const x = (second) => Math.round(LEFT + ((RIGHT - LEFT) * Math.min(second, report.seconds)) / report.seconds);
const yOfWait = (ms) => Math.round(210 - (160 * Math.max(Math.log10(ms) - 1, 0)) / decades);
const yOfCores = (n) => Math.round(290 - (56 * n) / mostCores);

const text = (x, y, words, more = "") => `<text x="${x}" y="${y}"${more}>${words}</text>`;
const rule = (y, label, color = "#ddd") =>
  `<path d="M${LEFT} ${y}H${RIGHT}" stroke="${color}"/>${text(LEFT - 5, y + 4, label, ' text-anchor="end"')}`;
const curve = (points, y, color) =>
  `<polyline fill="none" stroke="${color}" stroke-width="1.4" points="${points.map(([s, v]) => `${x(s)},${y(v)}`).join(" ")}"/>`;

const parts = [
  '<rect width="760" height="326" fill="#fff"/>',
  text(LEFT, 18, title, ' font-size="13" font-weight="bold"'),
];
const legend = [...lines, ["hot row, last client", "#d55e00"]];
if (report.failure) legend.push(["failure window", "#e0cda6"]);
for (const { from_s, undone_s, recovered_s } of report.failure?.windows ?? []) {
  const width = x(Math.max(undone_s, recovered_s)) - x(from_s);
  parts.push(`<rect x="${x(from_s)}" y="46" width="${width}" height="244" fill="#e0cda6" opacity="0.5"/>`);
}
for (let ms = 10; ms <= 10 ** (decades + 1); ms *= 10) {
  parts.push(rule(yOfWait(ms), ms < 1000 ? `${ms} ms` : `${ms / 1000} s`, ms === 1000 ? "#888" : undefined));
}
parts.push(rule(yOfCores(0), 0), rule(yOfCores(mostCores), mostCores), text(56, 230, "busy cores of all nodes"));
for (let second = 0; second <= report.seconds; second += report.seconds > 150 ? 60 : 10) {
  parts.push(text(x(second), 304, second, ' text-anchor="middle"'));
}
parts.push(
  text(
    380,
    320,
    "seconds; each point of a line is the worst of five, or for cores their mean",
    ' text-anchor="middle"',
  ),
  ...lines.map(([, color, points]) => curve(points, yOfWait, color)),
  curve(cores, yOfCores, "#555"),
  `<path stroke="#d55e00" stroke-width="4" stroke-linecap="round" d="${hot.map(([s, v]) => `M${x(s)} ${yOfWait(v)}h0`).join("")}"/>`,
);
let at = LEFT;
for (const [label, color] of legend) {
  parts.push(`<rect x="${at}" y="30" width="9" height="9" fill="${color}"/>${text(at + 13, 38, label)}`);
  at += Math.round(34 + 5.4 * label.length);
}
const attributes = 'viewBox="0 0 760 326" font-family="sans-serif" font-size="11" fill="#333"';
console.log(`<svg xmlns="http://www.w3.org/2000/svg" ${attributes}>\n${parts.join("\n")}\n</svg>`);
