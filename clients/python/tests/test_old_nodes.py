"""A node before 0.8.0 calls new bytes `rejected`, though its head can save them later."""

import pytest
from headwater import Body, Client, Link, Output, Rekey, Saved
from test_retries import ADDRESS, KEY, answer, scripted_node

HEAD = "02" * 32


def paying(**fields):
    outputs = (Output(amount=1, **fields),)
    return Body(inputs=("01" * 32,), outputs=outputs, valid_from=None, valid_until=None)


@pytest.mark.parametrize(
    "body",
    [
        paying(address=ADDRESS.sub_account(1)),
        paying(address=ADDRESS, asset=1),
        Link(**{"book": ADDRESS, "from": ADDRESS}).body(HEAD, "00" * 32),
        Rekey(account=ADDRESS, key=None).body(HEAD, 0),
    ],
)
def test_new_bytes_wait_for_an_old_nodes_upgrade(body):
    transfer = body.sign(KEY)
    with scripted_node() as (url, replies, _), Client(url, "token") as client:
        replies += [answer("rejected", code="undecodable", id=None)] * 3
        replies += [answer("saved", snapshot=7, id=transfer.id)]
        for got in (client.submit(transfer), client.deliver(transfer, timeout_s=0).last):
            assert (got.outcome, got.code) == ("refused", "upgrading")
            assert (got.final, got.can_retry) == (False, True)
        assert client.deliver(transfer) == Saved(transfer.id, 7)
