// Puts a member's status into words. Amounts stay exact: they are never made into floats.

/** A member stops saving when its view of the ledger is older than this. */
const LEASE_BLOCKS = 5;
const LOW_DISK_SHARE = 0.1;
const LOW_DISK_DAYS = 7;
const GIB = 2 ** 30;

const whole = (value) => BigInt(value).toLocaleString("en");
const rough = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 100 ? 1 : 0 });
const counted = (count, noun) => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;
const listed = (items) => new Intl.ListFormat("en").format(items);
const named = (members, { names }) =>
  members.some((member) => names[member])
    ? listed(members.map((member) => names[member] ?? `member ${member}`))
    : `member${members.length === 1 ? "" : "s"} ${listed(members.map(String))}`;

export function duration(ms) {
  if (ms < 10_000) return `${(ms / 1000).toFixed(1)} s`;
  if (ms < 120_000) return `${Math.floor(ms / 1000)} s`;
  if (ms < 7_200_000) return `${Math.floor(ms / 60_000)} min`;
  return `${rough(ms / 3_600_000)} h`;
}

export function describe(status) {
  const fingerprint = status.head.slice(0, 40).match(/.{5}/g).join("-");
  return {
    identity: `${sentence(named([status.member], status))} · head ${fingerprint}`,
    verdict: verdict(status),
    members: Array.from({ length: status.members }, (_, index) => member(status, index)),
    nodes: status.group?.nodes.map((one) => node(status.group, one)) ?? [],
    countdown: status.ledger && countdown(status.ledger),
    cards: cards(status),
    details:
      `Snapshot ${whole(status.saved)} saved, ${whole(status.signed)} signed, history from ` +
      `${whole(status.history_from)} · Entries: ${whole(status.entries)} · Version ${status.version}`,
  };
}

/** Under load some member is always a moment behind, which is not worth showing. */
const awaited = (status) => (status.condition === "saving" ? [] : status.waiting_for);

const OWED = {
  greeting: "a link",
  seal: "a seal",
  signature: "a signature",
  hold: "a hold",
  final_height: "its word on a final block",
  tail_seal: "the seal for its transfers",
  deposit_proposal: "its approval of a deposit",
  checkpoint_proposal: "its checkpoint",
};

const owes = ({ member, what }, status) => `${named([member], status)} owes ${OWED[what] ?? what}`;
const sentence = (text) => text[0].toUpperCase() + text.slice(1);

function peerReport({ member, can_vote, owed, closes_in_blocks }, status) {
  const said = [
    !can_vote && "it cannot sign or hold now",
    ...owed.map((debt) => owes(debt, status)),
    closes_in_blocks !== null && `it closes the head in ${counted(closes_in_blocks, "block")}`,
  ];
  return `${sentence(named([member], status))} says: ${said.filter(Boolean).join("; ")}.`;
}

const lacksSlack = ({ group, condition }) => group && !group.has_slack && condition !== "settled";
const lacksTower = ({ group, condition }) => group?.is_tower_out && condition !== "settled";

function verdict(status) {
  const [tone, state, meaning] = condition(status);
  const late = awaited(status);
  const headline = late.length > 0 ? `${state}: waiting for ${named(late, status)}` : state;
  const sentences = [
    meaning,
    ...(late.length > 0 ? status.owed : []).map((debt) => `${sentence(owes(debt, status))}.`),
    ...status.peer_reports.map((report) => peerReport(report, status)),
    lacksSlack(status) && "The group has no slack: losing another node can stop the head.",
    lacksTower(status) && "The watchtower is not answering, or is not ready.",
    status.obstacle && `This member is held up: ${status.obstacle}.`,
    status.history.missing_snapshots > 0 &&
      `History is being filled in: ${counted(status.history.missing_snapshots, "snapshot")} to go.`,
    ...status.history.troubles.map((trouble) => `Trouble: ${trouble}.`),
    status.proposes_end &&
      status.condition !== "settled" &&
      "This member proposes to end the head.",
  ];
  const shown = tone === "good" && (lacksSlack(status) || lacksTower(status)) ? "warn" : tone;
  return { tone: shown, headline, explanation: sentences.filter(Boolean).join(" ") };
}

function condition({ condition, unreachable, names, halted, stall_ms }) {
  switch (condition) {
    case "saving":
      return ["good", "Saving", "Every member is linked, and nothing is overdue."];
    case "stalled":
      if (stall_ms >= 1000) return ["bad", "Stalled", `Work has waited for ${duration(stall_ms)}.`];
      if (unreachable.length > 0) {
        const meaning = `No link to ${named(unreachable, { names })}. Nothing new is saved without everyone.`;
        return ["warn", "A member is out of reach", meaning];
      }
      return ["warn", "Held up", "New transfers will wait."];
    case "halted":
      return ["bad", "Halted", `This member has stopped signing: ${halted ?? "see its log"}.`];
    case "recovering":
      return ["warn", "Recovering", "This member must hear from every peer, and catch up."];
    case "opening":
      return ["warn", "Opening", "The head is not yet open on the main ledger."];
    case "closing":
      return ["warn", "Closing", "The head takes no more transfers. The main ledger will pay out."];
    case "settled":
      return ["plain", "Settled", "The head has ended, and the main ledger has paid its members."];
    default:
      return ["warn", condition, "Reload: the node is newer than this page."];
  }
}

function member(status, index) {
  const [isAwaited, isCut] = [awaited(status), status.unreachable].map((all) =>
    all.includes(index),
  );
  const notes = [
    index === status.member && "this node",
    isAwaited && "awaited",
    isCut && "no link",
  ];
  const text = [sentence(named([index], status)), ...notes.filter(Boolean)].join(" · ");
  if (status.condition === "settled") return { text, tone: "plain" };
  const isHalted = index === status.member && status.condition === "halted";
  return { text, tone: isCut || isHalted ? "bad" : isAwaited ? "warn" : "good" };
}

function node(group, { name, role, lag_rounds, trouble }) {
  const notes = [
    name === group.node && "this node",
    lag_rounds > 0 && `${counted(lag_rounds, "round")} behind`,
    trouble?.replaceAll("_", " "),
  ];
  const isSound = ["leader", "follower"].includes(role) && !trouble;
  return {
    text: [`Node ${name}`, role, ...notes.filter(Boolean)].join(" · "),
    tone: role === "unreachable" ? "bad" : isSound ? "good" : "warn",
  };
}

function countdown({ window_blocks_left, closes_in_blocks, block_ms }) {
  const left = (blocks) => `${counted(blocks, "block")} (about ${duration(blocks * block_ms)})`;
  if (window_blocks_left !== null) {
    const note = "Keep this node or its watchtower running. Congested blocks do not count.";
    return { tone: "warn", title: `The contest window ends in ${left(window_blocks_left)}`, note };
  }
  if (closes_in_blocks === null) return null;
  const note =
    "“headwater close --postpone” puts that off. If the stall ends, the head stays open.";
  return { tone: "bad", title: `This member closes the head in ${left(closes_in_blocks)}`, note };
}

function cards(status) {
  const { recent, ledger, disk } = status;
  const isSettled = status.condition === "settled";
  const otherOwners = `Other owners take ${counted(status.fanout_pages, "more transaction")} to pay.`;
  const unanswered = { value: "No answer", note: "Check the node's ledger setting", tone: "bad" };
  const unknown = { value: "–", note: "Not known" };
  return {
    exit: {
      title: isSettled ? "Paid out" : "If I left now",
      value: whole(status.exit_amount),
      note:
        `To this member's funds key, by snapshot ${whole(status.certified ?? 0)}.` +
        (status.fanout_pages > 0 ? `\n${otherOwners}` : ""),
    },
    rate: {
      value: `${rough(recent.saved_per_s)}/s`,
      note: `Saved for this node's clients\n${counted(status.open_transfers, "transfer")} open`,
    },
    latency:
      recent.p50_ms === null
        ? { value: "–", note: "Nothing saved just now" }
        : { value: `${rough(recent.p50_ms)} ms`, note: `Median\np99: ${rough(recent.p99_ms)} ms` },
    transit: ledger ? transit(status, ledger) : unknown,
    ledger: ledger ? lag(ledger) : unanswered,
    fuel: ledger ? fuel(ledger, isSettled) : unknown,
    disk: disk ? space(disk, status.history) : unknown,
  };
}

function transit({ withdrawals_in_transit }, { deposits_waiting, deposits_uncredited }) {
  // The status counts absorbed deposits, and does not give their amount.
  const more = deposits_uncredited > 0 ? ` + ${counted(deposits_uncredited, "deposit")}` : "";
  return {
    value: whole(BigInt(deposits_waiting) + BigInt(withdrawals_in_transit)) + more,
    note: `Coming in: ${whole(deposits_waiting)}${more}\nGoing out: ${whole(withdrawals_in_transit)}`,
  };
}

function lag({ lag_ms, block_ms, height, final_height }) {
  const isLate = lag_ms > LEASE_BLOCKS * block_ms;
  const note = `Height ${whole(height)}\nFinal ${whole(final_height)}`;
  if (isLate) return { value: duration(lag_ms), note: `Too old to save\n${note}`, tone: "bad" };
  return { value: duration(lag_ms), note };
}

function fuel({ fuel, has_dispute_reserve, needs_fuel }, isSettled) {
  if (isSettled) return { value: whole(fuel), note: "Left on the fuel key" };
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
    (days_until_full === null ? "" : `\nFull in ${rough(days_until_full)} days`);
  const isLow = share < LOW_DISK_SHARE || (days_until_full ?? Infinity) < LOW_DISK_DAYS;
  return isLow ? { value, note: `Low: ${note}`, tone: "warn" } : { value, note };
}
