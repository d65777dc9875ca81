// The address bar holds all of the page's state, so any view can be shared or reloaded.
import { query } from "./api.js";

// read returns the question as the operator wrote it, the open key, and the view.
export function read() {
  const given = new URLSearchParams(location.search);
  const texts = (...names) => Object.fromEntries(names.map((name) => [name, given.get(name) ?? ""]));
  const lists = (...names) => Object.fromEntries(names.map((name) => [name, given.getAll(name)]));
  return { ...texts("view", "period", "colour", "label", "filter", "month", "against", "k", "of", "by", "prefix", "depth", "group", "compare", "sort"), ...lists("contains", "exclude", "suffix", "also", "where"), ...texts("last", "since", "until", "wait", "key") };
}

// questionOf leaves out what belongs to the other views, and the open key.
export const questionOf = ({ view, period, colour, label, filter, month, against, key, ...question }) => question;

// viewOf returns the view that an address shows. One that has a question and no view means that question.
export function viewOf(state) {
  if (["overview", "top", "fleet", "report"].includes(state.view)) return state.view;
  return state.key || query(questionOf(state)).size > 0 ? "top" : "overview";
}

// The address has the period of the view on show. Each of the others gets its own back on a return.
const periods = {};

export function link(changes) {
  const state = read();
  periods[viewOf(state)] = state.period;
  return `?${query({ ...state, period: periods[changes.view || viewOf(state)], ...changes })}`;
}

// afresh returns the changes that lead to a view, with nothing left of any question that was asked before.
export const afresh = (state) => ({ ...Object.fromEntries(Object.keys(read()).map((name) => [name, ""])), ...state });

// go moves to another address without loading the page again.
export function go(changes) {
  const target = link(changes);
  if (target === location.search) replace(changes);
  else history.pushState({ opensKey: Boolean(changes.key) && link({ ...changes, key: "" }) === link({}) }, "", target);
  dispatchEvent(new PopStateEvent("popstate"));
}

// replace notes in the address what the page already shows. It adds no step for the Back button.
export const replace = (changes) => history.replaceState(history.state, "", link(changes));

// closeKey takes the open key out of the address, so that the Back button does not open it again.
export function closeKey() {
  if (history.state?.opensKey) history.back();
  else replace({ key: "" });
}

// follow handles a plain click on a link, and leaves those that open a tab to the browser.
export function follow(event, changes) {
  if (event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  go(changes);
}
