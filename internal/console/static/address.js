// The address bar holds all of the page's state, so any view can be shared or reloaded.
import { query } from "./api.js";

// read returns the question as the operator wrote it, the open key, and the view.
export function read() {
  const given = new URLSearchParams(location.search);
  const texts = (...names) => Object.fromEntries(names.map((name) => [name, given.get(name) ?? ""]));
  const lists = (...names) => Object.fromEntries(names.map((name) => [name, given.getAll(name)]));
  return { ...texts("view", "period", "colour", "k", "by", "prefix", "depth", "group", "compare", "sort"), ...lists("contains", "exclude", "suffix", "also", "where"), ...texts("last", "since", "until", "wait", "key") };
}

// viewOf returns the view that an address shows. One that has a question and no view means that question.
export function viewOf({ view, period, colour, ...question }) {
  if (["overview", "top", "fleet"].includes(view)) return view;
  return query(question).size > 0 ? "top" : "overview";
}

export const link = (changes) => `?${query({ ...read(), ...changes })}`;

// afresh returns the changes that lead to a view, with nothing left of any question that was asked before.
export const afresh = (state) => ({ ...Object.fromEntries(Object.keys(read()).map((name) => [name, ""])), ...state });

// windowOf returns the changes that name the window of an answer, whenever and in whichever time zone they are read.
export const windowOf = ({ since = "", until = "" }) => ({ since, until, last: "" });

// go moves to another address without loading the page again.
export function go(changes) {
  const target = link(changes);
  history[target === location.search ? "replaceState" : "pushState"](null, "", target);
  dispatchEvent(new PopStateEvent("popstate"));
}

// follow handles a plain click on a link, and leaves those that open a tab to the browser.
export function follow(event, changes) {
  if (event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  go(changes);
}
