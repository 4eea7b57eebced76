"""`import --over-ip` and `setup --addresses`: from a map to the files of a network with no radio."""

import socket
from contextlib import suppress
from dataclasses import replace

import pytest
from msgspec import structs

from lanterncast.cli.main import main
from lanterncast.emulator.trial.builtin_mesh import village
from lanterncast.model.backhaul import Backhaul
from lanterncast.model.mesh_file import load_mesh, mesh_json
from lanterncast.nodes.relay.viewers.socket_store import listen_for_viewers
from lanterncast.nodes.standalone.network import load_site
from lanterncast.protocol.net.config import Address

CLEAN = "hub 10.0.0.1\nold mill mill.example:9000\nfarm [2001:db8::1]:9001\n"


@pytest.fixture(autouse=True)
def imported(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "sites.csv").write_text("id,x,y,gateway\nhub,0,0,yes\nold mill,300,0,no\nfarm,600,0,no\n")
    (tmp_path / "links.csv").write_text("from,to,capacity,loss\nhub,old mill,80 Mbps,5%\nold mill,farm,,2%\n")
    assert main(["import", "sites.csv", "links.csv", "--over-ip", "--out", "mesh.json"]) == 0


def set_up(text, *options):
    with open("addresses.txt", "w", encoding="utf-8", newline="") as file:
        file.write(text)
    places = "--head-end", "studio", "--controllers", "a", "b", "c"
    return main(["setup", "mesh.json", "--out=net", "--addresses=addresses.txt", *places, *options])


def test_every_link_of_a_map_becomes_backhaul_with_its_own_capacity_and_loss():
    mesh = load_mesh("mesh.json")
    assert not mesh.links and mesh.rates_mbps(mesh.whole_ladder)[-1] == 6
    assert mesh.backhaul == (
        Backhaul((0, 1), 80, 0.05, 0.05),
        Backhaul((1, 2), 100, 0.02, 0.02, assumed=True),
    )


@pytest.mark.parametrize(
    "text",
    [
        CLEAN,
        "\ufeffOur roofs\r\nrelay,address\r\n\r\nhub,10.0.0.1,\r\n"
        '"old mill","MILL.example:9000"\r\n,,\r\nfarm,[2001:DB8::1]:9001',
        "# roofs\nhub;10.0.0.1:8800\n old mill\tmill.example:9000 \n"
        "farm ; [2001:db8:0::1]:9001\nhub 10.0.0.1\n",
        CLEAN.replace("\n", "  # on the roof\n"),
    ],
    ids=["clean", "spreadsheet", "typed", "commented"],
)
def test_a_roof_learns_its_far_ends_and_needs_no_interface_or_rights(text, tmp_path):
    assert set_up(text) == 0
    [path] = tmp_path.glob("net/sites/old_mill*.json")
    site = load_site(path)
    assert [far.address for far in site.far_ends] == [Address("10.0.0.1", 8800), Address("2001:db8::1", 9001)]
    assert site.backhaul_port == site.viewers.port == 9000 and not site.config.has_radio
    units = [unit.read_text() for unit in tmp_path.glob("net/systemd/*relay*")]
    assert len(units) == 3 and not [unit for unit in units if "CAP_" in unit or "--interface" in unit]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (CLEAN.replace("hub ", "Hub "), "no address for relay 'hub'"),
        (CLEAN + "barn 10.0.0.9\n", "line 4: 'barn 10.0.0.9' names no relay"),
        (CLEAN + "hub 10.0.0.9\n", "already has another address"),
        (CLEAN.replace("10.0.0.1", "10.0.0.256"), "'10.0.0.256' is no address"),
        (CLEAN.replace("10.0.0.1", "0.0.0.0:9"), "is no address"),
        (CLEAN.replace("10.0.0.1", "::"), "is no address"),
        (CLEAN.replace(":9000", ":90000"), "is no address"),
        (CLEAN.replace("mill.example:9000", "10.0.0.1"), "give one another port"),
        (CLEAN.replace("mill.example:9000", "studio:8801"), "a head-end or controller takes"),
        (CLEAN.replace("mill.example:9000", "c:8807"), "a head-end or controller takes"),
    ],
)
def test_a_wrong_file_is_refused_with_its_cause_and_nothing_is_written(text, cause, tmp_path, capsys):
    assert set_up(text) == 2 and cause in capsys.readouterr().err and not (tmp_path / "net").exists()


def test_packets_must_fit_a_path_of_1500_bytes(tmp_path, capsys):
    mesh = load_mesh("mesh.json")
    (tmp_path / "mesh.json").write_bytes(
        mesh_json(replace(mesh, radio=structs.replace(mesh.radio, slot_bytes=1453)))
    )
    assert set_up(CLEAN) == 2 and "at most 1452" in capsys.readouterr().err


def test_links_on_the_air_still_need_an_interface_and_their_relays_with_backhaul_keep_true_time(
    tmp_path, capsys
):
    (tmp_path / "mesh.json").write_bytes(mesh_json(replace(village(), backhaul=(Backhaul((1, 10), 20),))))
    assert (
        set_up(text := "r1 10.0.0.1\nr10 10.0.0.2\n") == 2 and "give --interface" in capsys.readouterr().err
    )
    assert set_up(text, "--interface=radio0") == 0
    sites = [load_site(tmp_path / f"net/sites/r{number}.json") for number in range(12)]
    assert [site.id for site in sites if site.config.has_true_time] == ["r1", "r10"]
    assert main(["relay", "net/sites/r10.json"]) == 2 and "give --interface" in capsys.readouterr().err


def test_t2064_an_interfaces_name_keeps_its_capitals(tmp_path):
    assert set_up(CLEAN.replace("2001:db8::1", "FE80::1%enP4p65s0")) == 0
    [path] = tmp_path.glob("net/sites/old_mill*.json")
    assert load_site(path).far_ends[1].address == Address("fe80::1%enP4p65s0", 9001)


def test_t2064_a_roof_takes_viewers_of_both_families(tmp_path):
    assert set_up(CLEAN) == 0
    everywhere = Address(load_site(tmp_path / "net/sites/hub.json").viewers.host, 0)
    with listen_for_viewers(everywhere) as listener:
        for host in ["127.0.0.1", *["::1"] * has_ipv6_loopback()]:
            socket.create_connection((host, listener.getsockname()[1]), 60).close()
        assert (listener.family == socket.AF_INET6) == socket.has_dualstack_ipv6()


def has_ipv6_loopback():
    with suppress(OSError), socket.create_server(("::1", 0), family=socket.AF_INET6):
        return True
    return False


def test_j2063_a_table_may_have_a_column_of_ports(tmp_path):
    assert set_up("Relay;Host;Port\nhub;10.0.0.1;\nold mill;mill.example;9000\nfarm;2001:db8::1;9001\n") == 0
    site = load_site(next(tmp_path.glob("net/sites/old_mill*.json")))
    assert [far.address for far in site.far_ends] == [Address("10.0.0.1", 8800), Address("2001:db8::1", 9001)]
    assert site.backhaul_port == 9000


@pytest.mark.parametrize(
    "text",
    [
        "relay,host,vlan\nhub,10.0.0.1,20\n",
        pytest.param("Roof,IP address,Switch port\nhub,10.0.0.1,3\n", id="J2443"),
        pytest.param("roof host SSH port\nhub 10.0.0.1 22\n", id="J2443-spaces"),
        "relay,host,note\nhub,studio,on the roof\n",
        "# as in /etc/hosts\n10.0.0.1 hub\n",
        "farm 10.0.0.3\nhub = 10.0.0.1\n",
        "relay,host,port\nhub,10.0.0.1,90000\n",
    ],
)
def test_j2063_a_line_in_another_layout_is_named(text, capsys):
    assert set_up(text) == 2
    assert "line 2: " in (said := capsys.readouterr().err) and "names no relay" not in said
