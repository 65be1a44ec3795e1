"""What a caller cannot have meant is refused before anything is signed for it."""

import pytest
from headwater import Address, Body, Client, Invalid, Link, Offer, Output, SecretKey, Wallet
from test_cases import server_that_says

KEY, HEAD = SecretKey.generate(), "02" * 32
OWN, OTHER = Address.of(KEY.public), Address.of(SecretKey.generate().public)
UNIX_TIME = 1_800_000_000


def reserve(until: int, valid_from: int | None) -> object:
    output = Output(amount=1, address=OWN, offer=Offer(taker=OTHER, until=until))
    link = Link(book=OWN, payer=OWN)
    return link.body(HEAD, "00" * 32, ["01" * 32], [output], valid_from=valid_from).sign(KEY)


def test_a_time_a_date_or_a_count_is_no_height() -> None:
    for until, valid_from in [(UNIX_TIME, None), (20270131, None), (20270131, 500), (30, 500)]:
        with pytest.raises(Invalid, match="give a height"):
            reserve(until, valid_from)
    assert reserve(680, 500) and reserve(680, None) and reserve(2_000_500, 500)
    outputs = (Output(amount=1, address=OTHER),)
    for first, last in [(0, UNIX_TIME), (None, 20270131), (500, 20270131)]:
        with pytest.raises(Invalid, match="`valid_until` is a time"):
            Body(inputs=("01" * 32,), outputs=outputs, valid_from=first, valid_until=last).sign(KEY)
    assert reserve(20270131, 20270000)
    assert Link(book=OWN, payer=OWN).body(HEAD, "00" * 32, valid_until=2**60).sign(KEY)


def test_a_wallet_asks_nothing_for_a_mistake() -> None:
    asked: list[int] = []
    with server_that_says("", asked) as url, Client(url, "token") as client:
        for valid_blocks in (0, 1.5, UNIX_TIME):
            with pytest.raises(Invalid, match="count of blocks"):
                Wallet(client, KEY, valid_blocks=valid_blocks)
        named = Output(amount=1, address=Address.of(OTHER.owner, head=HEAD), to_main_ledger=True)
        with pytest.raises(Invalid, match="plain address"):
            Wallet(client, KEY).prepare(named)
    assert not asked
