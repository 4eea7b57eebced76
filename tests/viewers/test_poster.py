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
from lanterncast.tools.web import link_sheet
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
        assert re.findall(r'"/view/(.)"', poster.chooser(places, ENGLISH, {"q": typed}).text) == found
    (path := tmp_path / "places.json").write_text('{"a": {"name": "x"}, "a": {}}')
    with pytest.raises(UserError, match="twice"):
        load_places(path, places)


def test_spanish_has_every_phrase_with_the_same_blanks(tmp_path):
    (path := tmp_path / "es-MX.json").write_text(json.dumps(built_in_words("es")))
    assert load_languages([path])["es-mx"].keys() == built_in_words("en").keys()


@pytest.mark.parametrize(
    "typed", ["St Marys", "st. mary\u2019s", "stmarys", "church mary", "St-Marys", "Bjorns", "mary s"]
)
def test_e2065_a_search_minds_neither_punctuation_nor_the_order_of_words(typed):
    places = {"a": Place("St. Mary's Church (Bjørn's)"), "b": Place("St. Mark's Church")}
    page = Poster(Signage(places=places)).chooser(places, ENGLISH, {"q": typed}).text
    assert re.findall(r'"/view/(.)"', page) == ["a"]


def test_e2065_the_printed_codes_have_the_places_names_and_are_found_by_them():
    roofs = dict.fromkeys(["ap0", "ap1", "ap2"])
    for only, names in (("", ["Quay", "&lt;Hall&gt;", "ap2"]), ("quay", ["Quay"]), ("ap1", ["&lt;Hall&gt;"])):
        sheet = "".join(link_sheet.to_roofs("10.0.0.1", roofs, Signage(places=PLACES), only))
        assert re.findall("<h2>(.*?)</h2>", sheet) == names


def test_e2061_the_chooser_speaks_the_links_language_and_hands_its_choices_on():
    poster, query = Poster(Signage()), {"lang": "ES-mx", "embed": "1", "captions": '"<', "fbclid": "x"}
    page = poster.chooser(["a", "b"], poster.language({"accept-language": "en"}, query), query).text
    assert '<html lang="es"' in page and 'href="/view/a?lang=ES-mx&amp;captions=%22%3C&amp;embed=1"' in page
    fields = re.findall('type="hidden" name="(.*?)" value="(.*?)"', page)
    assert fields == [("lang", "ES-mx"), ("captions", "&quot;&lt;"), ("embed", "1")]


@pytest.mark.parametrize(
    ("name", "tag"),
    [
        ("pt_BR", "pt-br"), ("words-fr", "fr"), ("words_zh_Hant", "zh-hant"), ("words-en.de", "de"),
        ("messages.es_419", "es-419"), ("sr_RS@latin", "sr-latn-rs"), ("FRE", "fr"), ("words-en", "en"),
    ],
)  # fmt: skip
def test_j2063_a_translation_is_taken_as_tools_name_it_and_leave_it(tmp_path, name, tag):
    (path := tmp_path / f"{name}.json").write_text('{"tap": "x", "saver": "", "asking": " ", "best": null}')
    assert load_languages([path]) == {tag: {"tap": "x"}}
    with pytest.raises(UserError, match="both in the language"):
        load_languages([path, tmp_path / f"{tag}.json"])
