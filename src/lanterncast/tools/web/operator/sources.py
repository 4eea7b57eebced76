"""The head-ends' sources, as the operator sees and chooses them. Here they are numbered from 1."""

from collections.abc import Iterator
from typing import Any

from msgspec import Struct

from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json
from lanterncast.record.shows import Lineup, SourceState


class _Choice(Struct, forbid_unknown_fields=True):
    source: int | None


def read_choice(body: str, state: SourceState) -> int | None:
    """Gives a position, or None for the order of preference."""
    if (number := decode_json(body, _Choice, "choice").source) is None:
        return None
    lineup = state.lineup or state.standby_lineup
    if lineup is None or len(lineup.names) < 2:
        raise UserError("there is nothing to choose from: no head-end runs with more than one --video")
    if not 1 <= number <= len(lineup.names):
        raise UserError(f"source must be null, or a number from 1 to {len(lineup.names)}")
    return number - 1


def described(lineup: Lineup | None) -> list[dict[str, Any]]:
    if lineup is None:
        return []
    return [
        {"name": name, "state": standing, "on_air": at == lineup.on_air, "chosen": at == lineup.chosen}
        for at, (name, standing) in enumerate(zip(lineup.names, lineup.standings, strict=True))
    ]


def failed(state: SourceState) -> Iterator[tuple[str, str, str]]:
    """Kind, number and standing of each that does not work. A lone source shows in the pictures instead."""
    for kind, lineup in (("source", state.lineup), ("standby's source", state.standby_lineup)):
        if lineup and (len(lineup.names) > 1 or lineup is state.standby_lineup):
            for number, standing in enumerate(lineup.standings, start=1):
                if standing in ("down", "frozen"):
                    yield kind, str(number), standing


def is_lossy(state: SourceState) -> bool:
    """Of the one on the air."""
    return any(each["on_air"] and each["state"] == "lossy" for each in described(state.lineup))


def backup_on_air(state: SourceState) -> int | None:
    """Its number, unless the operator has chosen it."""
    lineup = state.lineup
    return lineup.on_air + 1 if lineup and lineup.on_air != (lineup.chosen or 0) else None
