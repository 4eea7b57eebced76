"""G103: no part of a source's password reaches the page, the log or an error."""

import socket

import pytest

from lanterncast.model.errors import UserError
from lanterncast.video.sources.inlets import name_of, public_name
from lanterncast.video.sources.sources import check_source

FORMS = [
    "127.0.0.1:sesame/sesame@{}/stage",
    "127.0.0.1:sesame?sesame@{}/stage",
    "127.0.0.1:sesame#sesame@{}/stage",
    "me:[sesame]@{}/stage",
    "me:sesame\N{ACCOUNT OF}@{}/stage",
    "me:sesame@sesame@{}/stage",
    "{}/user=me&password=sesame&channel=1",
    "{}/sesame/live.m3u8",
    "{}/live?password=sesame@sesame",
    "{}#sesame",
]


@pytest.mark.parametrize("scheme", ["rtsp", "http", "rtmp"])
@pytest.mark.parametrize("form", FORMS)
def test_g103_no_name_or_error_has_a_password(scheme, form):
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        video = f"{scheme}://" + form.format(f"127.0.0.1:{deaf.getsockname()[1]}")
        assert "sesame" not in name_of(video) + public_name(video)
        with pytest.raises(UserError) as refusal:
            check_source(video)
    assert "sesame" not in str(refusal.value)


@pytest.mark.parametrize("options", ["streamid=stage@harbour&passphrase=sesame", "passphrase=P@sesame"])
def test_g420_nor_does_an_at_sign_among_the_options_of_srt_show_any(options):
    video = f"listen:srt://0.0.0.0:9000?{options}"
    assert "sesame" not in name_of(video) + public_name(video)


def test_g103_a_host_is_named_only_if_it_cannot_be_part_of_a_password():
    assert name_of("rtsp://me:2027/x@camera.test/stage") == "rtsp://..."
    assert name_of("rtsp://me:a@sesame/x@camera.test/stage") == "rtsp://..."
    assert name_of("rtsp://me:sesame@[::1]:554/stage") == "rtsp://[::1]:554"
    assert name_of("https://films.test/@harbour/live.m3u8") == "https://films.test"
