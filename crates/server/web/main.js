// The page of one member: at its own node, or as a row of the overview leads to it.

import { showPlots } from "./plots.js";
import { showSilence, showStatus } from "./render.js";
import { find, watch } from "./session.js";

const place = new URLSearchParams(location.search).get("place");
const path = place === null ? "v1/status" : `v1/heads/${Number(place)}`;
find("#all-heads").hidden = place === null;
watch({
  path,
  silence: "Node unreachable",
  show: showStatus,
  showSilence,
  aside: {
    path: place === null ? "v1/last-hour" : `${path}/last-hour`,
    isWanted: () => !find("#hour").hidden,
    show: showPlots,
  },
});
