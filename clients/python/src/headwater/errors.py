"""What can go wrong. None of these ever means that a submitted transfer failed."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from .replies import Problem


class HeadwaterError(Exception):
    """The base of this package's errors."""

    is_transient = False
    """Whether the same request may work later."""
    done = 0
    """For a call that opens sub-accounts: how many of them, from the first, are open."""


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
    """The member has not proven what it says. That may be true all the same."""


class Unreachable(HeadwaterError):
    """No usable reply came. The request may still have been carried out."""

    is_transient = True


class ApiError(HeadwaterError):
    """The server's error reply. `code` is stable, and `problem` is the whole reply."""

    def __init__(self, status: int, problem: "Problem") -> None:
        super().__init__(f"{problem.code}: {problem.message}")
        self.status, self.problem, self.code = status, problem, problem.code
        self.waiting_for = list(problem.waiting_for)
        self.history_from = problem.history_from
        self.history_from_ms = problem.history_from_ms
        self.head = problem.head
        self.answer = problem.answer
        self.index = problem.index
        self.short = problem.short
        self.resume_from = problem.resume_from
        """For a feed that cannot go on from the cursor given: one that it can go on from."""
        self.is_transient = status in (408, 429, 502, 503)


def require(condition: bool, rule: str, message: str) -> None:
    if not condition:
        raise Invalid(rule, message)
