// Numbers and times, as people write them. Amounts are never made into floats.

export const whole = (value) => BigInt(value).toLocaleString("en");
export const rough = (value) =>
  value.toLocaleString("en", { maximumFractionDigits: value < 100 ? 1 : 0 });
export const counted = (count, noun) => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;

export function duration(ms) {
  if (ms < 10_000) return `${(Math.floor(ms / 100) / 10).toFixed(1)} s`;
  if (ms < 120_000) return `${Math.floor(ms / 1000)} s`;
  if (ms < 7_200_000) return `${rough(ms / 60_000)} min`;
  return `${rough(ms / 3_600_000)} h`;
}

export const wait = (ms) => (ms < 1000 ? `${ms.toFixed(ms < 100 ? 1 : 0)} ms` : duration(ms));

/** By the reader's clock. */
export const timeOfDay = (ago_ms) =>
  new Date(Date.now() - ago_ms).toLocaleTimeString([], { timeStyle: "short" });
