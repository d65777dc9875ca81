// The page is built from elements and text nodes, never from markup.
import { estimated, percentage, shareOf } from "./figure.js";
import { grouped, leftOutAsClosed, safe } from "./format.js";

/** @returns {any} since only the markup says which kind of element it is */
export const byId = (id) => document.getElementById(id);

const nodes = (children) => children.flat(Infinity).filter(Boolean).map((child) => (child instanceof Node ? child : safe(child)));

// el("td.number.soft", "42") makes an element. Strings become text, with
// anything invisible spelt out, and children that are null or false are skipped.
export function el(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  return fill(element, ...children);
}

export function fill(element, ...children) {
  element.replaceChildren(...nodes(children));
  return element;
}

// refill is fill for what is drawn again and again. Lists stay as long as the reader has made them, and the focus stays on the same link or button.
export function refill(element, ...children) {
  const stops = () => [...element.querySelectorAll("a, button")];
  /** @type {any} */
  const focused = element.contains(document.activeElement) && document.activeElement;
  const place = stops().indexOf(focused);
  const lengths = [...element.querySelectorAll("tbody")].map((body) => body.rows.length);
  fill(element, ...children);
  element.querySelectorAll("tbody").forEach((body, i) => body.showUpTo?.(Math.max(lengths[i] ?? 0, body.rows.length)));
  if (place >= 0) (stops().find((stop) => stop.href && stop.href === focused.href) ?? stops()[place] ?? stops().at(-1))?.focus({ preventScroll: true });
  return element;
}

export const set = Object.assign;

export function styled(element, properties) {
  for (const [name, value] of Object.entries(properties)) element.style.setProperty(name, value);
  return element;
}

export const percent = (part, whole) => `${whole > 0 ? (100 * Number(part)) / Number(whole) : 0}%`;

export const option = (value, text = value) => set(el("option", text), { value });

export const banner = (kind, word, ...rest) => el(`div.banner.${kind}`, el("strong", word), el("span", ...rest));

// caveat is the banner for some of coverageNotes, or false if there are none.
// That some branches are closed is no warning by itself.
export const caveat = (notes) => notes.length > 0 && (notes[0].startsWith(leftOutAsClosed) && notes.length === 1
  ? banner("enough", "Open branches", notes) : banner("incomplete.caveat", "Not all counted", notes.join(" ")));

// shareFigure writes a part of a sum, and explains its mark.
export function shareFigure(part, whole) {
  const f = shareOf(part, whole);
  return set(el("span.soft", percentage(f)), f.kind === estimated && { title: whole.kind === estimated ? "Of a sum that rests on a sample of some branches' smallest keys" : "Of what was counted at the branches that answered" });
}

export function saveCSV(name, text) {
  // Without the byte order mark, some spreadsheets misread UTF-8.
  const href = URL.createObjectURL(new Blob(["\ufeff", text], { type: "text/csv" }));
  set(el("a"), { href, download: name }).click();
  URL.revokeObjectURL(href);
}

export const tally = (label, figure, kind) => el(kind ? `div.card.${kind}` : "div.card", el("span.note", label), el("strong", figure));

// paged fills body with rows a page at a time, behind the button in footer.
export function paged(body, footer, entries, row, size, shown = size) {
  const showUpTo = (n) => {
    body.append(...entries.slice(body.children.length, n).map(row));
    const left = entries.length - body.children.length;
    footer.hidden = left === 0;
    fill(footer.firstElementChild, left > size ? `Show ${size} more of ${grouped(left)}` : `Show ${left} more`);
  };
  footer.firstElementChild.onclick = () => showUpTo(body.children.length + size);
  showUpTo(shown);
  return set(body, { showUpTo });
}

// arrowKeys makes the elements that match selector one stop for the Tab key, with arrows to move among them.
export function arrowKeys(container, selector) {
  container.addEventListener("focusin", ({ target }) => {
    if (!target.matches(selector)) return;
    for (const stop of container.querySelectorAll(`${selector}[tabindex="0"]`)) stop.tabIndex = -1;
    target.tabIndex = 0;
  });
  container.addEventListener("keydown", (event) => {
    const all = [...container.querySelectorAll(selector)];
    const at = all.indexOf(event.target);
    const across = all.filter((other) => other.getBoundingClientRect().top === all[0].getBoundingClientRect().top).length;
    const to = { ArrowRight: at + 1, ArrowLeft: at - 1, ArrowDown: at + across, ArrowUp: at - across, Home: 0, End: all.length - 1 }[event.key];
    if (at < 0 || event.altKey || event.metaKey || !all[to]) return;
    event.preventDefault();
    all[to].focus();
  });
}
