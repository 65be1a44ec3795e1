"""What can go wrong. None of these ever means that a submitted transfer failed."""

from collections.abc import Sequence


class HeadwaterError(Exception):
    """The base of this package's errors."""

    is_transient = False
    """Whether the same request may work later."""


class Invalid(HeadwaterError, ValueError):
    """A value breaks a rule of the format. `rule` is its name in the test vectors."""

    def __init__(self, rule: str, message: str) -> None:
        super().__init__(message)
        self.rule = rule


class TooLittle(HeadwaterError):
    """The address cannot cover a payment. Nothing was signed."""

    def __init__(self, address: str, has: int, needs: int) -> None:
        super().__init__(f"{address} has {has}, and needs {needs}: deposit more, or pay less")
        self.has = has
        self.needs = needs


class Unproven(HeadwaterError):
    """Too few of the listed entries are shown to be the address's. Nobody was paid."""

    def __init__(self, address: str) -> None:
        super().__init__(
            f"the member has not shown that the entries it lists are at {address}: its history or "
            "its main ledger is away, it is older than release 0.9.0, or it lies. "
            "Use another, or own_member=True if it is your own"
        )


class Unreachable(HeadwaterError):
    """No usable reply came. The request may still have been carried out."""

    is_transient = True


class ApiError(HeadwaterError):
    """The member's error reply. `code` is stable."""

    def __init__(
        self,
        status: int,
        code: str,
        message: str,
        waiting_for: Sequence[int] = (),
        history_from: int | None = None,
        head: str | None = None,
        resume_from: str | None = None,
    ) -> None:
        super().__init__(f"{code}: {message}")
        self.status = status
        self.code = code
        self.waiting_for = list(waiting_for)
        self.history_from = history_from
        self.head = head
        self.resume_from = resume_from
        """For a feed that cannot go on from the cursor given: one that it can go on from."""
        self.is_transient = status in (408, 429, 502, 503)


def require(condition: bool, rule: str, message: str) -> None:
    if not condition:
        raise Invalid(rule, message)
