// @ts-check
/** Keeps the status page current. Whatever users wrote is put into the page as text, never as markup. */
import { draw } from "./chart.js";

/**
 * @typedef {{count: number, p50Millis: number, p99Millis: number}} Latency
 * @typedef {{millis: number, residentBytes: number, memory: Record<string, number>, commits: Latency,
 *   plans: Latency}} Sample
 * @typedef {{name: string, places: number, running: number, waiting: number}} Lane
 * @typedef {{url: string, alive: boolean, ready: boolean, disk: {shareBytes: number, heldBytes: number,
 *   usedBytes: number, capBytes: number, fetchedBytes: number, borrowedBytes: number}}} Member
 * @typedef {{url: string, store: string, started: string, budgetBytes: number, residentLimitBytes: number,
 *   peakResidentBytes: number, diskBytes: number, spillCapBytes: number, connections: number, lanes: Lane[],
 *   members: Member[], samples: Sample[]}} Status
 * @typedef {{version: number, liveFiles: number, removalRecords: number, runs: number, lastCheckpoint: number,
 *   sequencer: string}} Table
 * @typedef {{uncountedFiles: number, bytes: number, smallFiles: number, backlogFiles: number}} Upkeep
 * @typedef {{id: string, state: string, where?: string, readVersion: number, files: number, tasks: number,
 *   missingTasks: number[]}} Merge
 */

const SHOWN_TABLES = 100;
const RATE_SAMPLES = 5;

let ownUrl = "";

/**
 * @param {string} path
 * @returns {Promise<any>}
 */
async function get(path) {
  const token = sessionStorage.getItem("token");
  const reply = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(5_000),
  });
  const body = await reply.json();
  byId("sign-in").hidden = reply.status !== 401;
  if (!reply.ok) {
    throw new Error(reply.status === 401 && !token ? "Not signed in" : body.detail);
  }
  return body;
}

async function showProcess() {
  /** @type {Status} */
  const status = await get("/status");
  const { samples } = status;
  byId("identity").textContent = `${status.url} serves ${status.store}`;
  byId("figures").replaceChildren(
    figure("Commits a second", rate(samples, "commits")),
    figure("Small plans a second", rate(samples, "plans")),
    figure("Resident memory", bytes(samples.at(-1)?.residentBytes ?? 0), `peak ${bytes(status.peakResidentBytes)}`),
    figure("Local disk", bytes(status.diskBytes), `cap ${bytes(status.spillCapBytes)}`),
    figure("Connections", count(status.connections)),
    figure("Up for", period((samples.at(-1)?.millis ?? 0) - Date.parse(status.started))),
  );
  byId("lanes").replaceChildren(
    ...status.lanes.map((lane) => figure(lane.name, `${lane.running} of ${lane.places}`, `${lane.waiting} waiting`)),
  );
  byId("members").replaceChildren(...status.members.map(memberRow));
  const times = samples.map((sample) => sample.millis);
  drawMemory(times, status);
  drawLatency("commits", times, samples);
  drawLatency("plans", times, samples);
  byId("status").hidden = false;
}

/** @param {Member} member */
function memberRow({ url, alive, ready, disk }) {
  const sizes = [disk.shareBytes, Math.max(0, disk.heldBytes - disk.shareBytes), disk.fetchedBytes, disk.borrowedBytes];
  const bar = Object.assign(node("progress", ""), { max: disk.capBytes, value: disk.usedBytes });
  return node(
    "tr",
    "",
    node("td", "", url),
    node("td", "", ready ? "Ready" : alive ? "Not ready" : "No answer"),
    ...sizes.map((size) => node("td", "number", bytes(size))),
    node("td", "", bar, `${bytes(disk.usedBytes)} of ${bytes(disk.capBytes)}`),
  );
}

/**
 * @param {number[]} times
 * @param {Status} status
 */
function drawMemory(times, { samples, budgetBytes, residentLimitBytes, peakResidentBytes }) {
  const uses = Object.keys(samples[0]?.memory ?? {});
  const series = uses.map((name) => ({ name, values: samples.map((sample) => sample.memory[name]) }));
  const wholeProcess = residentLimitBytes > 0 && peakResidentBytes > 0;
  if (wholeProcess) {
    const rest = samples.map(({ residentBytes, memory }) => uses.reduce((n, use) => n - memory[use], residentBytes));
    series.push({ name: "JVM and spare heap", values: rest.map((value) => Math.max(0, value)) });
  }
  draw(byId("memory"), { times, series, format: bytes, budget: wholeProcess ? residentLimitBytes : budgetBytes });
}

/**
 * @param {"commits" | "plans"} kind
 * @param {number[]} times
 * @param {Sample[]} samples
 */
function drawLatency(kind, times, samples) {
  const seconds = samples.map((sample) => sample[kind]);
  const series = [
    { name: "median", values: seconds.map((second) => (second.count ? second.p50Millis : null)) },
    { name: "99th percentile", values: seconds.map((second) => (second.count ? second.p99Millis : null)) },
  ];
  draw(byId(kind), { times, series, format: duration });
}

async function showTables() {
  ownUrl ||= (await get("/status")).url;
  /** @type {{tables: string[]}} */
  const { tables: names } = await get("/v1/tables");
  const shown = await Promise.all(names.slice(0, SHOWN_TABLES).map(rowsOf));
  const tables = shown.map(({ table }) => table);
  if (names.length > SHOWN_TABLES) {
    tables.push(note(`and ${count(names.length - SHOWN_TABLES)} more`));
  }
  const merges = shown.flatMap((rows) => rows.merges);
  byId("tables").replaceChildren(...(tables.length ? tables : [note("None yet. `ledgerline create` makes one.")]));
  byId("merges").replaceChildren(...(merges.length ? merges : [note("None.")]));
}

/**
 * @param {string} name
 * @returns {Promise<{table: HTMLElement, merges: HTMLElement[]}>}
 */
async function rowsOf(name) {
  const path = `/v1/tables/${encodeURIComponent(name)}`;
  try {
    /** @type {[Table, {merges: Merge[]}, Upkeep]} */
    const [table, { merges }, upkeep] = await Promise.all([get(path), get(`${path}/merges`), get(`${path}/upkeep`)]);
    const figures = [table.version, table.liveFiles, table.removalRecords, table.runs, table.lastCheckpoint];
    const sizes = [bytes(upkeep.bytes), count(upkeep.smallFiles), count(upkeep.backlogFiles)];
    const cells = [
      ...figures.map(numberCell),
      ...sizes.map((size) => node("td", "number", upkeep.uncountedFiles ? "counting" : size)),
    ];
    const sequencer = table.sequencer === ownUrl ? "this coordinator" : table.sequencer || "none yet";
    return {
      table: node("tr", "", node("td", "", name), ...cells, node("td", "", sequencer)),
      merges: merges.filter((merge) => merge.state === "open").map((merge) => mergeRow(name, merge)),
    };
  } catch (failure) {
    const reason = Object.assign(node("td", "trouble", explain(failure)), { colSpan: 9 });
    return { table: node("tr", "", node("td", "", name), reason), merges: [] };
  }
}

/**
 * @param {string} table
 * @param {Merge} merge
 * @returns {HTMLElement}
 */
function mergeRow(table, merge) {
  const done = merge.tasks - merge.missingTasks.length;
  const bar = Object.assign(node("progress", ""), { max: merge.tasks, value: done });
  return node(
    "tr",
    "",
    node("td", "", table),
    node("td", "code", merge.id),
    Object.assign(node("td", "code", merge.where ?? "all files"), { title: merge.where ?? "" }),
    numberCell(merge.readVersion),
    numberCell(merge.files),
    node("td", "", bar, `${count(done)} of ${count(merge.tasks)}`),
  );
}

/** @type {(tag: string, className: string, ...children: (Node | string)[]) => HTMLElement} */
const node = (tag, className, ...children) => {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
};

/** @type {(id: string) => HTMLElement} */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {(name: string, value: string, detail?: string) => HTMLElement} */
const figure = (name, value, detail = "") =>
  node("div", "", node("dt", "", name), node("dd", "", value, node("small", "", detail)));

/** @type {(text: string) => HTMLElement} */
const note = (text) => node("tr", "", Object.assign(node("td", "quiet", text), { colSpan: 10 }));

/** @type {(value: number) => HTMLElement} */
const numberCell = (value) => node("td", "number", count(value));

/** @type {(value: number, decimals?: number) => string} */
const count = (value, decimals = 0) => value.toLocaleString("en", { maximumFractionDigits: decimals });

/** @type {(value: number) => string} */
const bytes = (value) =>
  value >= 2 ** 30 ? `${count(value / 2 ** 30, 1)} GiB` : `${count(value / 2 ** 20, value < 2 ** 23 ? 1 : 0)} MiB`;

/** @type {(millis: number) => string} */
const duration = (millis) =>
  millis < 1000 ? `${count(millis, millis < 10 ? 1 : 0)} ms` : `${count(millis / 1000, 1)} s`;

/** @type {(millis: number) => string} */
const period = (millis) => {
  const minutes = Math.max(0, Math.floor(millis / 60_000));
  const hours = Math.floor(minutes / 60);
  return hours >= 48 ? `${Math.floor(hours / 24)} days` : hours ? `${hours} h ${minutes % 60} min` : `${minutes} min`;
};

/** @type {(samples: Sample[], kind: "commits" | "plans") => string} */
const rate = (samples, kind) => {
  const [before, ...recent] = samples.slice(-RATE_SAMPLES - 1);
  const last = recent.at(-1);
  const total = recent.reduce((sum, sample) => sum + sample[kind].count, 0);
  return last ? count((total * 1000) / (last.millis - before.millis), total < 10 * RATE_SAMPLES ? 1 : 0) : "–";
};

/** @type {(failure: unknown) => string} */
const explain = (failure) => (failure instanceof Error && failure.name === "Error" ? failure.message : "No answer");

/**
 * @param {number} millis
 * @param {() => Promise<void>} refresh
 */
async function every(millis, refresh) {
  if (!document.hidden) {
    await refresh();
  }
  setTimeout(() => every(millis, refresh), millis);
}

/** @param {string | null} trouble */
function showState(trouble) {
  byId("state").textContent = trouble ?? "Live";
  byId("state").classList.toggle("trouble", trouble !== null);
  byId("status").classList.toggle("stale", trouble !== null);
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", /** @type {HTMLInputElement} */ (byId("token")).value.trim());
});

every(1_000, () => showProcess().then(() => showState(null), (failure) => showState(explain(failure))));
every(2_000, () => showTables().catch((failure) => byId("tables").replaceChildren(note(explain(failure)))));
