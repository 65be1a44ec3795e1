// Holds the token, and asks the node for its status once a second.

import { duration } from "./describe.js";
import { find, showSignIn, showSilence, showStatus } from "./render.js";

const POLL_MS = 1000;
const TIMEOUT_MS = 4000;
const TOKEN_KEY = "headwater-token";

/** Each change of token starts a new watch, and ends the one before. */
let currentWatch = 0;
let answeredAt = null;

/** Browsers can forbid storage. The token then lasts until a reload. */
function withStorage(use) {
  try {
    return use(sessionStorage);
  } catch {
    return null;
  }
}

function signOut(error = "") {
  currentWatch++;
  answeredAt = null;
  withStorage((storage) => storage.removeItem(TOKEN_KEY));
  showSignIn(error);
}

async function watch(token) {
  if (!/^[!-~]+$/.test(token)) return signOut("A token is one word: the contents of its file.");
  withStorage((storage) => storage.setItem(TOKEN_KEY, token));
  const thisWatch = ++currentWatch;
  while (thisWatch === currentWatch) {
    const { status, isDenied, trouble } = await ask(token);
    if (thisWatch !== currentWatch) return;
    if (isDenied) return signOut("This node does not know that token.");
    if (status) {
      answeredAt = Date.now();
      showStatus(status);
    } else {
      const age = answeredAt && `The figures below are ${duration(Date.now() - answeredAt)} old. `;
      showSilence(`${trouble} ${age ?? ""}Still trying.`);
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_MS));
  }
}

async function ask(token) {
  try {
    const response = await fetch("v1/status", {
      headers: { authorization: `Bearer ${token}` },
      cache: "no-store",
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
    if (response.status === 401) return { isDenied: true };
    const body = await response.json();
    if (response.ok && body.condition) return { status: body };
    return { trouble: `It gives no status: ${body.error.message}.` };
  } catch {
    return { trouble: "This page gets no answer from it, so the head's state is not known." };
  }
}

function start() {
  const linked = /^#token=(.+)$/.exec(location.hash)?.[1];
  // Keeps the token out of the address bar, and so out of screenshots and copied links.
  if (linked) history.replaceState(null, "", location.pathname);
  const token = linked ?? withStorage((storage) => storage.getItem(TOKEN_KEY));
  if (token) watch(token);
  else signOut();
}

find("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  watch(find("#token").value.trim());
  event.target.reset();
});
find("#sign-out").addEventListener("click", () => signOut());
addEventListener("hashchange", start);
start();
