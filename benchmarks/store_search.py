"""Visits every state of one of the store's models, nearest first."""

from collections import deque
from collections.abc import Callable, Hashable, Iterable
from typing import TypeVar

_State = TypeVar("_State", bound=Hashable)
Label = tuple[object, ...]


class Breach(Exception):
    pass


def search(start: _State, steps: Callable[[_State], Iterable[tuple[Label, _State]]]) -> int:
    """The number of states. A `Breach` from `steps` is raised with the shortest story that leads to it."""
    came_from: dict[_State, tuple[Label, _State] | None] = {start: None}
    queue = deque([start])
    while queue:
        state = queue.popleft()
        try:
            for label, after in steps(state):
                if after not in came_from:
                    came_from[after] = label, state
                    queue.append(after)
        except Breach as breach:
            story = [str(breach)]
            while step := came_from[state]:
                story.append(" ".join(map(str, step[0])))
                state = step[1]
            raise Breach("\n".join(reversed(story))) from None
    return len(came_from)
