// Puts a member's figures into words; its node words the headline.

import { counted, duration, rough, timeOfDay, wait, whole } from "./words.js";

const LOW_DISK_SHARE = 0.1;
const LOW_DISK_DAYS = 7;
/** A forecast beyond this says nothing. */
const MANY_DAYS = 1000;
const GIB = 2 ** 30;
const UNKNOWN = { value: "–", note: "Not known" };

const named = (member, { names }) => names[member] ?? `Member ${member}`;

export function describe(status) {
  const fingerprint = status.head.slice(0, 40).match(/.{5}/g).join("-");
  const hasLeft = status.membership === "left";
  const firm = hasLeft ? "A former member" : named(status.member, status);
  const identity = [status.listed_as, firm, `head ${fingerprint}`];
  const { tone, headline, sentences, countdown, spells } = status.summary;
  const size = status.is_limited
    ? "This token is limited to some accounts, and sees no other figures"
    : !hasLeft && `Entries: ${whole(status.entries)}`;
  const snapshots =
    `Snapshot ${whole(status.saved)} saved, ${whole(status.signed)} signed, ` +
    `history from ${whole(status.history_from)}`;
  const life =
    status.life &&
    `Life ${status.life.stays + 1}, from snapshot ${whole(status.life.first_snapshot)}`;
  return {
    identity: identity.filter(Boolean).join(" · "),
    verdict: { tone, headline, explanation: sentences.join(" "), names: status.names },
    // A former member no longer knows who the members are.
    members: Array.from({ length: hasLeft ? 0 : status.members }, (_, at) => member(status, at)),
    nodes: status.group?.nodes.map((one) => node(status.group, one)) ?? [],
    countdown,
    cards: cards(status),
    hasHour: !status.is_limited && !hasLeft,
    spells: status.spells.map(({ hold_up, began_ago_ms }, at) => ({
      text: `${timeOfDay(began_ago_ms)} · ${spells[at]}`,
      tone: hold_up === "slow" ? "warn" : "bad",
    })),
    details: [life, snapshots, size, `Version ${status.version}`].filter(Boolean).join(" · "),
  };
}

const hasPaid = ({ condition, ledger }) =>
  ["settled", "paid_out"].includes(condition) || Boolean(ledger?.paid_height);

/** What a member has done about the stay that this node's operator has ordered, or else the first. */
function partInStay({ stay }, index) {
  const [list] = stay?.lists ?? [];
  if (!list) return null;
  if (!list.stayers.includes(index)) return stay.height === null ? "to be paid out" : "paid out";
  if (stay.signed_by.includes(index)) return "has signed";
  if (list.ordered_by.includes(index)) return "has agreed";
  return stay.lists.some((it) => it.ordered_by.includes(index))
    ? "wants another list"
    : "has not agreed";
}

function member(status, index) {
  const [isAwaited, isCut] = [status.summary.awaited, status.unreachable].map((all) =>
    all.includes(index),
  );
  const isRefusing = index === status.member && status.summary.situation === "refusing";
  const part = partInStay(status, index);
  const notes = [
    index === status.member && "this node",
    isAwaited && (status.summary.situation === "slow" ? "slow" : "awaited"),
    isRefusing && "refusing",
    isCut && "no link",
    part,
  ];
  const text = [named(index, status), ...notes.filter(Boolean)].join(" · ");
  // Only a member hears from peers, and in a group only its leader.
  const isUnheard = status.is_leaderless || status.membership !== "member";
  if (hasPaid(status) || isUnheard || part?.endsWith("paid out")) return { text, tone: "plain" };
  if (["has not agreed", "wants another list"].includes(part)) return { text, tone: "bad" };
  const isHalted = index === status.member && status.condition === "halted";
  return { text, tone: isCut || isHalted ? "bad" : isAwaited || isRefusing ? "warn" : "good" };
}

function node(group, { name, role, lag_rounds, trouble }) {
  const notes = [
    name === group.node && "this node",
    group.pair.includes(name) && "in a pair",
    lag_rounds > 0 && `${counted(lag_rounds, "round")} behind`,
    trouble?.replaceAll("_", " "),
  ];
  const isSound = ["leader", "follower"].includes(role) && !trouble;
  return {
    text: [`Node ${name}`, role, ...notes.filter(Boolean)].join(" · "),
    tone: role === "unreachable" ? "bad" : isSound ? "good" : "warn",
  };
}

/** Those that are left out are not shown. */
function cards(status) {
  const { recent, ledger, disk } = status;
  const isEnding = status.condition === "closing" || hasPaid(status);
  const unanswered = { value: "No answer", note: "Check the node's ledger setting", tone: "bad" };
  const view = { ledger: ledger ? lag(ledger) : unanswered };
  if (status.is_limited) return view;
  const isReleased = status.summary.situation === "left";
  const own = {
    ...view,
    exit: payout(status, isEnding),
    fuel: ledger ? fuel(ledger, isEnding || isReleased) : UNKNOWN,
    disk: disk ? space(disk, status.history) : UNKNOWN,
  };
  if (status.membership === "left") return own;
  return {
    ...own,
    rate: {
      value: `${rough(recent.saved_per_s)}/s`,
      note: `Saved for this node's clients\n${counted(status.open_transfers, "transfer")} open`,
    },
    wait: waits(status),
    transit: ledger && !isBlind(status) ? transit(status, ledger) : UNKNOWN,
  };
}

function waits({ recent, summary: { wait_ms, situation } }) {
  if (situation === "stalled") {
    return {
      value: `Over ${wait(wait_ms)}`,
      note: "The oldest work still waits",
      tone: "bad",
    };
  }
  if (wait_ms === null) return { value: "–", note: "The head is idle" };
  const part = (name, p50, p99) => p50 !== null && `${name}: ${wait(p50)}, p99 ${wait(p99)}`;
  const parts = [
    part("Read", recent.read_p50_ms, recent.read_p99_ms),
    part("Transfer", recent.p50_ms, recent.p99_ms),
  ];
  return {
    value: wait(wait_ms),
    note: parts.filter(Boolean).join("\n") || "In the head. This node has no callers just now",
    tone: situation === "slow" ? "warn" : "plain",
  };
}

/** A line for the coins, and one for each other asset with its code and decimals. Zeros are left out. */
function inAllAssets(coins, assets, figureOf) {
  const held = (assets ?? []).filter((asset) => BigInt(figureOf(asset)) > 0n);
  const others = held.map((asset) => {
    const { code, decimals } = asset;
    const digits = String(figureOf(asset)).padStart(decimals + 1, "0");
    const point = digits.length - decimals;
    return `${whole(digits.slice(0, point))}${decimals ? "." : ""}${digits.slice(point)} ${code}`;
  });
  const hasCoins = BigInt(coins) > 0n || others.length === 0;
  const unit = assets?.length > 0 ? " COIN" : "";
  return [...(hasCoins ? [whole(coins) + unit] : []), ...others];
}

/** Its figures would go by the main ledger's old certificate. */
function isBlind(status) {
  return status.has_no_snapshot && !hasPaid(status);
}

function payout(status, isEnding) {
  const { exit_amount, exit_snapshot, assets, fanout_pages, ledger, membership } = status;
  const value = inAllAssets(exit_amount, assets, (asset) => asset.exit_amount).join("\n");
  const basis = exit_snapshot === null ? "" : `, by snapshot ${whole(exit_snapshot)}`;
  const isKnown =
    membership === "member" ? status.certified !== null || hasPaid(status) : exit_snapshot !== null;
  if (membership === "left" && !(isKnown && ledger?.closed_on === exit_snapshot)) {
    const advice = "It is an outside owner now, so ask a member what it has.";
    const note = `${isKnown ? `This firm's${basis}` : UNKNOWN.note}. ${advice}`;
    return { title: "Owned on leaving", value: isKnown ? value : UNKNOWN.value, note };
  }
  const ending = ledger?.is_close_stale ? "Only if a contest lands" : "To be paid";
  const title = hasPaid(status) ? "Paid out" : isEnding ? ending : "If I left now";
  if (!isKnown || isBlind(status)) return { title, ...UNKNOWN };
  const otherOwners = `\nOther owners take ${counted(fanout_pages, "more transaction")} to pay.`;
  const note = `To this member's funds key${basis}.${fanout_pages > 0 ? otherOwners : ""}`;
  return { title, value, note, tone: ledger?.is_close_stale ? "bad" : "plain" };
}

function transit({ withdrawals_in_transit, assets }, { deposits_waiting, deposits_uncredited }) {
  const all = (figureOf) =>
    inAllAssets(figureOf({ deposits_waiting, withdrawals_in_transit }), assets, figureOf);
  const comingIn = (asset) => BigInt(asset.deposits_waiting);
  const goingOut = (asset) => BigInt(asset.withdrawals_in_transit);
  // The status counts absorbed deposits, and does not give their amount.
  const more = deposits_uncredited > 0 ? [`+ ${counted(deposits_uncredited, "deposit")}`] : [];
  const list = (title, lines) => [title, ...lines].join(lines.length > 1 ? "\n" : " ");
  return {
    value: [...all((asset) => comingIn(asset) + goingOut(asset)), ...more].join("\n"),
    note: `${list("Coming in:", [...all(comingIn), ...more])}\n${list("Going out:", all(goingOut))}`,
  };
}

function lag({ lag_ms, is_lost, height, final_height }) {
  const note = `Height ${whole(height)}\nFinal ${whole(final_height)}`;
  if (is_lost) return { value: duration(lag_ms), note: `Too old to rely on\n${note}`, tone: "bad" };
  return { value: duration(lag_ms), note };
}

function fuel({ fuel, has_dispute_reserve, needs_fuel }, isEnding) {
  if (isEnding && needs_fuel) {
    return { value: whole(fuel), note: "Too little for the close: pay the fuel key", tone: "bad" };
  }
  if (isEnding) return { value: whole(fuel), note: "Left on the fuel key" };
  if (has_dispute_reserve && needs_fuel) {
    return { value: whole(fuel), note: "Only the reserve is left: pay the fuel key", tone: "bad" };
  }
  if (has_dispute_reserve) return { value: whole(fuel), note: "Enough for a dispute" };
  if (!needs_fuel) return { value: whole(fuel), note: "Enough, once it is final", tone: "warn" };
  return { value: whole(fuel), note: "Too little for a dispute: pay the fuel key", tone: "bad" };
}

function space({ free_bytes, total_bytes }, { bytes, days_until_full }) {
  const share = free_bytes / Math.max(total_bytes, 1);
  const value = `${rough(free_bytes / GIB)} GiB`;
  const note =
    `${Math.floor(100 * share)}% of ${rough(total_bytes / GIB)} GiB\n` +
    `History: ${rough(bytes / GIB)} GiB` +
    ((days_until_full ?? Infinity) >= MANY_DAYS ? "" : `\nFull in ${rough(days_until_full)} days`);
  const isLow = share < LOW_DISK_SHARE || (days_until_full ?? Infinity) < LOW_DISK_DAYS;
  return isLow ? { value, note: `Low: ${note}`, tone: "warn" } : { value, note };
}
