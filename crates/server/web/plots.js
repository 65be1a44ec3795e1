// Draws the node's last hour. Positions are percentages, so a plot fits any width and its text keeps its size.

import { find } from "./session.js";
import { rough, timeOfDay, wait } from "./words.js";

/** A young node's few points would be lost in a whole hour. */
const SPANS_MIN = [4, 12, 32, 60];
const TONES = { slow: "warn", stalled: "bad" };

function element(name, attributes, text = "") {
  const made = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) made.setAttribute(key, value);
  made.textContent = text;
  return made;
}

/** From zero to a round number. `share` gives a value's height, from 0 to 1. */
function rateScale(values) {
  const highest = Math.max(1, ...values);
  const power = 10 ** Math.floor(Math.log10(highest));
  const top = [1, 2, 4, 6, 8, 10].map((it) => it * power).find((it) => it >= highest);
  const label = (value) => (value < 1000 ? `${rough(value)}/s` : `${rough(value / 1000)}k/s`);
  return { marks: [0, top / 2, top], label, share: (value) => value / top };
}

/** In powers of ten, as a slow head's waits are hundreds of times the usual ones. */
function waitScale(values) {
  const top = Math.ceil(Math.log10(Math.max(100, ...values)));
  return {
    marks: Array.from({ length: top + 1 }, (_, power) => 10 ** power),
    label: (ms) => (ms < 1000 ? `${ms} ms` : `${rough(ms / 1000)} s`),
    share: (ms) => Math.log10(Math.max(ms, 1)) / top,
  };
}

/** A line breaks where there is no figure. A figure with none beside it is a dot. */
function line(points, key, step_ms, place) {
  const steps = points.map((point, at) => {
    if (point[key] === null) return "";
    const before = points[at - 1];
    const isJoined = before && before[key] !== null && before.ago_ms - point.ago_ms < 2 * step_ms;
    return isJoined ? `L${place(point, key)}` : `M${place(point, key)}h0`;
  });
  return element("path", { class: key, d: steps.join("") });
}

function draw(plot, { points, spells, step_ms }, keys, scaleOf) {
  const oldest_ms = points[0]?.ago_ms ?? 0;
  const minutes = SPANS_MIN.find((it) => it * 60_000 >= oldest_ms) ?? SPANS_MIN.at(-1);
  const x = (ago_ms) => 100 * Math.max(0, 1 - ago_ms / (minutes * 60_000));
  const scale = scaleOf(keys.flatMap((key) => points.map((point) => point[key] ?? 0)));
  const y = (value) => 100 * (1 - scale.share(value));

  const bands = spells.map(({ hold_up, began_ago_ms, ended_ago_ms }) => {
    const left = x(began_ago_ms);
    const box = {
      x: `${left}%`,
      width: `${Math.max(x(ended_ago_ms ?? 0) - left, 0.1)}%`,
      height: "100%",
    };
    return element("rect", { ...box, "data-tone": TONES[hold_up] });
  });
  const levels = scale.marks.flatMap((value) => {
    const level = `${y(value)}%`;
    const label = element("text", { class: "level", x: -6, y: level }, scale.label(value));
    return [element("line", { x2: "100%", y1: level, y2: level }), label];
  });
  const times = [4, 3, 2, 1, 0].map((quarters) => {
    const place = { class: "time", x: `${100 - 25 * quarters}%`, y: "100%", dy: "1.7em" };
    return element("text", place, quarters ? `−${(minutes * quarters) / 4} min` : "now");
  });
  const lines = element("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" });
  const place = (point, key) => `${x(point.ago_ms).toFixed(2)} ${y(point[key]).toFixed(2)}`;
  lines.append(...keys.map((key) => line(points, key, step_ms, place)));
  find(`${plot} > svg`).replaceChildren(...bands, ...levels, ...times, lines);
}

export function showPlots(hour) {
  draw("#wait-plot", hour, ["p99_ms", "wait_ms"], waitScale);
  draw("#rate-plot", hour, ["saved_per_s"], rateScale);
  const highest = hour.points.reduce((a, b) => (b.wait_ms > (a?.wait_ms ?? 0) ? b : a), null);
  find("#wait-plot output").textContent = highest
    ? `Highest: ${wait(highest.wait_ms)} at ${timeOfDay(highest.ago_ms)}`
    : "";
}
