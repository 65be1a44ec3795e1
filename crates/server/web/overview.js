// The page of all the heads that an operator lists. All that comes from a node goes in as text.

import { find, showHeadline, watch, write } from "./session.js";

const COLUMNS = ["name", "condition", "waiting_for", "countdown", "fuel", "disk", "note"];

function show(heads) {
  const troubled = heads.filter(({ tone }) => tone === "bad" || tone === "warn").length;
  const saving = heads.filter(({ condition }) => condition === "saving").length;
  showHeadline({
    tone: heads[0]?.tone ?? "plain",
    headline: `${saving} of ${heads.length} heads are saving`,
    explanation: troubled > 0 ? `Those that need attention come first: ${troubled}.` : "",
  });
  // Rows are kept and changed in place, so that a selection and the scroll position stay.
  const body = find("tbody");
  while (body.rows.length > heads.length) body.deleteRow(-1);
  heads.forEach((head, place) => {
    const row = body.rows[place] ?? body.insertRow();
    row.dataset.tone = head.tone;
    COLUMNS.forEach((column, at) => {
      const cell = row.cells[at] ?? row.insertCell();
      if (cell.textContent !== head[column]) cell.textContent = head[column];
    });
  });
  write("#details", `As of ${new Date().toLocaleTimeString()}`);
}

watch({
  path: "v1/heads",
  show,
  showSilence: (explanation) => showHeadline({ tone: "bad", headline: "No answer", explanation }),
  clear: () => find("tbody").replaceChildren(),
});
