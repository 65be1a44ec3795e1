"""A head goes on without a member, and each owner has what the last snapshot before that gave it."""

from itertools import pairwise

from ..client.codec import Json
from ..client.headers import header_hash
from ..client.proofs import certificate_flaw
from ..client.receipts import receipt_flaw
from ..client.transfers import MadeBy, entry_id, output, sign
from ..harness.service import until
from .stage import Stage, body, new_key, promise

DERIVED_ROUNDS = 65


async def a_member_is_gone_for_good(stage: Stage) -> None:
    *stayers, lost = await stage.open(3)
    cluster, outsider, own, gone = stage.cluster, new_key(), stayers[0].keys["funds"], lost.keys["funds"]
    first_manifest = cluster.manifest
    kept, spare, _, _ = await stage.fund(
        (own.address, 100), (own.address, 20), (gone.address, 300), (outsider.address, 50)
    )
    early = sign(body([kept], [output(60, own.address), output(40, gone.address)]), [own])
    saved_in = await stage.save(early)
    await lost.stop()
    waiting = sign(body([spare], [output(20, stayers[1].keys["funds"].address)]), [own])
    await stage.send(waiting, wait_ms=0)

    for node in stayers:
        order = ["stay", "--without", 2, "--key", node.folder / "funds.key", "--yes"]
        await cluster.insist_on_cli("a stay was ordered", *order, "--url", node.url, "--token-file", node.token_file)
    newest = await stage.save(waiting)
    await cluster.fetch_manifest()
    last = (await stage.head())["certificate"]["header"]
    promise(saved_in <= last["number"] < newest - DERIVED_ROUNDS, f"the life ended on snapshot {last['number']}")

    async def all_paid() -> bool:
        return await stage.on_ledger(outsider.address) > 0

    await until("the outside owner was paid", all_paid)
    paid = [await stage.on_ledger(it.address) for it in (gone, outsider, own)]
    left = [await stage.balance(it.address) for it in (gone, outsider, own)]
    promise((paid, left) == ([340, 50, 0], [0, 0, 60]), f"the ledger has paid {paid}, and the head has {left}")

    rounds: list[Json] = []
    while (at := last["number"] + len(rounds)) < newest:
        rounds += (await stayers[1].insist(f"/v1/history?after={at}"))["rounds"]
    for before, header in pairwise([last, *(it["header"] for it in rounds)]):
        promise(header["previous"] == header_hash(before), f"snapshot {header['number']} follows no other")
    promise(not any(it["transfers"] for it in rounds[:DERIVED_ROUNDS]), "a derived round has a transfer")
    begun = rounds[DERIVED_ROUNDS - 1]["certificate"]
    promise(not (flaw := certificate_flaw(cluster.manifest, begun)), f"the first certificate is invalid: {flaw}")
    promise(certificate_flaw(first_manifest, begun), "signatures alone lead into the new life")
    for transfer in (early, waiting):
        receipt = await stayers[1].insist(f"/v1/transfers/{transfer.id}/receipt")
        promise(not (flaw := receipt_flaw(cluster.manifest, receipt, None)), f"a receipt is invalid: {flaw}")

    late = sign(body([entry_id(MadeBy.TRANSFER, early.id, 0)], [output(60, gone.address)]), [own])
    promise((answer := await stage.send(late)).get("code") == "payee_left", f"a payment to it gets {answer}")
