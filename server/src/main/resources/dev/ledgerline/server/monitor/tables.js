// @ts-check
/** The list of tables. All names are searched and ranked here, and only those on show are described. */
import { byId, bytes, count, explain, get, node, note, numberCell } from "./page.js";

/**
 * @typedef {{commitsPerMinute: number, plansPerMinute: number}} Rates
 * @typedef {{version: number, liveFiles: number, removalRecords: number, runs: number, lastCheckpoint: number,
 *   sequencer: string, properties?: {comment?: string}}} Table
 * @typedef {{uncountedFiles: number, bytes: number, smallFiles: number, backlogFiles: number}} Upkeep
 * @typedef {{id: string, state: string, where?: string, readVersion: number, files: number, tasks: number,
 *   missingTasks: number[]}} Merge
 * @typedef {{table: Table, merges: Merge[], upkeep: Upkeep} | {trouble: string}} Details
 */

const SHOWN = 25;
/** A browser has six connections, and a request that waits for one uses up its time. */
const ASKED_AT_ONCE = 3;
const RELIST_MILLIS_PER_TABLE = 100;

const search = /** @type {HTMLInputElement} */ (byId("search"));

/** @type {string[] | null} */
let names = null;
let listedAt = 0;
let listingTrouble = "";
let ownUrl = "";
/** @type {Map<string, Rates>} */
let rates = new Map();
/** @type {Map<string, Details>} */
const details = new Map();

/** @param {string} url */
export function setOwnUrl(url) {
  ownUrl = url;
}

/** @param {Record<string, Rates>} byTable */
export function setRates(byTable) {
  rates = new Map(Object.entries(byTable));
  draw();
}

/** A listing costs the store a request for every few dozen tables, so a long one is seldom repeated. */
export async function listTablesIfDue() {
  if (Date.now() - listedAt >= (names?.length ?? 0) * RELIST_MILLIS_PER_TABLE) {
    await listTables();
  }
}

export async function listTables() {
  try {
    names = (await get("/v1/tables")).tables;
    listedAt = Date.now();
    listingTrouble = "";
  } catch (failure) {
    listingTrouble = explain(failure);
  }
  draw();
}

/** Looks at the list again before each table, so that a search's results need not wait for the round's end. */
export async function describeShown() {
  const asked = new Set();
  const next = () => {
    const open = matching().slice(0, SHOWN).filter((name) => !asked.has(name));
    return open.find((name) => !details.has(name)) ?? open[0];
  };
  const work = async () => {
    for (let name = next(); name !== undefined; name = next()) {
      asked.add(name);
      details.set(name, await describe(name));
      draw();
    }
  };
  await Promise.all(Array.from({ length: ASKED_AT_ONCE }, work));
  [...details.keys()].filter((name) => !asked.has(name)).forEach((name) => details.delete(name));
}

/**
 * @param {string} name
 * @returns {Promise<Details>}
 */
async function describe(name) {
  const path = `/v1/tables/${encodeURIComponent(name)}`;
  try {
    return { table: await get(path), merges: (await get(`${path}/merges`)).merges, upkeep: await get(`${path}/upkeep`) };
  } catch (failure) {
    return { trouble: explain(failure) };
  }
}

/** The busiest come first, and the idle ones stay in the order of their names. A name that is typed whole leads. */
function matching() {
  const typed = search.value.trim().toLowerCase();
  const words = typed.split(/\s+/);
  /** @type {(name: string) => number} */
  const rank = (name) => {
    const { commitsPerMinute = 0, plansPerMinute = 0 } = rates.get(name) ?? {};
    return name.toLowerCase() === typed ? Number.MAX_VALUE : commitsPerMinute + plansPerMinute;
  };
  return (names ?? [])
    .filter((name) => words.every((word) => name.toLowerCase().includes(word)))
    .sort((one, other) => rank(other) - rank(one));
}

function draw() {
  const found = matching();
  const shown = found.slice(0, SHOWN);
  const rows = shown.map(tableRow);
  if (listingTrouble) {
    rows.unshift(note(listingTrouble));
  } else if (names && !found.length) {
    rows.push(note(names.length ? "No table has such a name." : "None yet. `ledgerline create` makes one."));
  }
  if (found.length > SHOWN) {
    rows.push(note(`and ${count(found.length - SHOWN)} more. Search for any of them by its name.`));
  }
  const merges = shown.flatMap((name) => {
    const known = details.get(name);
    const all = known && "merges" in known ? known.merges : [];
    return all.filter((merge) => merge.state === "open").map((merge) => mergeRow(name, merge));
  });
  byId("tables").replaceChildren(...rows);
  byId("merges").replaceChildren(...(merges.length ? merges : [note("None.")]));
}

/** @param {string} name */
function tableRow(name) {
  const { commitsPerMinute = 0, plansPerMinute = 0 } = rates.get(name) ?? {};
  const title = node("td", "name", name);
  const row = node("tr", "", title, numberCell(commitsPerMinute), numberCell(plansPerMinute));
  const known = details.get(name);
  if (!known || "trouble" in known) {
    row.append(Object.assign(node("td", known ? "trouble" : "quiet", known?.trouble ?? "…"), { colSpan: 9 }));
    return row;
  }
  const { table, upkeep } = known;
  const comment = table.properties?.comment ?? "";
  const figures = [table.version, table.liveFiles, table.removalRecords, table.runs, table.lastCheckpoint];
  const sizes = [bytes(upkeep.bytes), count(upkeep.smallFiles), count(upkeep.backlogFiles)];
  title.append(Object.assign(node("small", "", comment), { title: comment }));
  row.append(
    ...figures.map(numberCell),
    ...sizes.map((size) => node("td", "number", upkeep.uncountedFiles ? "counting" : size)),
    node("td", "", table.sequencer && table.sequencer === ownUrl ? "this coordinator" : table.sequencer || "none yet"),
  );
  return row;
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

search.addEventListener("input", draw);
