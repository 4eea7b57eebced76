"""The sites that a cell of neighbours names.

Marks part its entries, and an entry is an id with perhaps a remark in brackets. An id among other words is
never believed, since nothing tells `Elm Wifi`, a site with a remark, from `Oak Park`, which the file lacks.
"""

import re
from collections.abc import Callable, Iterator
from functools import cached_property
from typing import NamedTuple

from lanterncast.maps.importing.fields import text_of
from lanterncast.maps.importing.joining import loosely, ungrouped
from lanterncast.maps.importing.survey import Roof

_OUTSIDE_BRACKETS = r"(?![^()]{0,100}\))"
_MARKS = tuple(f"{mark}{_OUTSIDE_BRACKETS}" for mark in ("[;|]", ", ", ","))
_AFTER_A_REMARK = r"(?<=\))[, ]+(?![ (])"
_MARK = re.compile(f"[;|,\n]{_OUTSIDE_BRACKETS}")
_REMARKED = re.compile(r"([^()]+)\((.*)\)")
_MOST_WORDS = 12
"""Of a name that is looked for among others."""

Words = tuple[str, ...]


class Entry(NamedTuple):
    name: str
    remark: str = ""


def has_marks(value: object) -> bool:
    return isinstance(value, str) and bool(_MARK.search(value.strip()))


class Cells:
    def __init__(self, roofs: list[Roof]) -> None:
        self.names = {name for roof in roofs for name in (roof.id, *roof.aliases)} - {""}
        self._aliases = {roof.id: roof.aliases for roof in roofs}
        self._ids_have_spaces = any(" " in roof.id for roof in roofs)
        self._before_brackets = {roof.id.partition("(")[0].strip() for roof in roofs if "(" in roof.id}
        self._by_words: dict[Callable[[str], Words], dict[Words, set[str]]] = {}

    def entries(self, value: object, *, column_has_marks: bool) -> Iterator[Entry]:
        """Spaces part only what cannot be one name: words that all have digits, or a plain list of ids."""
        if isinstance(value, str) and text_of(value) not in self.names:
            value = value.strip().replace("\n", ";")
        spaces_part_ids = not (column_has_marks or self._ids_have_spaces)
        spaces_part_codes = not has_marks(value)
        for text, remark in self._remarked(text_of(value)):
            found = []
            for name in filter(None, self._parted(text, _MARKS)):
                words = [word.strip("[]'\"") for word in name.split()]
                are_ids = spaces_part_ids and name not in self.names and all(map(self.is_name, words))
                are_codes = spaces_part_codes and all(re.search(r"\d", word) for word in words)
                found += words if are_ids or (are_codes and not self.is_name(name)) else [name]
            yield from (Entry(name, remark if at == len(found) else "") for at, name in enumerate(found, 1))

    def pieces(self, value: object) -> Iterator[Entry]:
        """Whatever may be an id, in a cell that is not known to hold neighbours."""
        text = text_of(value)
        return map(Entry, filter(None, self._parted(text, _MARKS if has_marks(text) else (" ",))))

    def names_of(self, site: str) -> set[str]:
        return {site, *self._aliases.get(site, ())}

    def is_name(self, text: str) -> bool:
        return text in self.names or loosely(text) in self._loose

    def among_words(self, text: str) -> set[str]:
        """The names that stand in a text as words of their own."""
        return self._within(text, _spaced)

    def anywhere_in(self, text: str) -> set[str]:
        """Also those that only some sign parts from the rest, as in `n1/n3`."""
        return self._within(text, _unsigned)

    @cached_property
    def _loose(self) -> set[str]:
        return set(map(loosely, self.names))

    def _within(self, text: str, words_of: Callable[[str], Words]) -> set[str]:
        if words_of not in self._by_words:
            self._by_words[words_of] = {}
            for name in self.names:
                self._by_words[words_of].setdefault(words_of(name), set()).add(name)
        known, words = self._by_words[words_of], words_of(text)
        runs = (words[at : at + more + 1] for at in range(len(words)) for more in range(_MOST_WORDS))
        return {name for run in runs for name in known.get(run, ())}

    def _remarked(self, text: str) -> Iterator[tuple[str, str]]:
        """Each stretch, with the remark that ends it. Beside `Oak (north)`, `Oak (south)` has none."""
        for part in self._parted(text, (_MARKS[0], _AFTER_A_REMARK)):
            found = None if part in self.names else _REMARKED.fullmatch(part)
            stem = found[1].strip("[]'\" ") if found else ""
            yield (stem, found[2]) if found and stem not in self._before_brackets else (part, "")

    def _parted(self, text: str, marks: tuple[str, ...]) -> list[str]:
        """At each kind of mark in turn, unless it is one id, perhaps with its digits grouped."""
        if text in self.names or not marks:
            return [text]
        parts = [part.strip("[]'\" ") for part in re.split(marks[0], text)]
        parts = [name for part in parts for name in self._parted(part, marks[1:])]
        is_grouped = ungrouped(text) in self.names and not self.names.issuperset(parts)
        return [ungrouped(text)] if is_grouped else parts


def _spaced(text: str) -> Words:
    return tuple(word.strip(",.:;)]*?!#'\"") for word in re.split(r"[\s(\[]+", text.casefold()))


def _unsigned(text: str) -> Words:
    return tuple(map(loosely, re.findall(r"\w+", text)))
