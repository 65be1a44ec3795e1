"""After the settlement: last questions to the survivor, and what the ledger then holds."""

import asyncio
import contextlib
import itertools

from ..client.codec import Json, address_of, owner_of
from ..client.transfers import sign
from .cluster import DISPUTE_FEE, NO_BLOCKS_MS, Cluster, Node
from .readers import Readers
from .service import Stuck, until
from .traders import Traders


async def question_survivor(survivor: Node, traders: Traders, readers: Readers) -> None:
    cluster = traders.cluster

    async def settled() -> bool:
        return (await cluster.status(survivor)).get("condition") == "settled"

    await until("the survivor saw the settlement", settled)
    final = (await survivor.insist("/v1/barrier"))["snapshot"]
    cluster.recorder.write("settled", node=survivor.index)
    await readers.catch_up(final)
    await traders.submitter.drain(30)
    for transfer in traders.abandoned[-50:]:
        await traders.submitter.send(survivor, transfer)
    for coin in list(traders.coins)[:20]:
        await traders.submitter.send(survivor, traders.build([coin], valid_from=None, valid_until=None))
    for _ in range(30):
        await readers.read_state(survivor, traders.addresses)
        await readers.look_up(survivor)


async def finish_payouts(cluster: Cluster, traders: Traders) -> None:
    """Lets the survivor pay the pages, and takes back the deposits that are still locked."""
    ledger = cluster.ledger
    await ledger.insist("/v1/admin/config", {"block_ms": 100})
    payer = traders.new_key()
    for deposit in cluster.deposits:
        if (await ledger.insist(f"/v1/deposits/{deposit}") or {}).get("state") == "open":
            body = {"version": 1, "inputs": await cluster.faucet(payer.address, [2]), "outputs": [], "fee": "2"}
            await cluster.offer(sign(body | {"operation": {"recover": {"deposit": deposit}}}, [payer]))

    async def all_paid() -> bool:
        is_free = all(supply["in_heads"] == supply["in_deposits"] == "0" for supply in await _supplies(cluster))
        return is_free and not (await ledger.insist("/v1/info"))["queued"]

    # If money stays behind, the checks say whose it is.
    with contextlib.suppress(Stuck):
        await until("everyone was paid", all_paid, 60)
    await asyncio.gather(*(node.stop() for node in cluster.machines))


async def _supplies(cluster: Cluster) -> list[Json]:
    return [await cluster.ledger.insist(f"/v1/supply?asset={asset}") for asset in cluster.assets]


async def _entries(cluster: Cluster, address: str, asset: int) -> dict[str, str]:
    found: dict[str, str] = {}
    after = ""
    while True:
        page = await cluster.ledger.insist(f"/v1/addresses/{address}/entries?limit=1000&asset={asset}{after}")
        found |= {item["id"]: item["entry"]["amount"] for item in page["entries"]}
        if not page["next"]:
            return found
        after = f"&after_amount={page['next']['amount']}&after_id={page['next']['id']}"


async def record_deposits(cluster: Cluster) -> None:
    """Also after a run that got stuck, because the replay needs the deposits' numbers."""
    found = {each: await cluster.ledger.get(f"/v1/deposits/{each}") or {} for each in cluster.deposits}
    cluster.recorder.write("deposit_states", states={each: reply.get("state") for each, reply in found.items()})


async def record_ledger(cluster: Cluster, traders: Traders) -> None:
    ledger, operations, congested, height = cluster.ledger, list[Json](), list[int](), 1
    await ledger.insist("/v1/admin/config", {"block_ms": NO_BLOCKS_MS})
    while blocks := await ledger.insist(f"/v1/blocks?from={height}&lives=1"):
        for block in blocks:
            if int(block["clearing_fee"]) >= DISPUTE_FEE:
                congested.append(block["height"])
            for transaction in block["transactions"]:
                operation = transaction["transfer"]["body"].get("operation") or {}
                for name in [it for it in operation if operation[it].get("head") != cluster.other_head]:
                    certificate = operation[name].get("certificate")
                    withdrawals = certificate["header"]["withdrawals"]["count"] if certificate else 0
                    operations.append({"height": block["height"], "name": name, "withdrawals": withdrawals})
                    operations[-1]["list"] = operation[name].get("number")
        height = blocks[-1]["height"] + 1
    owners = {address_of(owner_of(address)) for address in traders.paid}
    addresses = [*owners, *(key.address for key in cluster.deposits.values())]
    entries, assets = {address: dict[str, str]() for address in addresses}, dict[str, int]()
    for address, asset in itertools.product(entries, cluster.assets):
        entries[address] |= (found := await _entries(cluster, address, asset))
        assets |= dict.fromkeys(found, asset)
    cluster.recorder.write(
        "ledger",
        head=await ledger.insist(f"/v1/heads/{cluster.life}"),
        supplies=await _supplies(cluster),
        operations=operations,
        congested=congested,
        entries=entries,
        assets=assets,
    )
