"""What the operator has viewers' pages say: the event's name, the places' names, and more languages."""

import ipaddress
import json
import re
from collections import Counter
from collections.abc import Collection, Mapping
from functools import cache
from importlib.resources import files
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct, structs

from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json, read_text
from lanterncast.model.languages import best_language, standard
from lanterncast.model.notices import language_problems

BUILT_IN = ("en", "es")
MAX_NAME_CHARACTERS, MAX_PHRASE_CHARACTERS, MAX_LANGUAGES = 120, 300, 16

Name = Annotated[str, Meta(max_length=MAX_NAME_CHARACTERS)]
Words = dict[str, Annotated[str, Meta(min_length=1, max_length=MAX_PHRASE_CHARACTERS)]]
"""One language's phrases, by key. A phrase may have blanks, such as {name}."""

_BLANK = re.compile(r"\{(\w+)\}")
_BEFORE_THE_TAG = re.compile(r"(?:[a-z]{4,}[-_. ]+)*(?:en\.)?", re.IGNORECASE)
"""In a file's name, as in words-fr, messages.fr and words-en.fr. No tag begins with four letters."""
_SCRIPTS = {"@latin": "-Latn", "@cyrillic": "-Cyrl"}
"""As gettext's tools name them."""


class Place(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """An access point, as the public knows it."""

    name: Name = ""
    addresses: tuple[str, ...] = ()
    """The ranges, such as 10.17.0.0/16, from which its visitors come."""


class Signage(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    title: Name = ""
    places: dict[str, Place] = {}
    """By the access point's id."""
    languages: dict[str, Words] = {}
    """By language tag, in lower case."""

    def name_of(self, access_point: str) -> str:
        return self.places.get(access_point, Place()).name or access_point

    def only_at(self, access_points: Collection[str]) -> "Signage":
        return structs.replace(
            self, places={at: self.places[at] for at in access_points if at in self.places}
        )

    def all_words(self) -> dict[str, Words]:
        """English comes first, and stands in for any phrase that a language lacks."""
        return {
            tag: built_in_words(tag) | self.languages.get(tag, {}) for tag in (*BUILT_IN, *self.languages)
        }


@cache
def built_in_words(tag: str) -> Words:
    """Returns English, named by that tag, for a language that is not built in."""
    if tag not in BUILT_IN:
        return built_in_words(best_language([tag], BUILT_IN) or BUILT_IN[0]) | {"language": tag}
    return dict(json.loads((files("lanterncast") / "tools/web/static" / f"words-{tag}.json").read_bytes()))


def filled(phrase: str, **values: object) -> str:
    return _BLANK.sub(lambda blank: str(values.get(blank[1], blank[0])), phrase)


def load_places(path: Path, access_points: Collection[str]) -> dict[str, Place]:
    places, owners = decode_json(document := read_text(path), dict[str, Place], path), dict[object, str]()
    for name, count in Counter(name for name, _ in json.loads(document, object_pairs_hook=list)).items():
        if count > 1:
            raise UserError(f"{path}: access point {name!r} is given twice")
    for name, place in places.items():
        if name not in access_points:
            raise UserError(f"{path}: access point {name!r} is not in the mesh")
        for text in place.addresses:
            try:
                owner = owners.setdefault(ipaddress.ip_network(text, strict=False), name)
            except ValueError:
                raise UserError(f"{path}: {text!r} is not a range such as 10.17.0.0/16") from None
            if owner != name:
                raise UserError(f"{path}: both {owner!r} and {name!r} have the range {text}")
    return places


def load_languages(paths: Collection[Path]) -> dict[str, Words]:
    """Each file is named for its language, as fr.json is."""
    if len(paths) > MAX_LANGUAGES:
        raise UserError(f"at most {MAX_LANGUAGES} languages can be added")
    named: dict[str, Path] = {}
    for path in paths:
        if (tag := _language_of(path)) in named:
            raise UserError(f"{named[tag]} and {path} are both in the language {tag!r}")
        named[tag] = path
    return {
        tag: _checked(decode_json(read_text(path), dict[str, object], path), path)
        for tag, path in named.items()
    }


def _language_of(path: Path) -> str:
    tag = _BEFORE_THE_TAG.sub("", path.stem, count=1).replace("_", "-")
    tag = re.sub(r"@\w+$", lambda script: _SCRIPTS.get(script[0], script[0]), tag)
    tag = re.sub(r"(-[A-Z]{2})(-Latn|-Cyrl)$", r"\2\1", tag)
    if any(language_problems([tag])) or standard(tag) == "und":
        raise UserError(
            f"{path}: a language's file is named for it, as fr.json and pt_BR.json are, "
            f"but {path.stem[:40]!r} is not a language tag"
        )
    return standard(tag)


def _checked(phrases: Mapping[str, object], path: Path) -> Words:
    """Translation tools leave a phrase that nobody has translated empty, or null."""
    english, words = built_in_words(BUILT_IN[0]), {}
    for key, phrase in phrases.items():
        if key not in english:
            raise UserError(f"{path}: there is no phrase {key!r}; /static/words-en.json has them all")
        if phrase is None or (isinstance(phrase, str) and not phrase.strip()):
            continue
        if not isinstance(phrase, str) or len(phrase) > MAX_PHRASE_CHARACTERS:
            raise UserError(f"{path}: {key!r} must be a string of at most {MAX_PHRASE_CHARACTERS} characters")
        if set(_BLANK.findall(phrase)) != set(_BLANK.findall(english[key])):
            raise UserError(f"{path}: {key!r} must have the same blanks as {english[key]!r}")
        words[key] = phrase
    return words
