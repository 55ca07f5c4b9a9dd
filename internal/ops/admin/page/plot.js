// A small plot of a few series over time, as SVG.

const HEIGHT = 96;
const LEAST_SPAN = 120; // seconds
const GAP = 10; // seconds without a point, over which no line is drawn

/** Makes an element. Strings among the children become text, so nothing from a client is ever markup. */
export function el(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** Rounds up to a top whose half is a round number too. */
function roundUp(value, base) {
  const unit = base ** Math.floor(Math.log(value) / Math.log(base));
  return unit * [1, 2, 4, 6, 8, 10].find((step) => unit * step >= value);
}

function stretches(points, key) {
  const all = [];
  let before = -Infinity;
  for (const point of points.filter((p) => key in p)) {
    if (point.time - before > GAP) all.push([]);
    all.at(-1).push(point);
    before = point.time;
  }
  return all;
}

export const clock = (seconds) => new Date(seconds * 1000).toLocaleTimeString([], { hour12: false });

/** Adds a plot to parent, and returns the function that draws it. Pointing at it shows the values of that moment. */
export function plot(parent, { title, note, series, format, least, base = 10 }) {
  const legend = el("p", "");
  const canvas = svg("svg", { role: "img", "aria-label": title });
  parent.append(el("section", "plot", el("h2", "", title, el("small", "", note)), legend, canvas));
  let points = [];
  let pointer = null;

  function draw(latest = points) {
    points = latest;
    if (points.length === 0) return;
    const width = canvas.clientWidth;
    const end = points.at(-1).time;
    const start = Math.min(points[0].time, end - LEAST_SPAN);
    const top = roundUp(Math.max(least, ...series.flatMap(([key]) => points.map((p) => p[key] ?? 0))), base);
    const x = (p) => (((p.time - start) / (end - start)) * width).toFixed(1);
    const y = (value) => (HEIGHT * (1 - value / top)).toFixed(1);
    const shown = pointer === null ? points.at(-1) : (points.find((p) => x(p) >= pointer) ?? points.at(-1));

    const parts = [0, top / 2, top].map((value) => svg("line", { x2: width, y1: y(value), y2: y(value) }));
    for (const [key, , color] of series.toReversed()) {
      for (const run of stretches(points, key)) {
        const d = "M" + [run[0], ...run].map((p) => `${x(p)},${y(p[key])}`).join("L");
        parts.push(svg("path", { class: `area ${color}`, d: `${d}V${HEIGHT}H${x(run[0])}` }));
        parts.push(svg("path", { class: `line ${color}`, d }));
      }
    }
    if (pointer !== null) parts.push(svg("line", { class: "cursor", x1: x(shown), x2: x(shown), y2: HEIGHT }));
    canvas.replaceChildren(
      ...parts,
      svg("text", { y: 11 }, format(top)),
      svg("text", { y: HEIGHT + 14 }, clock(start)),
      svg("text", { x: width, y: HEIGHT + 14, "text-anchor": "end" }, clock(shown.time)),
    );
    legend.replaceChildren(
      ...series.map(([key, label, color]) =>
        el("span", "", el("b", color, key in shown ? format(shown[key]) : "–"), label),
      ),
    );
  }

  canvas.addEventListener("pointermove", (event) => {
    pointer = event.clientX - canvas.getBoundingClientRect().left;
    draw();
  });
  canvas.addEventListener("pointerleave", () => {
    pointer = null;
    draw();
  });
  new ResizeObserver(() => draw()).observe(parent);
  return draw;
}
