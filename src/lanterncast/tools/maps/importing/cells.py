"""The sites that a cell of neighbours names.

Marks part its entries, and an entry is an id with perhaps a remark in brackets. An id among other words is
never believed, since nothing tells `Elm Wifi`, a site with a remark, from `Oak Park`, which the file lacks.
"""

import re
from collections.abc import Callable, Iterator
from typing import NamedTuple

from lanterncast.tools.maps.importing.fields import text_of
from lanterncast.tools.maps.importing.names import Names, loosely, ungrouped
from lanterncast.tools.maps.importing.survey import Roof

_OUTSIDE_BRACKETS = r"(?![^()]{0,100}\))"
_MARKS = tuple(f"{mark}{_OUTSIDE_BRACKETS}" for mark in ("[;|]", ", ", ","))
_AFTER_A_REMARK = r"(?<=\)) (?!\()"
_MARK = re.compile(f"[;|,\n]{_OUTSIDE_BRACKETS}")
_REMARKED = re.compile(r"([^()]+)((?:\((?:[^()]|\([^()]*\))*\) ?)+)")
_QUOTES = "[]'\" "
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
        self._sites = Names(roofs)
        self._aliases = {roof.id: roof.aliases for roof in roofs}
        self._ids_have_spaces = any(" " in roof.id for roof in roofs)
        self._before_brackets = {
            loosely(name.partition("(")[0].strip()) for name in self.names if "(" in name
        }
        self.ids_have_brackets = bool(self._before_brackets)
        self._by_words: dict[Callable[[str], Words], dict[Words, set[str]]] = {}

    def entries(self, value: object, *, column_has_marks: bool) -> list[Entry]:
        """Spaces part only what cannot be one name: words that all have digits, or a plain list of ids."""
        if isinstance(value, str) and text_of(value) not in self.names:
            value = value.strip().replace("\n", ";")
        spaces_part_ids = not (column_has_marks or self._ids_have_spaces)
        spaces_part_codes = not has_marks(value)

        def is_list(words: list[str]) -> bool:
            are_codes = spaces_part_codes and all(re.search(r"\d", word) for word in words)
            return are_codes or (spaces_part_ids and all(map(self.is_name, words)))

        return self._entries(text_of(value), (*_MARKS, _AFTER_A_REMARK), is_list)

    def pieces(self, value: object) -> Iterator[Entry]:
        """Whatever may be an id, in a cell that is not known to hold neighbours."""
        text = text_of(value)
        return map(Entry, filter(None, self._parted(text, _MARKS if has_marks(text) else (" ",))))

    def names_of(self, site: str) -> set[str]:
        return {site, *self._aliases.get(site, ())}

    def is_name(self, text: str) -> bool:
        return bool(text and self._sites.meant(text))

    def is_other(self, text: str, owner: str) -> bool:
        return bool(self.meant(text) - self.meant(owner))

    def meant(self, text: str) -> set[int]:
        return self._sites.meant(text) if text else set()

    def among_words(self, text: str) -> set[str]:
        """The names that stand in a text as words of their own."""
        return self._within(text, _spaced)

    def anywhere_in(self, text: str) -> set[str]:
        """Also those that only some sign parts from the rest, as in `n1/n3`."""
        return self._within(text, _unsigned)

    def _within(self, text: str, words_of: Callable[[str], Words]) -> set[str]:
        if words_of not in self._by_words:
            self._by_words[words_of] = {}
            for name in self.names:
                self._by_words[words_of].setdefault(words_of(name), set()).add(name)
        known, words = self._by_words[words_of], words_of(text)
        runs = (words[at : at + more + 1] for at in range(len(words)) for more in range(_MOST_WORDS))
        return {name for run in runs for name in known.get(run, ())}

    def _entries(
        self, text: str, marks: tuple[str, ...], is_list: Callable[[list[str]], bool]
    ) -> list[Entry]:
        """Each stretch is tried as one id before it is parted further, and as a grouped number only after."""
        if text in self.names or not text:
            return [Entry(text)] if text else []
        name, remark = self._remarked(text)
        if name in self.names:
            return [Entry(name, remark)]
        if marks:
            found = [
                entry for part in _split(marks[0], text) for entry in self._entries(part, marks[1:], is_list)
            ]
        else:
            words = _split(" ", name)
            is_one = not is_list(words) or (self.is_name(name) and not self.names.issuperset(words))
            *others, last = [name] if is_one else words
            found = [*map(Entry, others), Entry(last, remark)]
        if marks == (_AFTER_A_REMARK,) and found[1:] and not is_list([each.name for each in found]):
            found = [Entry(name, remark)]
        is_grouped = ungrouped(name) in self.names and not all(each.name in self.names for each in found)
        return [Entry(ungrouped(name), remark)] if is_grouped else found

    def _remarked(self, text: str) -> Entry:
        """Beside `Oak (north)`, `Oak (south)` has no remark."""
        head, _, rest = text.rpartition("(")
        if "(" in head and head.strip() in self.names and rest.endswith(")"):
            return Entry(head.strip(), f"({rest}")
        found = _REMARKED.fullmatch(text)
        name = found[1].strip(_QUOTES) if found else ""
        ends = map(loosely, [name] if name in self.names else [name, name.rpartition(" ")[2]])
        return (
            Entry(name, found[2])
            if found and name and self._before_brackets.isdisjoint(ends)
            else Entry(text)
        )

    def _parted(self, text: str, marks: tuple[str, ...]) -> list[str]:
        """At each kind of mark in turn, unless it is one id, perhaps with its digits grouped."""
        if text in self.names or not marks:
            return [text]
        parts = [name for part in _split(marks[0], text) for name in self._parted(part, marks[1:])]
        is_grouped = ungrouped(text) in self.names and not self.names.issuperset(parts)
        return [ungrouped(text)] if is_grouped else parts


def _split(mark: str, text: str) -> list[str]:
    return [part.strip(_QUOTES) for part in re.split(mark, text)]


def _spaced(text: str) -> Words:
    return tuple(word.strip(",.:;)]*?!#'\"") for word in re.split(r"[\s(\[]+", text.casefold()))


def _unsigned(text: str) -> Words:
    return tuple(map(loosely, re.findall(r"\w+", text)))
