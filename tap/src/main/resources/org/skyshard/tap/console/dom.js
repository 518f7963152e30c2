// @ts-check
// DOM helpers. Text always enters the page as text nodes, never as HTML.

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new Error(`element ${id} is not a ${type.name}`);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {...(Node | string)} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @type {(className: string, text: string) => HTMLSpanElement} */
export const createSpan = (className, text) => createElement("span", { className }, text);

/**
 * Makes a group of buttons exclusive.
 * @param {string} id
 * @param {(value: string) => void} onSelect
 * @returns {void}
 */
export function createTabs(id, onSelect) {
  const buttons = [...getElement(id, HTMLElement).querySelectorAll("button")];
  for (const button of buttons) {
    button.onclick = () => {
      buttons.forEach(other => other.setAttribute("aria-pressed", String(other === button)));
      onSelect(button.value);
    };
  }
}

/** @type {(value: number) => string} */
export const formatCompact = value => value.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @type {(count: number, noun: string) => string} */
export const formatCount = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;

/** @type {(millis: number) => string} */
export function formatDuration(millis) {
  if (millis < 1000) return `${Math.max(0, Math.round(millis))} ms`;
  return millis < 120_000 ? `${(millis / 1000).toFixed(1)} s` : `${Math.round(millis / 60_000)} min`;
}

/**
 * Returns a click handler that ignores the second click of a double click, and all clicks while `action` runs.
 * @type {(action: () => Promise<unknown>) => (event: MouseEvent) => void}
 */
export function createClickHandler(action) {
  let isRunning = false;
  return event => {
    if (isRunning || event.detail > 1) return;
    isRunning = true;
    void action().finally(() => (isRunning = false));
  };
}

/** Like replaceChildren, but a retained child keeps its focus. @type {(parent: HTMLElement, children: HTMLElement[]) => void} */
export function updateChildren(parent, children) {
  const retained = new Set(/** @type {Element[]} */ (children));
  [...parent.children].filter(child => !retained.has(child)).forEach(child => child.remove());
  children.forEach((child, index) => {
    if (parent.children[index] !== child) parent.insertBefore(child, parent.children[index] ?? null);
  });
}
