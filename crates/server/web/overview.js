// The page of all the heads that an operator lists. All that comes from a node goes in as text.

import { find, showHeadline, watch, write, writeAdvice } from "./session.js";

const COLUMNS = ["name", "condition", "waiting_for", "wait", "countdown", "fuel", "disk", "note"];

/** A narrow screen has no row of titles, so each cell carries its own. */
function addRow(body) {
  const row = body.insertRow();
  for (const title of find("thead tr").cells) row.insertCell().dataset.title = title.textContent;
  const link = row.cells[0].appendChild(document.createElement("a"));
  row.addEventListener("click", ({ target }) => {
    if (target !== link && getSelection().isCollapsed) link.click();
  });
  return row;
}

const isTroubled = ({ tone }) => tone === "bad" || tone === "warn";

function ofOneHead(head) {
  const needs = head.condition === "saving" && isTroubled(head) ? ", but it needs attention" : "";
  return `${head.name}: ${head.condition}${needs}`;
}

function ofSeveralHeads(heads) {
  const count = (isSo) => heads.filter(isSo).length;
  const slow = count(({ condition }) => condition === "slow");
  const saving = count(({ condition }) => condition === "saving") + slow;
  const troubled = count(isTroubled);
  return [
    `${saving} of ${heads.length} heads ${saving === 1 ? "is" : "are"} saving`,
    slow > 0 ? `, ${slow} slowly` : "",
    troubled > 0 ? `; ${troubled} ${troubled === 1 ? "needs" : "need"} attention` : "",
  ].join("");
}

function show(heads) {
  const isSorted = heads.length > 1 && heads.some(isTroubled);
  showHeadline({
    tone: heads[0]?.tone ?? "plain",
    headline: heads.length === 1 ? ofOneHead(heads[0]) : ofSeveralHeads(heads),
    explanation: `${isSorted ? "The worst come first. " : ""}Choose a head for its details.`,
  });
  // Rows are kept and changed in place, so that a selection and the scroll position stay.
  const body = find("tbody");
  const focused = body.querySelector("a:focus")?.href;
  while (body.rows.length > heads.length) body.deleteRow(-1);
  heads.forEach((head, at) => {
    const row = body.rows[at] ?? addRow(body);
    const link = row.querySelector("a");
    row.dataset.tone = head.tone;
    link.href = `head?place=${head.place}`;
    [link, ...[...row.cells].slice(1)].forEach((cell, column) => {
      const text = head[COLUMNS[column]];
      if (COLUMNS[column] === "note") writeAdvice(cell, text);
      else if (cell.textContent !== text) cell.textContent = text;
    });
  });
  // The keyboard stays with its head, which may now be in another row.
  const links = [...body.querySelectorAll("a")];
  links.find(({ href }) => href === focused)?.focus({ preventScroll: true });
  write("#details", `As of ${new Date().toLocaleTimeString()}`);
}

watch({
  path: "v1/heads",
  show,
  silence: "No answer",
  showSilence: showHeadline,
});
