"""`/view`: the access point that a visitor is led to, and the files that an operator gives for it."""

import json
import re

import pytest

from lanterncast.model.errors import UserError
from lanterncast.model.signage import Place, Signage, built_in_words, load_languages, load_places
from lanterncast.nodes.relay.viewers.links import ENGLISH
from lanterncast.nodes.relay.viewers.poster import MOST_LISTED, Poster
from lanterncast.system.proxies import visitor
from lanterncast.tools.maps.generate import generate_city
from lanterncast.tools.web.front.entrance import Entrance, Ways

PLACES = {
    "ap0": Place("Quay", ("10.0.0.0/8", "2001:db8::/32")),
    "ap1": Place("<Hall>", ("10.17.0.0/16",)),
    "gone": Place(addresses=("10.17.5.0/24",)),
}


@pytest.mark.parametrize(
    ("peer", "headers", "meant"),
    [
        ("10.1.2.3", {}, "ap0"),
        ("10.17.5.9", {}, "ap1"),
        ("::ffff:10.17.0.1", {}, "ap1"),
        ("2001:db8::7", {}, "ap0"),
        ("192.0.2.1", {}, None),
        ("", {}, None),
        ("127.0.0.1", {"x-forwarded-for": "10.17.0.1:443, 10.0.0.1"}, "ap1"),
        ("127.0.0.1", {"forwarded": 'for="[2001:db8::7]:80"'}, "ap0"),
        ("10.1.2.3", {"x-forwarded-for": "unknown"}, None),
    ],
)
def test_the_narrowest_range_of_an_access_point_that_is_there_wins(peer, headers, meant):
    assert Poster(Signage(places=PLACES)).access_point_of(visitor(headers, peer), {"ap0", "ap1"}) == meant


def test_the_front_port_answers_the_posters_link_without_its_http_server():
    mesh = generate_city(MOST_LISTED + 5, 1, access_points=MOST_LISTED + 5)
    ways = Ways(dict.fromkeys(range(len(mesh.relays)), ("roof.test", 9)))
    entrance = Entrance(mesh, lambda: ways, "0.0.0.0", Signage("Night & day", PLACES))

    def ask(peer, query="", **headers):
        return entrance.quick_answer("/view", query, "front.test", headers, lambda: peer)

    assert b"Location: http://roof.test:9/view/ap1?lang=es\r\n" in ask("10.17.0.1", "lang=es")
    chooser = ask("192.0.2.1", **{"accept-language": "de, es-MX;q=0.8"}).decode()
    assert "Night &amp; day" in chooser and "Hay 5 más" in chooser and chooser.count("<li>") == MOST_LISTED
    assert chooser.index("&lt;Hall&gt;") < chooser.index("Quay") < chooser.index(">ap10<")
    assert b"There are 5 more" in ask("192.0.2.1") and ask("10.17.0.1", "q=") is None


@pytest.mark.parametrize(
    ("places", "words"),
    [
        ({"nowhere": {}}, "not in the mesh"),
        ({"a": {"addresses": ["10.0.0/8"]}}, "not a range"),
        ({"a": {"addresses": ["10.0.0.0/8"]}, "b": {"addresses": ["10.1.0.0/8"]}}, "both 'a' and 'b'"),
        ({"a": {"adresses": []}}, "adresses"),
        ({"a": {"name": "x" * 121}}, "120"),
    ],
)
def test_a_bad_file_of_places_is_refused(tmp_path, places, words):
    (path := tmp_path / "places.json").write_text(json.dumps(places))
    with pytest.raises(UserError, match=words):
        load_places(path, {"a", "b"})


@pytest.mark.parametrize(
    ("name", "phrases", "words"),
    [
        ("french.json", {}, "not a language tag"),
        ("fr.json", {"tapp": "x"}, "no phrase 'tapp'"),
        ("fr.json", {"asking": "{debit}"}, "same blanks"),
        ("fr.json", {"tap": 1}, "str"),
    ],
)
def test_a_bad_language_file_is_refused(tmp_path, name, phrases, words):
    (path := tmp_path / name).write_text(json.dumps(phrases))
    with pytest.raises(UserError, match=words):
        load_languages([path])


def test_w1582_accents_matter_neither_to_the_search_nor_to_the_order_and_no_id_may_come_twice(tmp_path):
    places = {"a": Place("Zoo"), "b": Place("Ágora"), "c": Place("campo Añil")}
    poster = Poster(Signage(places=places))
    for typed, found in (("", ["b", "c", "a"]), ("anil", ["c"])):
        assert re.findall(r'"/view/(.)"', poster.chooser(places, ENGLISH, typed).text) == found
    (path := tmp_path / "places.json").write_text('{"a": {"name": "x"}, "a": {}}')
    with pytest.raises(UserError, match="twice"):
        load_places(path, places)


def test_spanish_has_every_phrase_with_the_same_blanks(tmp_path):
    (path := tmp_path / "es-MX.json").write_text(json.dumps(built_in_words("es")))
    assert load_languages([path])["es-mx"].keys() == built_in_words("en").keys()
