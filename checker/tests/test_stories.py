"""Each story on real processes. They mostly wait for blocks, so several are told at once."""

import asyncio
from pathlib import Path

import pytest

from ..stories import STORIES
from ..stories.stage import tell
from .test_fault_run import binary

AT_ONCE = 4
Outcomes = dict[str, BaseException | None]


async def tell_all(names: list[str], folder: Path) -> Outcomes:
    turns, stories = asyncio.Semaphore(AT_ONCE), {story.__name__: story for story in STORIES}

    async def tell_one(name: str) -> None:
        async with turns:
            (folder / name).mkdir()
            await tell(stories[name], binary(), folder / name)

    return dict(zip(names, await asyncio.gather(*map(tell_one, names), return_exceptions=True), strict=True))


@pytest.fixture(scope="module")
def outcomes(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Outcomes:
    chosen = {item.name for item in request.session.items}
    names = [story.__name__ for story in STORIES if f"test_promises_hold_when[{story.__name__}]" in chosen]
    return asyncio.run(tell_all(names, tmp_path_factory.mktemp("stories")))


@pytest.mark.parametrize("name", [story.__name__ for story in STORIES])
def test_promises_hold_when(outcomes: Outcomes, name: str) -> None:
    if failure := outcomes[name]:
        raise failure
