// Draws the cluster's state once a second. Names are the users' own, so they are only ever set as text.

const POINTS = 180;
const PLOT = { width: 380, height: 130, left: 46, top: 14, bottom: 6, letter: 7 };
const SVG_TAGS = new Set(["svg", "path", "text"]);

function element(tag, attributes, ...children) {
  const made = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

const fill = (id, children) => document.getElementById(id).replaceChildren(...children);

const count = (number) => Math.round(number).toLocaleString("en");
const short = (number) => Number(number.toPrecision(3)).toLocaleString("en");
const seconds = (time) => (time >= 1 ? `${short(time)} s` : `${short(time * 1000)} ms`);
const behind = (lag) => `${bytes(lag.bytes)}, ${lag.seconds.toFixed(1)} s`;

function bytes(size) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(size, 1)) / 3));
  return `${short(size / 1000 ** power)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

const positionOf = (node) => node.consumed ?? node.flushed ?? node.written ?? node.commit;

function showVerdict(kind, text) {
  const verdict = document.getElementById("verdict");
  [verdict.className, verdict.textContent] = [kind, text];
}

function showProblems({ cluster, leader }) {
  const worst = cluster.problems[0]?.severity ?? "good";
  const title = { good: "All is well", warning: "Serving, with warnings", outage: "Outage" }[worst];
  showVerdict(worst, leader ? `${title}. ${leader} leads term ${cluster.term}.` : `${title}.`);
  fill("problems", cluster.problems.map(({ severity, what, remedy }) =>
    element("li", { class: severity }, what, element("small", {}, remedy))));
}

// A role is as far as its best node, and the pages as far as their slowest shard.
function progressOf(nodes, role) {
  const best = new Map();
  for (const node of nodes.filter((node) => node.role === role && node.lag)) {
    if (!(best.get(node.shard)?.lag.bytes <= node.lag.bytes)) best.set(node.shard, node);
  }
  const [slowest] = [...best.values()].sort((left, right) => right.lag.bytes - left.lag.bytes);
  return slowest ? [positionOf(slowest), slowest.lag] : [];
}

function showFlow({ cluster, leader, nodes }) {
  const note = (lag) => (lag ? `${behind(lag)} behind` : "unknown");
  const stage = (title, position, detail) =>
    element("li", {}, element("h3", {}, title), element("b", {}, position ?? "–"), element("small", {}, detail));
  const lagging = (title, position, lag) => stage(title, position, note(lag));
  const safekeepers = nodes.filter((node) => node.role === "safekeeper");
  const voters = safekeepers.filter((node) => node.state === "up").length;
  fill("flow", [
    stage("Written", nodes.find((node) => node.name === leader)?.written, leader ?? "no primary leads"),
    stage("On a majority", cluster.commit_lsn, `${voters} of ${safekeepers.length} safekeepers`),
    lagging("In pages", ...progressOf(nodes, "pageserver")),
    lagging("Seen by analysts", ...progressOf(nodes, "query")),
    lagging("In the object store", cluster.archived_lsn, cluster.archived_lag),
    lagging("In a cut, as Iceberg", cluster.columnar_lsn, cluster.columnar_lag),
  ]);
}

// The least of 1, 2, 5, 10, 20… that is no less.
function roundedUp(number) {
  const unit = 10 ** Math.floor(Math.log10(number));
  return unit * [1, 2, 5, 10].find((factor) => unit * factor >= number);
}

function plot(title, format, least, points, lines) {
  const values = Object.values(lines).flatMap((field) => points.map((point) => point[field] ?? 0));
  const top = roundedUp(Math.max(least, ...values));
  const x = (index) => PLOT.width - ((points.length - 1 - index) * (PLOT.width - PLOT.left)) / POINTS;
  const y = (value) => PLOT.height - PLOT.bottom - (value / top) * (PLOT.height - PLOT.top - PLOT.bottom);

  const grid = [0, top / 2, top].flatMap((value) => [
    element("path", { class: "grid", d: `M${PLOT.left} ${y(value)}H${PLOT.width}` }),
    element("text", { x: PLOT.left - 5, y: y(value) + 3, "text-anchor": "end" }, format(value)),
  ]);
  // From the newest back. One with no room for its label has only its line.
  let labelledFrom = Infinity;
  const elections = [...points.keys()].reverse().flatMap((index) => {
    if (!(points[index].term > points[index - 1]?.term)) return [];
    const line = element("path", { class: "election", d: `M${x(index)} ${y(0)}V${y(top)}` });
    const label = `term ${points[index].term}`;
    const start = Math.max(PLOT.left, x(index) - label.length * PLOT.letter);
    const end = start + label.length * PLOT.letter;
    if (end > labelledFrom) return [line];
    labelledFrom = start;
    return [line, element("text", { x: end, y: y(top) - 4, "text-anchor": "end" }, label)];
  });
  const curves = Object.values(lines).map((field, number) => {
    const step = (point, index) => point[field] === null ? ""
      : `${(points[index - 1]?.[field] ?? null) === null ? "M" : "L"}${x(index)} ${y(point[field])}h0`;
    return element("path", { class: `line-${number}`, d: points.map(step).join("") });
  });
  const legend = Object.entries(lines).map(([name, field], number) => {
    const newest = points.at(-1)?.[field] ?? null;
    return element("span", { class: `line-${number}` }, `${name} ${newest === null ? "–" : format(newest)}`);
  });
  const frame = { viewBox: `0 0 ${PLOT.width} ${PLOT.height}`, role: "img", "aria-label": title };
  return element("figure", {},
    element("figcaption", {}, element("h3", {}, title), ...legend),
    element("svg", frame, ...grid, ...elections, ...curves));
}

function showPlots({ points }) {
  fill("plots", [
    plot("Each second", count, 10, points, { commits: "commits_per_second", queries: "queries_per_second" }),
    plot("Commit: the wait for a majority", seconds, 0.001, points,
      { p50: "commit_seconds_p50", p99: "commit_seconds_p99" }),
    plot("Freshness: the wait for latest", seconds, 0.01, points,
      { p50: "wait_seconds_p50", p99: "wait_seconds_p99", lag: "tail_lag_seconds" }),
    plot("Analysts' queries: their time", seconds, 0.01, points,
      { p50: "statement_seconds_p50", p99: "statement_seconds_p99" }),
  ]);
}

function showTable(id, headings, rows) {
  const row = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell ?? "")));
  fill(id, [row("th", headings), ...rows.map((cells) => row("td", cells))]);
}

function showTables({ nodes, tables }) {
  showTable("nodes", ["Node", "State", "Position", "Behind", "Free disk"], nodes.map((node) => [
    node.name,
    element("span", { class: node.state }, node.state.replace("_", " ")),
    positionOf(node),
    node.lag && behind(node.lag),
    node.disk && bytes(node.disk.free_bytes),
  ]));
  showTable("tables", ["Table", "Rows", "Size", "Files", "Deleted", "Tail"], (tables ?? []).map((table) => [
    table.name, count(table.rows), bytes(table.bytes), count(table.files), count(table.deleted_rows), count(table.tail_rows),
  ]));
}

function showStatements({ statements }) {
  const time = (milliseconds) => seconds(milliseconds / 1000);
  const headings = ["Query", "Role", "Database", "Calls", "Total", "Mean", "Longest", "CPU", "Failed", "By row store"];
  showTable("statements", headings, statements.map((it) => [
    element("code", { title: it.query }, it.query), it.who.user_name, it.who.database_name, count(it.calls),
    time(it.time), time(it.time / it.calls), time(it.time_max), time(it.cpu), count(it.errors), count(it.fallbacks),
  ]));
}

async function refresh() {
  const headers = { Authorization: `Bearer ${location.hash.slice(1)}` };
  const response = await fetch("/dashboard/state", { headers, signal: AbortSignal.timeout(3000) }).catch(() => null);
  const state = response?.ok ? await response.json().catch(() => null) : null;
  document.body.classList.toggle("stale", !state);
  if (state) {
    for (const show of [showProblems, showFlow, showPlots, showTables, showStatements]) show(state);
  } else if (response?.status === 401) {
    showVerdict("outage", 'Open the whole address that "tidemark status" prints, with the part after the #.');
  } else {
    showVerdict("outage", "The gateway that serves this page does not answer.");
  }
}

for (;;) {
  await refresh();
  await new Promise((resume) => setTimeout(resume, 1000));
}
