// @ts-check
/** Keeps the status page current. */
import { draw } from "./chart.js";
import { byId, bytes, count, duration, every, explain, figure, get, node, note, numberCell, period } from "./page.js";
import { describeShown, listTables, listTablesIfDue, setOwnUrl, setRates } from "./tables.js";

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
 * @typedef {{id: string, address: string, statements: number}} Worker
 * @typedef {{coordinators: number, commitsPerSecond: number, plansPerSecond: number, workers: Worker[]}} Activity
 */

/** A token that is limited to some tables gets their rates, and nothing of the cluster. */
async function show() {
  const activity = await get("/status/activity");
  const isLimited = !("coordinators" in activity);
  setRates(activity.tables);
  if (!isLimited) {
    showCluster(await get("/status"), activity);
  }
  byId("status").classList.toggle("limited", isLimited);
  byId("status").hidden = false;
}

/**
 * @param {Status} status
 * @param {Activity} activity
 */
function showCluster(status, activity) {
  const { samples } = status;
  const scope = `at ${activity.coordinators} of ${Math.max(activity.coordinators, status.members.length)} coordinators`;
  setOwnUrl(status.url);
  byId("identity").textContent = `${status.url} serves ${status.store}`;
  byId("figures").replaceChildren(
    figure("Commits a second", rate(activity.commitsPerSecond), scope),
    figure("Small plans a second", rate(activity.plansPerSecond), scope),
    figure("Workers", count(activity.workers.length)),
    figure("Resident memory", bytes(samples.at(-1)?.residentBytes ?? 0), `peak ${bytes(status.peakResidentBytes)}`),
    figure("Local disk", bytes(status.diskBytes), `cap ${bytes(status.spillCapBytes)}`),
    figure("Connections", count(status.connections)),
    figure("Up for", period((samples.at(-1)?.millis ?? 0) - Date.parse(status.started))),
  );
  byId("lanes").replaceChildren(
    ...status.lanes.map((lane) => figure(lane.name, `${lane.running} of ${lane.places}`, `${lane.waiting} waiting`)),
  );
  byId("members").replaceChildren(...status.members.map(memberRow));
  const workers = activity.workers.map(workerRow);
  byId("workers").replaceChildren(...(workers.length ? workers : [note("None. `ledgerline worker` starts one.")]));
  const times = samples.map((sample) => sample.millis);
  drawMemory(times, status);
  drawLatency("commits", times, samples);
  drawLatency("plans", times, samples);
}

/** @type {(perSecond: number) => string} */
const rate = (perSecond) => count(perSecond, perSecond < 10 ? 1 : 0);

/** @param {Worker} worker */
function workerRow({ id, address, statements }) {
  return node("tr", "", node("td", "code", id), node("td", "", address), numberCell(statements));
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

/** @param {string | null} trouble */
function showState(trouble) {
  byId("state").textContent = trouble ?? "Live";
  byId("state").classList.toggle("trouble", trouble !== null);
  byId("status").classList.toggle("stale", trouble !== null);
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", /** @type {HTMLInputElement} */ (byId("token")).value.trim());
  listTables();
});

every(1_000, () => show().then(() => showState(null), (failure) => showState(explain(failure))));
every(5_000, listTablesIfDue);
every(1_500, describeShown);
