// @ts-check
/** What the page's parts share. Whatever users wrote is put into the page as text, never as markup. */

/** A reply that is no success. */
export class Refusal extends Error {
  /**
   * @param {string} message
   * @param {number} status
   */
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

/**
 * @param {string} path
 * @returns {Promise<any>}
 */
export async function get(path) {
  const token = sessionStorage.getItem("token");
  const reply = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(5_000),
  });
  const body = await reply.json();
  byId("sign-in").hidden = reply.status !== 401;
  if (!reply.ok) {
    throw new Refusal(reply.status === 401 && !token ? "Not signed in" : body.detail, reply.status);
  }
  return body;
}

/** @type {(tag: string, className: string, ...children: (Node | string)[]) => HTMLElement} */
export const node = (tag, className, ...children) => {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
};

/** @type {(id: string) => HTMLElement} */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @type {(name: string, value: string, detail?: string) => HTMLElement} */
export const figure = (name, value, detail = "") =>
  node("div", "", node("dt", "", name), node("dd", "", value, node("small", "", detail)));

/** @type {(text: string) => HTMLElement} */
export const note = (text) => node("tr", "", Object.assign(node("td", "quiet", text), { colSpan: 12 }));

/** @type {(value: number) => HTMLElement} */
export const numberCell = (value) => node("td", "number", count(value));

/** @type {(value: number, decimals?: number) => string} */
export const count = (value, decimals = 0) => value.toLocaleString("en", { maximumFractionDigits: decimals });

/** @type {(value: number) => string} */
export const bytes = (value) =>
  value >= 2 ** 30 ? `${count(value / 2 ** 30, 1)} GiB` : `${count(value / 2 ** 20, value < 2 ** 23 ? 1 : 0)} MiB`;

/** @type {(millis: number) => string} */
export const duration = (millis) =>
  millis < 1000 ? `${count(millis, millis < 10 ? 1 : 0)} ms` : `${count(millis / 1000, 1)} s`;

/** @type {(millis: number) => string} */
export const period = (millis) => {
  const minutes = Math.max(0, Math.floor(millis / 60_000));
  const hours = Math.floor(minutes / 60);
  return hours >= 48 ? `${Math.floor(hours / 24)} days` : hours ? `${hours} h ${minutes % 60} min` : `${minutes} min`;
};

/** @type {(failure: unknown) => string} */
export const explain = (failure) => (failure instanceof Refusal ? failure.message : "No answer");

/**
 * @param {number} millis
 * @param {() => Promise<void>} refresh
 */
export async function every(millis, refresh) {
  if (!document.hidden) {
    await refresh();
  }
  setTimeout(() => every(millis, refresh), millis);
}
