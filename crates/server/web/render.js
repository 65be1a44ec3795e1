// Writes to the page. All that comes from the node goes in as text.

import { describe } from "./describe.js";
import { find, showHeadline, write, writeAdvice } from "./session.js";

export function showStatus(status) {
  const { identity, verdict, members, nodes, countdown, cards, hasHour, spells, details } =
    describe(status);
  showVerdict(verdict, members, nodes, countdown);
  write("#identity", identity);
  write("#details", `${details} · As of ${new Date().toLocaleTimeString()}`);
  for (const card of find("#cards").children) card.hidden = !(card.id in cards);
  for (const [id, { title, value, note, tone = "plain" }] of Object.entries(cards)) {
    find(`#${id}`).dataset.tone = tone;
    if (title) write(`#${id} h2`, title);
    write(`#${id} p`, value);
    const lines = value.split("\n");
    find(`#${id} p`).style.setProperty("--longest-line", Math.max(...lines.map((it) => it.length)));
    find(`#${id} p`).classList.toggle("several", lines.length > 1);
    write(`#${id} small`, note);
  }
  find("#hour").hidden = !hasHour;
  const calm = { text: "This node has noted no slowness and no stall.", tone: "good" };
  showChips("#spells", spells.length > 0 ? spells : [calm]);
  find("#cards").hidden = false;
}

/** Old figures stay, greyed. Links and countdowns go, since old ones would mislead. */
export function showSilence(verdict) {
  showVerdict(verdict, [], [], null);
}

function showVerdict(verdict, members, nodes, countdown) {
  showHeadline(verdict);
  showChips("#members", members);
  showChips("#nodes", nodes);
  find("#nodes").hidden = nodes.length === 0;
  find("#countdown").hidden = !countdown;
  if (!countdown) return;
  find("#countdown").dataset.tone = countdown.tone;
  write("#countdown strong", countdown.title);
  writeAdvice(find("#countdown span"), countdown.note);
}

function showChips(list, chips) {
  find(list).replaceChildren(...chips.map(chip));
}

function chip({ text, tone }) {
  const item = document.createElement("li");
  item.textContent = text;
  item.dataset.tone = tone;
  return item;
}
