// Calls to the coordinator that served the page.
import { byId } from "./dom.js";

const dialog = byId("token");
// How often to try again when the coordinator is busy or starting.
const mostRetries = 15;
// What a coordinator knows without asking a branch is late after lateMillis, and is given up after silentMillis.
const lateMillis = 5000;
const silentMillis = 30_000;
const retryMillis = 2000;

// askForToken resolves to whether the operator gave one.
export function askForToken() {
  const field = dialog.querySelector("input");
  if (!dialog.open) {
    field.value = sessionStorage.getItem("token") ?? "";
    dialog.returnValue = "";
    dialog.showModal();
    field.select();
  }
  return new Promise((resolve) => {
    dialog.addEventListener("close", () => {
      if (dialog.returnValue) sessionStorage.setItem("token", field.value.trim());
      resolve(Boolean(dialog.returnValue));
    }, { once: true });
  });
}

// query leaves out empty values, and repeats a name for each entry of a list.
export const query = (values) =>
  new URLSearchParams(Object.entries(values).flatMap(([name, value]) => [value].flat().filter(Boolean).map((v) => [name, v])));

class Unauthorized extends Error {}

// A Refused question is one that the coordinator has found wrong.
export class Refused extends Error {}

// Unanswered means that the coordinator is down or hangs.
export class Unanswered extends Error {}

// get returns a decoded reply, or throws an Error that says what to change. Each attempt, but no wait for a token, runs inside timed.
export async function get(path, values = {}, signal, timed = (attempt) => attempt(signal)) {
  for (;;) {
    try {
      return await timed((until) => getWithToken(path, values, until));
    } catch (error) {
      if (!(error instanceof Unauthorized && await askForToken())) throw error;
    }
  }
}

// peek is get for what a page renews unasked, and so never asks for a token.
export const peek = (path, signal) => getWithToken(path, {}, signal);

async function getWithToken(path, values, signal) {
  for (let retries = 0; ; ) {
    const token = sessionStorage.getItem("token");
    const headers = token ? { Authorization: `Bearer ${token}` } : {};
    const reply = await fetch(`v1/${path}?${query(values)}`, { headers, signal }).catch((error) => {
      throw signal?.aborted ? error : new Unanswered("The coordinator cannot be reached.");
    });
    byId("token-refused").hidden = true;
    if (reply.ok) return reply.json();
    const problem = await reply.json().catch(() => ({}));
    const message = problem.detail ?? problem.title ?? `The coordinator replied with HTTP ${reply.status}.`;
    const pause = Number(reply.headers.get("Retry-After"));
    if (pause > 0 && retries++ < mostRetries) {
      await new Promise((wake) => setTimeout(wake, 1000 * pause));
      continue;
    }
    if (reply.status === 400) throw new Refused(message);
    if (reply.status !== 401 && reply.status !== 403) throw new Error(message);
    byId("token-refused").hidden = !token;
    throw new Unauthorized(message);
  }
}

// watch calls late, until signal ends, whenever the coordinator is silent. A question may take minutes, so its wait alone says nothing.
async function watch(signal, late) {
  for (;;) {
    await new Promise((wake) => setTimeout(wake, lateMillis));
    if (signal.aborted) return;
    if (!dialog.open) await poll("questions", signal, late).catch(() => {});
  }
}

// watched is get for a question, with watch beside it.
export function watched(path, values, signal, late) {
  const done = new AbortController();
  watch(AbortSignal.any([signal, done.signal]), late);
  return get(path, values, signal).finally(() => done.abort());
}

// poll is get for what a page shows as the present state. A coordinator that hangs keeps its
// connections open, so that no request fails. Then poll calls late with an Error, and in the end throws it.
export async function poll(path, signal, late) {
  const silence = new Unanswered("The coordinator is not answering.");
  return get(path, {}, signal, async (attempt) => {
    const givenUp = AbortSignal.timeout(silentMillis);
    const timer = setTimeout(() => signal.aborted || late(silence), lateMillis);
    try {
      return await attempt(AbortSignal.any([signal, givenUp]));
    } catch (error) {
      throw givenUp.aborted ? silence : error;
    } finally {
      clearTimeout(timer);
    }
  });
}

// keepFresh calls refresh now, and then every so often. While the page cannot be seen, it waits until it can.
// It then tells refresh that it has slept, since what is on show may be hours old.
// If refresh returns false it has failed, and is soon called again, so that a warning ends with its cause.
export async function keepFresh(signal, millis, refresh) {
  for (let first = true, slept = false; !signal.aborted; first = false) {
    const failed = await refresh({ first, slept }) === false;
    await new Promise((wake) => setTimeout(wake, failed ? retryMillis : millis));
    slept = document.hidden;
    if (slept) await new Promise((wake) => document.addEventListener("visibilitychange", wake, { once: true }));
  }
}
