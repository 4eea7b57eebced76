"""The ways to plan, apart from `search` so that a process can name one without loading the planner."""

from typing import Annotated

from msgspec import Meta

METHODS = ("search", "shortest-path", "greedy-backbone")
OWN_METHOD = r".+:\w+"
"""A user's own scheduler, as `module:function` or `file.py:function`."""

Method = Annotated[str, Meta(pattern=f"^({'|'.join((*METHODS, OWN_METHOD))})$")]
