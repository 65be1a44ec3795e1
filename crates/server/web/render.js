// Writes to the page. All that comes from the node goes in as text.

import { describe } from "./describe.js";
import { find, showHeadline, write } from "./session.js";

const RATE_SAMPLES = 60;
const RATE_HEIGHT = 20;
const rates = [];

export function clear() {
  find("#cards").hidden = true;
  write("#identity", "");
}

export function showStatus(status) {
  const { identity, verdict, members, nodes, countdown, cards, details } = describe(status);
  showVerdict(verdict, members, nodes, countdown);
  write("#identity", identity);
  write("#details", `${details} · As of ${new Date().toLocaleTimeString()}`);
  for (const card of find("#cards").children) card.hidden = !(card.id in cards);
  for (const [id, { title, value, note, tone = "plain" }] of Object.entries(cards)) {
    find(`#${id}`).dataset.tone = tone;
    if (title) write(`#${id} h2`, title);
    write(`#${id} p`, value);
    const longestWord = Math.max(...value.split(" ").map((word) => word.length));
    find(`#${id} p`).style.setProperty("--longest-word", longestWord);
    write(`#${id} small`, note);
  }
  plotRate(status.recent.saved_per_s);
  find("#cards").hidden = false;
}

/** Old figures stay, greyed. Links and countdowns go, since old ones would mislead. */
export function showSilence(verdict) {
  showVerdict(verdict, [], [], null);
}

function showVerdict(verdict, members, nodes, countdown) {
  showHeadline(verdict);
  find("#members").replaceChildren(...members.map(chip));
  find("#nodes").replaceChildren(...nodes.map(chip));
  find("#nodes").hidden = nodes.length === 0;
  find("#countdown").hidden = !countdown;
  if (!countdown) return;
  find("#countdown").dataset.tone = countdown.tone;
  write("#countdown strong", countdown.title);
  write("#countdown span", countdown.note);
}

function chip({ text, tone }) {
  const item = document.createElement("li");
  item.textContent = text;
  item.dataset.tone = tone;
  return item;
}

function plotRate(rate) {
  if (rates.push(rate) > RATE_SAMPLES) rates.shift();
  const [top, step] = [Math.max(1, ...rates), (RATE_SAMPLES - 1) / Math.max(1, rates.length - 1)];
  const points = rates.map((one, place) => `${place * step},${RATE_HEIGHT * (1 - one / top)}`);
  find("#rate polyline").setAttribute("points", points.join(" "));
}
