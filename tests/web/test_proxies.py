"""A browser's requests, as they arrive through a reverse proxy on the air's machine."""

import pytest

from tests.web.test_operator_port import JSON, KILL, SECRET, ask, run  # noqa: F401

PUBLIC = "festival.example"
PROXIES = {
    "keeps Host": {"Host": PUBLIC, "X-Forwarded-For": "192.0.2.7", "X-Forwarded-Proto": "https"},
    "rewrites Host": {"X-Forwarded-Host": PUBLIC, "X-Forwarded-For": "192.0.2.7"},
    "says only Forwarded": {"Forwarded": f"for=192.0.2.7;host={PUBLIC};proto=https"},
    "says only the scheme": {"X-Forwarded-Proto": "https"},
    "says only Via": {"Via": "1.1 proxy"},
}
BEARER = {"Authorization": f"Bearer {SECRET}"}


@pytest.mark.parametrize("proxy", PROXIES)
def test_g3_through_a_proxy_anyone_looks_and_only_the_credential_acts(run, ask, proxy):  # noqa: F811
    from_page = PROXIES[proxy] | JSON | {"Origin": f"https://{PUBLIC}"}
    assert ask("/status", headers=PROXIES[proxy]).status == 200
    assert ask("/actions", KILL, from_page).status == 401
    assert ask("/actions", KILL, PROXIES[proxy] | JSON).status == 401
    assert not run.world.down_relays()
    assert ask("/actions", KILL, from_page | BEARER).status == 200


@pytest.mark.parametrize("origin", [{}, {"Origin": f"http://{PUBLIC}"}])
def test_g430_the_credential_is_refused_unless_something_shows_that_the_proxy_spoke_https(run, ask, origin):  # noqa: F811
    refusal = ask("/actions", KILL, PROXIES["rewrites Host"] | JSON | BEARER | origin)
    assert refusal.status == 403 and "X-Forwarded-Proto" in refusal.text
    assert not run.world.down_relays()


def test_g3_a_site_that_points_its_name_at_loopback_cannot_pose_as_a_proxy(ask):  # noqa: F811
    """Its script can set any of a proxy's headers, but its browser names this very port in Host."""
    host = f"rebound.example:{ask.port}"
    assert ask("/status", headers={"Host": host, "X-Forwarded-For": "192.0.2.7"}).status == 403


@pytest.mark.parametrize(
    "clear",
    [
        {"X-Forwarded-Proto": "http"},
        {"X-Forwarded-Proto": "HTTP, https"},
        {"Forwarded": "for=192.0.2.7;proto=http"},
    ],
)
def test_g1_a_proxy_that_speaks_plain_http_is_never_asked_for_the_credential(run, ask, clear):  # noqa: F811
    assert ask("/actions", KILL, JSON | clear).status == 403
    refusal = ask("/actions", KILL, JSON | clear | BEARER)
    assert refusal.status == 403 and "replace it" in refusal.text
    assert not run.world.down_relays()
