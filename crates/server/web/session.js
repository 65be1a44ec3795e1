// What both pages share: holds the token, and asks for news once a second.

import { duration } from "./words.js";

const POLL_MS = 1000;
const ASIDE_MS = 5000;
const TIMEOUT_MS = 4000;
const TOKEN_KEY = "headwater-token";

/** Each change of token starts a new watch, and ends the one before. */
let currentWatch = 0;
let answeredAt = null;
let page = null;
/** What shows a node's data, as it was before any had come. */
let blanks = [];

export const find = (selector) => document.querySelector(selector);

/** Leaves equal text alone, so that it stays selected and is not read out again. */
export function write(selector, text) {
  if (find(selector).textContent !== text) find(selector).textContent = text;
}

/** A node puts commands and settings in backticks. A firm's name that has some must stay as it is. */
export function writeAdvice(element, text, names = []) {
  if (element.dataset.text === text) return;
  element.dataset.text = text;
  const isQuoted = (name) => name?.includes("`") && text.includes(name);
  const pieces = names.some(isQuoted) ? [text] : text.split(/`([^`]+)`/);
  const code = (textContent) => Object.assign(document.createElement("code"), { textContent });
  element.replaceChildren(...pieces.map((piece, at) => (at % 2 ? code(piece) : piece)));
}

export function showHeadline({ tone, headline, explanation, names }) {
  find("#sign-in").hidden = true;
  find("main").hidden = false;
  document.title = `${headline} · Headwater`;
  find("#verdict").dataset.tone = tone;
  write("#headline", headline);
  writeAdvice(find("#explanation"), explanation, names);
}

function showSignIn(error) {
  for (const [part, blank] of blanks) part.replaceChildren(...blank.cloneNode(true).childNodes);
  find("main").hidden = true;
  find("#sign-in").hidden = false;
  document.title = "Headwater";
  write("#sign-in-error", error);
  find("#token").focus();
}

/** Browsers can forbid storage. The token then lasts until a reload. */
function withStorage(use) {
  try {
    return use(sessionStorage);
  } catch {
    return null;
  }
}

/** Leaves the page with no token, and none of what it showed. */
function stopWatching(error = "") {
  currentWatch++;
  answeredAt = null;
  showSignIn(error);
}

function signOut(error = "") {
  withStorage((storage) => storage.removeItem(TOKEN_KEY));
  stopWatching(error);
}

async function poll(token) {
  if (!/^[!-~]+$/.test(token)) return signOut("A token is one word: the contents of its file.");
  withStorage((storage) => storage.setItem(TOKEN_KEY, token));
  const thisWatch = ++currentWatch;
  let asideAt = -Infinity;
  while (thisWatch === currentWatch) {
    const { status, isDenied, trouble, ...verdict } = await ask(page.path, token);
    if (thisWatch !== currentWatch) return;
    if (isDenied) return signOut("This node does not know that token.");
    if (status) {
      answeredAt = Date.now();
      page.show(status);
      if (page.aside?.isWanted() && performance.now() - asideAt >= ASIDE_MS) {
        asideAt = performance.now();
        askAside(token, thisWatch);
      }
    } else {
      const age = answeredAt && `The figures below are ${duration(Date.now() - answeredAt)} old. `;
      page.showSilence({ ...verdict, explanation: `${trouble} ${age ?? ""}Still trying.` });
    }
    find("main").classList.toggle("stale", !status);
    await new Promise((resolve) => setTimeout(resolve, POLL_MS));
  }
}

/** If it gets no answer, what is shown stays. The page's own question names the trouble. */
async function askAside(token, thisWatch) {
  const { status: reply } = await ask(page.aside.path, token);
  if (reply && thisWatch === currentWatch) page.aside.show(reply);
}

async function ask(path, token) {
  try {
    const response = await fetch(path, {
      headers: { authorization: `Bearer ${token}` },
      cache: "no-store",
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
    if (response.status === 401) return { isDenied: true };
    const body = await response.json();
    if (response.ok) return { status: body };
    if (response.status === 429) {
      const trouble = "The node is up, but this token is over its limit on requests.";
      return { tone: "warn", headline: "Too many requests", trouble };
    }
    return { tone: "bad", headline: "No status", trouble: `${body.error.message}.` };
  } catch {
    const trouble = "This page gets no answer, so it does not know how things stand.";
    return { tone: "bad", headline: page.silence, trouble };
  }
}

/** In a link a plus sign stands for itself, as tokens may hold one. */
function linkedToken() {
  return new URLSearchParams(location.hash.slice(1).replaceAll("+", "%2B")).get("token") || null;
}

function start() {
  const linked = linkedToken();
  // Keeps the token out of the address bar, and so out of screenshots and copied links.
  if (linked) history.replaceState(null, "", location.pathname + location.search);
  const token = linked ?? withStorage((storage) => storage.getItem(TOKEN_KEY));
  if (token) poll(token);
  else signOut();
}

/**
 * Starts a page. It gives its `path`, a headline for `silence`, and how to `show` and `showSilence`.
 * It may have an `aside`, with a `path` and a `show` of its own, which is asked for less often.
 */
export function watch(which) {
  page = which;
  const parts = [...document.querySelectorAll("main, #identity")];
  blanks = parts.map((part) => [part, part.cloneNode(true)]);
  find("#sign-in").addEventListener("submit", (event) => {
    event.preventDefault();
    poll(find("#token").value.trim());
    event.target.reset();
  });
  find("main").addEventListener("click", ({ target }) => target.id === "sign-out" && signOut());
  addEventListener("hashchange", start);
  // Back revives a page as it was left, although a later page may have forgotten the token.
  addEventListener("pagehide", () => stopWatching());
  addEventListener("pageshow", ({ persisted }) => persisted && start());
  start();
}
