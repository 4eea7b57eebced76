"""A self-contained page: no script, and nothing fetched. All text is escaped unless it is `Html`."""

from collections.abc import Iterable, Sequence
from html import escape
from importlib.resources import files
from pathlib import Path

from lanterncast.model.errors import UserError
from lanterncast.model.terms import TERMS

_OPENING = (
    '<!doctype html><html lang="en"><meta charset="utf-8"><meta name="generator" content="lanterncast">'
)
_POLICY = "default-src 'none'; style-src 'unsafe-inline'"

BAD = "#ff5c72"
UNREACHABLE = "#4a5572"
_RAMP = ((108, 99, 240), (52, 152, 235), (45, 196, 176), (255, 181, 71), (255, 244, 214))
"""From the base layer to the top one, as on the operator's page."""


class Html(str):
    """Markup that is already safe."""


def tag(name: str, *children: object, **attributes: object) -> Html:
    """Underscores in attribute names become hyphens, and `class_` is `class`."""
    listed = "".join(
        f' {key.rstrip("_").replace("_", "-")}="{_text(value)}"' for key, value in attributes.items()
    )
    return Html(f"<{name}{listed}>{''.join(map(_text, children))}</{name}>")


def _text(value: object) -> str:
    if isinstance(value, Html):
        return value
    return f"{round(value, 3):g}" if isinstance(value, float) else escape(str(value))


def counted(count: int, thing: str) -> str:
    return f"{count:,} {thing}{'s' * (count != 1)}"


def duration(seconds: float) -> str:
    if seconds < 120:
        return f"{round(seconds, 2):g} s"
    hours, minutes = divmod(round(seconds / 60), 60)
    return " ".join([f"{hours:,} h"] * bool(hours) + [f"{minutes} min"] * bool(minutes))


def layer_colour(layers: int, top: int) -> str:
    if layers < 1:
        return BAD if layers == 0 else UNREACHABLE
    at = (0.75 if top == 1 else (layers - 1) / (top - 1)) * (len(_RAMP) - 1)
    low, high = _RAMP[int(at)], _RAMP[min(int(at) + 1, len(_RAMP) - 1)]
    return "#" + "".join(f"{round(a + (b - a) * (at % 1)):02x}" for a, b in zip(low, high, strict=True))


def legend(entries: Iterable[tuple[str, str]]) -> Html:
    """Each entry is a colour and its meaning."""
    keys = (tag("span", tag("i", style=f"background:{colour}"), words) for colour, words in entries)
    return tag("p", *keys, class_="legend")


def layers_legend(top: int, none: str, unreachable: str) -> Html:
    counts = [(layers, counted(layers, "layer")) for layers in range(top, 0, -1)]
    return legend((layer_colour(k, top), words) for k, words in [*counts, (0, none), (-1, unreachable)])


def table(headings: Sequence[str], rows: Iterable[Sequence[object]]) -> Html:
    """On a phone each row becomes a card, so each cell carries its heading."""
    head = tag("thead", tag("tr", *(tag("th", heading) for heading in headings)))
    labelled = (zip(headings, row, strict=True) for row in rows)
    body = (tag("tr", *(tag("td", cell, data_label=name) for name, cell in row)) for row in labelled)
    return tag("div", tag("table", head, tag("tbody", *body)), class_="scrolls")


def glossary(*terms: str, **own: str) -> Html:
    """Says what these of `TERMS` mean, and a page's own."""
    meanings = {term: TERMS[term] for term in terms} | {k.replace("_", " "): text for k, text in own.items()}
    entries = (tag("div", tag("dt", term.capitalize()), tag("dd", text)) for term, text in meanings.items())
    return tag("dl", *entries, class_="terms")


def tiles(figures: Iterable[tuple[str, str]]) -> Html:
    return tag("dl", *(tag("div", tag("dt", name), tag("dd", value)) for name, value in figures))


def section(title: str, note: str, *children: Html) -> Html:
    return tag("section", tag("h2", title), tag("p", note, class_="note") if note else "", *children)


def page(title: str, subtitle: str, sections: Iterable[Html]) -> str:
    style = Html(files("lanterncast.tools.web").joinpath("static/report.css").read_text("utf-8"))
    return (
        f'{_OPENING}<meta http-equiv="Content-Security-Policy" content="{_POLICY}">'
        '<meta name="viewport" content="width=device-width, initial-scale=1">'
        f"{tag('title', f'{title}: {subtitle}')}{tag('style', style)}"
        f"{tag('body', tag('header', tag('h1', title), tag('p', subtitle)), *sections)}</html>\n"
    )


def check_replaceable(path: Path) -> None:
    """Only an earlier page of ours is ever written over."""
    if path.is_dir():
        raise UserError(f"{path} is a folder; give --out the name of a file")
    if not path.parent.is_dir():
        raise UserError(f"{path.parent} is not a folder")
    if path.is_file():
        with path.open("rb") as file:
            if file.read(len(_OPENING)) not in (b"", _OPENING.encode()):
                raise UserError(
                    f"{path} exists and is not a lanterncast page; choose another name with --out"
                )
