"""A printable sheet with a QR code for each access point's page."""

from collections.abc import Iterator, Mapping, Sequence
from html import escape
from urllib.parse import urlsplit

import segno

from lanterncast.model.errors import UserError
from lanterncast.model.signage import Signage
from lanterncast.nodes.relay.viewers.links import is_found, path_to, searchable
from lanterncast.protocol.net.config import Address

POLICY = "default-src 'none'; img-src data:; style-src 'unsafe-inline'; form-action 'self'"
LONGEST_ADDRESS = 200

_STYLE = """
body{margin:16px;font:16px/1.4 system-ui,sans-serif;color:#000;background:#fff}
label{display:block;margin:8px 0}input,button{font:inherit;padding:6px;box-sizing:border-box}
input{display:block;width:100%;max-width:30em}form{margin-bottom:16px}strong{color:#b00020}
figure{display:inline-block;box-sizing:border-box;width:62mm;min-height:84mm;margin:0;padding:3mm;
border:1px dashed #999;vertical-align:top;text-align:center;break-inside:avoid;overflow-wrap:break-word}
h2{margin:0;font-size:14pt}p{margin:0}figure p{font-size:9pt}
@page{margin:10mm}@media print{form{display:none}body{margin:0}}
"""


def to_front(
    address: str, served: Sequence[str], names: Sequence[str], signage: Signage, only: str = ""
) -> Iterator[str]:
    """The page, a code at a time. `address` is the front port as viewers reach it.

    Paper cannot be corrected, so there are codes only if its host and port are among those `served`.
    """
    parts = urlsplit(address := _as_url(address))
    works = _plain(parts.netloc) in map(_plain, served) and not parts.path
    field = _address_field("The address that viewers use", address) + ("" if works else _refusal(served))
    poster = _card(signage.title or "Anywhere, for a poster", f"{address}/view") if works and not only else ""
    return _sheet(dict.fromkeys(names, address if works else ""), signage, field, only, poster)


def to_roofs(
    address: str, roofs: Mapping[str, Address | None], signage: Signage, only: str = ""
) -> Iterator[str]:
    """The same without the emulator, where each code leads straight to its access point's roof.

    `address` stands in for each roof whose own is not known, as when all have the same on their own networks.
    """
    address = address.strip() and _as_url(address)
    field, unnamed = "", sum(place is None for place in roofs.values())
    if unnamed:
        label = "The address at which viewers reach their own roof, such as 192.168.1.1:8800"
        advice = "Scan one code there before you print." if address else "Type it above for their codes."
        field = _address_field(label, address) + (
            f"<p><strong>network.json names no address that a phone could reach for {unnamed:,} of the "
            f"access points.</strong> {advice}</p>"
        )
    return _sheet(
        {name: f"http://{at}" if at else address for name, at in roofs.items()}, signage, field, only
    )


def _as_url(address: str) -> str:
    address = address.strip().rstrip("/")
    address = address if "://" in address else f"http://{address}"
    try:
        parts = urlsplit(address)
    except ValueError as error:
        raise UserError(f"the address is not a URL: {error}") from error
    if parts.scheme not in ("http", "https") or not parts.hostname or len(address) > LONGEST_ADDRESS:
        raise UserError(f"the address must be an http or https URL of at most {LONGEST_ADDRESS} characters")
    return address


def _address_field(label: str, address: str) -> str:
    return f'<label>{label} <input name="address" value="{escape(address)}"></label>'


def _sheet(
    addresses: Mapping[str, str], signage: Signage, field: str, only: str, first_card: str = ""
) -> Iterator[str]:
    """An access point with an empty address gets no code."""
    words = searchable(only).split()
    chosen = [
        name
        for name, address in addresses.items()
        if address and is_found(words, searchable(f"{signage.name_of(name)} {name}"))
    ]
    yield (
        '<!doctype html><html lang="en"><meta charset="utf-8"><link rel="icon" href="data:,">'
        '<meta name="viewport" content="width=device-width, initial-scale=1">'
        f"<title>Links to hand out</title><style>{_STYLE}</style><form><h1>Links to hand out</h1>"
        f"<p>Codes for {len(chosen):,} of {len(addresses):,} access points. "
        f"Print, and cut along the lines.</p>{field}"
        f'<label>Only names that contain <input name="only" value="{escape(only)}"></label>'
        f"<button>Make the codes</button></form>{first_card}"
    )
    for name in chosen:
        yield _card(signage.name_of(name), addresses[name] + path_to("view", name))


def _plain(place: str) -> str:
    return place.casefold().removesuffix(":80")


def _refusal(served: Sequence[str]) -> str:
    advice = "This run serves only its own machine. Start it with --host and an address on their network."
    if served:
        advice = (
            f"This run is known to serve {', '.join(served)}. For another name, open this page by that name."
        )
    return f"<p><strong>Phones cannot get video at this address.</strong> {escape(advice)}</p>"


def _card(name: str, link: str) -> str:
    try:
        code = segno.make_qr(link, error="m").svg_inline(omitsize=True)
    except segno.DataOverflowError:
        code = "<p>This name is too long for a code.</p>"
    return f"<figure><h2>{escape(name)}</h2><p>Scan to watch live</p>{code}<p>{escape(link)}</p></figure>"
