"""Builds and signs payments from one address."""

import heapq
import math
import secrets
import time
from collections.abc import Sequence

from .address import Address
from .calls import pauses_s
from .client import DELIVERY_S, Client, Rejected, Saved
from .errors import ApiError, HeadwaterError, TooLittle, Unproven, require
from .keys import SecretKey
from .origins import entries_made
from .replies import Unspent
from .transfer import MAX_BLOCKS_AHEAD, MAX_INPUTS, Body, Output, Transfer

VALID_BLOCKS = 180
_PREPARE_S = 600
# Of a longer list only the largest are kept, as any member can list without end.
_KEPT_ENTRIES = 5000
_NONCE_BYTES = 16
# Heights are asked for again after this long, or a block if that is shorter.
_HEIGHTS_LAST_MS = 1000


class Wallet:
    """Spends one `asset` from `address`: by default the coin, from the key's owner-only one.

    It reserves nothing: of two open payments that chose the same entry, one is rejected.
    One key signs for many addresses, so it spends an entry only once the member has shown what
    made it. `own_member` tells the client that its member's word is enough. Any other client
    needs the manifest, which says which head this is.
    """

    def __init__(
        self,
        client: Client,
        key: SecretKey,
        address: str | None = None,
        *,
        asset: int = 0,
        valid_blocks: int = VALID_BLOCKS,
        own_member: bool = False,
    ) -> None:
        fits = type(valid_blocks) is int and 0 < valid_blocks <= MAX_BLOCKS_AHEAD
        require(fits, "Height", f"valid_blocks is a count of blocks, from 1 to {MAX_BLOCKS_AHEAD}")
        self.address = Address.of(key.public) if address is None else Address(address)
        self.asset, self._trust = asset, client._trust
        self._trust.is_own_member |= own_member
        self._is_key_checked = key.public in (self.address.owner, self.address.account)
        self._client, self._key, self._valid_blocks = client, key, valid_blocks
        self._heights, self._head, self._stale_at = (0, 0), "", -math.inf

    def prepare(self, *outputs: Output, timeout_s: float = _PREPARE_S) -> Transfer:
        """Signs a payment and does not send it. Keep its bytes on disk, then `deliver` it.

        A receipt shows every output, so this first saves an entry of the exact sum, with transfers
        to the wallet's own address. If time runs out, the next call goes on from there.
        """
        require(bool(outputs), "OutputCount", "give at least one output")
        needs = sum(output.amount for output in outputs)
        require(needs > 0, "ZeroAmount", "each amount must be above 0")
        self._check_asset(outputs)
        for output in outputs:
            output.check_withdrawal()
        deadline, pauses = time.monotonic() + timeout_s, pauses_s()
        self._payee(self.address, self._head_id())
        outputs = self._in_this_head(outputs)
        self._check_key()
        while True:
            coins = self._gather(needs, deadline)
            rest = sum(coin.amount for coin in coins) - needs
            if len(coins) > MAX_INPUTS:
                if self._merge(coins[:MAX_INPUTS], deadline):
                    continue
            elif not rest and not outputs[-1].reference:
                return self._sign([coin.id for coin in coins], outputs)
            # With no place for random bytes, only an entry made for it keeps this payment apart.
            elif exact := self._merge(coins, deadline, rest):
                return self._sign([exact], outputs)
            time.sleep(max(0, min(next(pauses), deadline - time.monotonic())))

    def cancellation(self, transfer: Transfer) -> Transfer:
        """Returns a prepared payment's inputs to this address. At most one of the two is saved."""
        self._check_asset(transfer.body.outputs)
        amount = sum(output.amount for output in transfer.body.outputs)
        back = self._sign(transfer.body.inputs, [self._back(amount)])
        return back.for_head(transfer.head)

    def _back(self, amount: int) -> Output:
        return Output(amount=amount, asset=self.asset, address=self.address)

    def _check_asset(self, outputs: Sequence[Output]) -> None:
        are_its_own = all(output.asset == self.asset for output in outputs)
        require(are_its_own, "Asset", f"this wallet pays only outputs with asset={self.asset}")

    def _check_key(self) -> None:
        """Only the head knows a key that a `Rekey` has set."""
        if not self._is_key_checked:
            record = self._client.account(self.address).account.record
            self._is_key_checked = record is not None and record.key == self._key.public
        require(self._is_key_checked, "Key", f"the key cannot spend from {self.address}")

    def _in_this_head(self, outputs: Sequence[Output]) -> tuple[Output, ...]:
        if all(output.address.head is None for output in outputs):
            return tuple(outputs)
        head = self._head_id()
        return tuple(
            it.model_copy(update={"address": self._payee(it.address, head)}) for it in outputs
        )

    def _payee(self, address: Address, head: str) -> Address:
        """One that names an earlier head is good once its owner has moved it here."""
        named = address.head
        if named and not head.startswith(named) and self._was_rekeyed(address.signpost(named)):
            return address.in_head(named)
        return address.in_head(head)

    def _was_rekeyed(self, address: Address) -> bool:
        try:
            shown = self._client.account(address)
        except ApiError as error:
            if error.code != "forbidden":
                raise
            return False
        if not (shown.account.record and shown.account.record.rekeys):
            return False
        if not self._trust.is_own_member:
            self._trust.check(
                lambda manifest: shown.verify(manifest, address), shown.signed_headers
            )
        return True

    def _merge(self, coins: Sequence[Unspent], deadline: float, change: int = 0) -> str | None:
        """Saves all but `change` as one entry. None if another payment took one of the coins."""
        # The change goes first, so that the next payment takes that and not this one's entry.
        amounts = (change, sum(coin.amount for coin in coins) - change)
        outputs = [self._back(amount) for amount in amounts if amount]
        # It pays only this address, so neither a lie nor losing track of it costs anything.
        merge = self._sign([coin.id for coin in coins], outputs)
        merged = self._client._deliver(
            merge, min(DELIVERY_S, deadline - time.monotonic()), needs_proof=False
        )
        if isinstance(merged, Rejected) and merged.spent_by:
            return None
        if not isinstance(merged, Saved):
            raise HeadwaterError(f"merging or splitting entries failed; nothing was paid: {merged}")
        return merge.output_id(len(outputs) - 1)

    def _gather(self, needs: int, deadline: float) -> list[Unspent]:
        """Entries that cover `needs`, largest first, or else enough for a merge."""
        coins: list[Unspent] = []
        unchecked: list[Unspent] = []
        has = listed = hoped = 0
        for coin in self._client._entries(self.address, self.asset, deadline):
            unchecked.append(coin)
            listed, hoped = listed + coin.amount, hoped + coin.amount
            if len(unchecked) >= 2 * _KEPT_ENTRIES:
                unchecked = heapq.nlargest(_KEPT_ENTRIES, unchecked, key=lambda it: it.amount)
            if hoped >= needs:
                coins, unchecked = coins + self._proven(unchecked, deadline), []
                has = hoped = sum(it.amount for it in coins)
                if has >= needs or len(coins) > MAX_INPUTS:
                    break
        else:
            if listed < needs:
                raise TooLittle(self.address, listed, needs)
            raise Unproven(
                f"the member has not shown that the entries it lists are at {self.address}, so "
                "nobody was paid: its history or its main ledger is away, or it lies. Use "
                "another, or own_member=True if it is your own"
            )
        coins.sort(key=lambda coin: coin.amount, reverse=True)
        while has - coins[-1].amount >= needs:
            has -= coins.pop().amount
        return coins

    def _proven(self, coins: list[Unspent], deadline: float) -> list[Unspent]:
        if self._trust.is_own_member:
            return coins
        unshown, made = {it.id for it in coins}, dict[str, int]()
        for body in self._client._origins(self.address, [it.id for it in coins], deadline):
            shown = entries_made(body, self.address, self.asset)
            made |= {entry: amount for entry, amount in shown.items() if entry in unshown}
            unshown.difference_update(shown)
            if not unshown:
                break
        return [it for it in coins if made.get(it.id) == it.amount]

    def _sign(self, inputs: Sequence[str], outputs: Sequence[Output]) -> Transfer:
        # Two like payments from the same entries would share an id: both would be told `saved`.
        *others, last = self._in_this_head(outputs)
        last = last.model_copy(
            update={"reference": last.reference or secrets.token_bytes(_NONCE_BYTES)}
        )
        first, final = self._valid_heights()
        body = Body(
            inputs=tuple(inputs), outputs=(*others, last), valid_from=first, valid_until=final
        )
        return body.sign(self._key).for_head(self._head)

    def _head_id(self) -> str:
        self._valid_heights()
        return self._head

    def _valid_heights(self) -> tuple[int, int]:
        if (now := time.monotonic()) >= self._stale_at:
            meant, status = self._trust.meant_head(), self._client.status()
            if meant not in (None, status.head):
                raise Unproven(
                    f"the member is in head {status.head}, and the manifest is of {meant}"
                )
            ledger, first, self._head = status.ledger, status.snapshot_height, status.head
            # An idle head's own height may be far behind the ledger's.
            self._heights = (
                first,
                max(first, ledger.final_height if ledger else 0) + self._valid_blocks,
            )
            self._stale_at = now + min(_HEIGHTS_LAST_MS, ledger.block_ms if ledger else 0) / 1000
        return self._heights
