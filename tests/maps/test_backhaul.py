"""W1002: fibre, dish and tunnel links are kept as backhaul, with what the files say of them."""

import json

import pytest

from lanterncast.cli.main import main
from lanterncast.model.backhaul import Backhaul
from lanterncast.model.errors import UserError
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.tools.maps.exports import geojson
from tests.maps.test_importing import gateways, noted

SITES = "id,lat,lon,gateway\noak,10,20,yes\nelm,10.002,20,\nash,10.02,20,\nfir,10.022,20,\n"


def with_fibre(headings, *rows):
    """Radio joins oak to elm and ash to fir. Each row is a fibre from elm to ash."""
    return f"from,to,type,{headings}\noak,elm,wifi\nash,fir,wifi\n" + "".join(
        f"elm,ash,fiber,{r}\n" for r in rows
    )


@pytest.mark.parametrize(
    ("heading", "value", "mbps"),
    [
        ("mbps", "50", 50),
        ("capacity", "50", 50),
        ("Capacity (Mbit/s)", "50", 50),
        ("capacity_mbps", '"1,000"', 1000),
        ("speed_gbps", '"2,5"', 2500),
        ("bandwidthKbps", "50 000", 50),
        ("link_rate_bps", "5e7", 50),
        ("max speed", "1 Gbps", 1000),
        ("speed", "10GbE", 10_000),
        ("speed", "100M", 100),
        ("speed", "1 Gb/s", 1000),
        ("throughput", "12.5 MB/s", 100),
        ("bandwidth", "100/20 Mbit/s", 20),
        ("capacity", "50000000", 50),
        ("tx_rate,rx_rate", "130,65", 65),
        ("from.device.overview.downlinkCapacity", "650000000", 650),
    ],
)
def test_a_capacity_is_read_in_any_usual_unit(imported, heading, value, mbps):
    assert imported(SITES, with_fibre(heading, value))[0].backhaul == (Backhaul((1, 2), mbps),)


@pytest.mark.parametrize(
    ("heading", "value", "delay_ms"),
    [
        ("delay_ms", "4", 4),
        ("latency", "4", 4),
        ("Latency (s)", "0.004", 4),
        ("delay", "250 \N{MICRO SIGN}s", 0.25),
        ("delayUs", "250", 0.25),
        ("rtt_ms", "8", 4),
        ("Latency (RTT)", "8 ms", 4),  # J2861
        ("RTT latency (ms)", "8", 4),
        ("Round-trip delay [ms]", "8", 4),
        ("Latency (ping)", "8 ms", 4),
        ("Latency (under load)", "8 ms", 8),
        ("ping", "8.5ms", 4.25),
    ],
)
def test_so_is_a_delay(imported, heading, value, delay_ms):
    assert imported(SITES, with_fibre(heading, value))[0].backhaul[0].delay_ms == delay_ms


def test_each_direction_keeps_its_loss_and_the_slower_one_gives_the_capacity(imported):
    mesh, _ = imported(SITES, with_fibre("loss,mbps", "2%,100") + "ash,elm,fiber,5%,20\nash,elm,vpn,,10\n")
    assert mesh.backhaul == (Backhaul((1, 2), 20, 0.02, 0.05),)


@pytest.mark.parametrize(("heading", "value"), [("mbps", ""), ("mbps", "0"), ("bandwidth_mhz", "40")])
def test_a_capacity_that_is_not_stated_is_assumed_aloud(imported, heading, value):
    mesh, notes = imported(SITES, with_fibre(heading, value))
    assert mesh.backhaul == (Backhaul((1, 2), 100, assumed=True),)
    assert noted(notes, "no stated capacity carry 100 Mbps") == ["elm to ash"]
    assert imported(SITES, with_fibre(heading, value), backhaul_mbps=30)[0].backhaul == (
        Backhaul((1, 2), 30),
    )


@pytest.mark.parametrize(
    ("heading", "value", "cause"),
    [
        ("capacity", "100000", "several units; give --capacity-unit"),
        ("mbps", "1.000", "decimals or thousands"),
        ("delay", "4000", "past the limit of 2000"),
    ],
)
def test_a_figure_that_could_mean_two_things_is_asked_about(imported, heading, value, cause):
    with pytest.raises(UserError, match=cause):
        imported(SITES, with_fibre(heading, value))


def test_the_user_can_name_the_unit(imported):
    assert imported(SITES, with_fibre("capacity", "100000"), capacity_unit="kbps")[0].backhaul[0].mbps == 100


def test_a_radio_links_capacity_is_left_unread_aloud(imported):
    mesh, notes = imported(SITES, "from,to,mbps\noak,elm,300\nelm,ash,2\n")
    assert (mesh.backhaul, noted(notes, "Radio links' stated capacities")) == ((), [])
    assert (noted(notes, "Slower radio links"), mesh.slow_links) == (["elm to ash"], (((1, 2), 2),))


@pytest.mark.parametrize("frequency", ["60480", "60 GHz", "24"])
def test_a_wireless_link_far_above_wifi_is_a_dish(imported, frequency):
    table = f"from,to,type,frequency\noak,elm,wireless,5745\nelm,ash,wireless,{frequency}\n"
    assert [each.pair for each in imported(SITES, table)[0].backhaul] == [(1, 2)]
    assert imported(SITES, table, radio_types=("60ghz", "24ghz"))[0].backhaul == ()


@pytest.mark.parametrize("key", ["tunnels", "fiber_links", "backhaul"])
def test_a_list_of_cables_is_read_beside_the_links(imported, key):
    document = {"links": [{"source": "oak", "target": "elm"}], key: [{"source": "elm", "target": "ash"}]}
    mesh, _ = imported(SITES, document)
    assert (mesh.links, [each.pair for each in mesh.backhaul]) == (((0, 1),), [(1, 2)])


def test_a_netjson_graph_of_tunnels_is_all_backhaul(imported):
    graphs = [
        {"type": "NetworkGraph", "protocol": protocol, "nodes": [{"id": "elm"}, {"id": other}]}
        | {"links": [{"source": "elm", "target": other, "cost": 1}]}
        for protocol, other in [("OLSR", "oak"), ("OpenVPN Status Log", "ash"), ("WireGuard", "fir")]
    ]
    mesh, _ = imported(SITES, {"type": "NetworkCollection", "collection": graphs})
    assert (mesh.links, [each.pair for each in mesh.backhaul]) == (((0, 1),), [(1, 2), (1, 3)])


def test_two_sites_may_have_both_kinds_of_link(imported):
    mesh, _ = imported(SITES, with_fibre("mbps", "50") + "elm,ash,wifi,\n")
    assert ((1, 2) in mesh.links, len(mesh.backhaul), gateways(mesh)) == (True, 1, {"oak"})


def test_a_part_that_only_backhaul_feeds_is_kept_and_gets_no_gateway(imported):
    mesh, _ = imported(SITES, with_fibre("mbps", "50"), islands="drop")
    assert (gateways(mesh), len(mesh.hops())) == ({"oak"}, 4)


@pytest.mark.parametrize(("heading", "value"), [("mbps", "0.5"), ("loss", "100%"), ("status", "planned")])
def test_backhaul_that_cannot_carry_the_base_layer_feeds_nobody(imported, heading, value):
    assert gateways(imported(SITES, with_fibre(heading, value))[0]) == {"oak"}


def test_a_tunnel_from_a_server_with_no_position_lands_at_a_real_gateway(imported):
    mesh, notes = imported(SITES + "server,,,yes\n", with_fibre("mbps") + "server,ash,vpn,\n")
    assert gateways(mesh) == {"oak", "ash"}
    assert (mesh.backhaul, noted(notes, "Backhaul links to a site")) == ((), ["ash to server"])


def test_an_exported_map_gives_its_backhaul_back(imported):
    mesh, _ = imported(SITES, with_fibre("mbps,delay,loss,loss_back", "50,4,0.01,0.02"))
    idle = Plan(epoch=1, cycle_frames=1, rows=(Row(),) * 4)
    again, _ = imported(geojson(mesh, idle, mesh.origin).decode())
    assert (again.links, again.backhaul) == (mesh.links, mesh.backhaul)


def test_the_command_counts_the_backhaul(tmp_path, capsys):
    (tmp_path / "sites.csv").write_text(SITES)
    (tmp_path / "links.csv").write_text(with_fibre("mbps", ""))
    command = ["import", *(str(tmp_path / name) for name in ("sites.csv", "links.csv"))]
    command += ["--out", str(tmp_path / "mesh.json")]
    assert main(command) == 0
    assert "Backhaul links: 1, with an assumed capacity for 1." in capsys.readouterr().out
    assert (
        main([*command, "--json", "--backhaul-mbps", "20", "--capacity-unit", "Mbps", "--scale", "100"]) == 0
    )
    said = json.loads(capsys.readouterr().out)
    assert said["backhaul_links"] == 1


@pytest.mark.parametrize(
    ("fibre", "dish", "kept"),
    [("100,0%", "1000,40%", (100, 0)), ("100,0%", "1000,10%", (1000, 0.1)), (",0%", "0.5,0%", (100, 0))],
)
def test_j1152_of_two_links_between_two_sites_the_one_that_delivers_most_is_kept(imported, fibre, dish, kept):
    mesh, notes = imported(SITES, with_fibre("mbps,loss", fibre) + f"elm,ash,dish,{dish}\n")
    assert [(each.mbps, each.loss) for each in mesh.backhaul] == [kept]
    assert noted(notes, "only the best") == ["elm to ash"]


@pytest.mark.parametrize("fibre", ["0.5,0%", "100,40%"])
def test_j1152_no_path_leads_over_backhaul_that_is_not_usable(tmp_path, capsys, fibre):
    (tmp_path / "sites.csv").write_text(SITES)
    (tmp_path / "links.csv").write_text(with_fibre("mbps,loss", fibre))
    files = [str(tmp_path / name) for name in ("sites.csv", "links.csv")]
    assert main(["import", *files, "--out", str(tmp_path / "mesh.json"), "--json"]) == 0
    said = json.loads(capsys.readouterr().out)
    assert said["relays_joined"] == 2


def mbps_of(imported, headings, *rows):
    """Each row is a fibre of a chain from oak."""
    pairs = ("oak,elm", "elm,ash", "ash,fir")
    lines = "".join(f"{pair},fiber,{row}\n" for pair, row in zip(pairs, rows, strict=False))
    mesh, _ = imported(SITES, f"from,to,type,{headings}\n{lines}oak,fir,wifi\n")
    return [each.mbps for each in mesh.backhaul]


@pytest.mark.parametrize(
    ("headings", "rows", "mbps"),
    [
        ("capacity", ['"37,5 Mbit/s"', '"2,416 Mbit/s"', "1.250 Mbit/s"], [37.5, 2.416, 1250]),
        ("mbps", ['"2,500"', '"0,75"'], [2.5, 0.75]),
        ("mbps", ["37.5", '"2,416"', "1.000"], [37.5, 2416, 1]),
        ("mbps,loss", ['"2,416","0,5%"'], [2.416]),
        ("capacity", ['"16,5/2,416 Mbit/s"'], [2.416]),
        ("kbps", ["2.048", '"1,544"'], [2.048, 1.544]),
    ],
)
def test_j2037_a_tables_other_figures_tell_decimals_from_thousands(imported, headings, rows, mbps):
    assert mbps_of(imported, headings, *rows) == mbps


def test_j2037_a_comma_that_nothing_explains_is_asked_about(imported):
    with pytest.raises(UserError, match=r"'2,416 Mbit/s' could mean decimals or thousands"):
        mbps_of(imported, "capacity", '"2,416 Mbit/s"', "100 Mbit/s")


@pytest.mark.parametrize(
    "headings",
    [
        "Port speed (Mbps),Upstream speed (Mbps)",
        "Downstream,Upstream",
        "Down (Mbps),Up (Mbps)",
        "Speed (down),Speed (up)",
        "downlink_mbps,uplink_mbps",
        "Download,Upload",
        "DL rate,UL rate",
        "bandwidth_down,bandwidth_up",
        "capacity_ab,capacity_ba",
        "tx_mbps,rx_mbps",
        "Egress bandwidth,Ingress bandwidth",
    ],
)
def test_j2037_the_slower_direction_counts_under_any_usual_heading(imported, headings):
    assert mbps_of(imported, headings, "16,2", "3,50") == [2, 3]


@pytest.mark.parametrize(
    "headings",
    [
        "rx_mbps,tx_mbps",
        "Uplink,Downlink",
        "Ingress (Mbps),Egress (Mbps)",
        "in_rate,out_rate",
        "in_mbps,out_mbps",
        "Ingress rate,Egress rate",
        "rx_throughput,tx_throughput",
        "Bandwidth In,Bandwidth Out",
        "in_bitrate,out_bitrate",
        "Inbound BW (Mbps),Outbound BW (Mbps)",
        "Bandwidth (avg),Bandwidth (peak)",
    ],
)
def test_j2440_j2601_j2602_j2840_j2841_a_column_is_traffic_if_it_is_ever_beside_a_capacity(
    imported, headings
):
    for whole in "capacity", "Rate in Mbps":
        assert mbps_of(imported, f"{whole},{headings}", "1000,2,3", ",16,1", "-,4,9") == [1000, 100, 100]
        assert mbps_of(imported, f"{whole},{headings}", "1000,,", ",16,1", "-,4,9") == [1000, 1, 4]


@pytest.mark.parametrize(
    "traffic",
    [
        "Bandwidth In (Mbps),Bandwidth Out (Mbps)",
        "bw_in_mbps,bw_out_mbps",
        "Average speed,notes",
        "rx_mbps,tx_mbps",
    ],
)
@pytest.mark.parametrize("ways", ["Capacity down,Capacity up", "Downstream,Upstream", "tx_rate,rx_rate"])
def test_j2926_a_capacity_for_each_direction_outdoes_traffic_too(imported, ways, traffic):
    assert mbps_of(imported, f"{ways},{traffic}", "50,10,0.3,0.2", "8,40,0.3,0.2") == [10, 8]


def test_j2926_one_direction_does_not_make_the_other_traffic(imported):
    assert mbps_of(imported, "Downstream,Uplink", "50,10") == [10]


@pytest.mark.parametrize("other", ["Capacity (%)", "Capacity [percent]", "Rate (EUR/month)", "Rate ($)"])
def test_j2926_a_share_or_a_price_is_no_capacity(imported, other):
    assert mbps_of(imported, f"{other},{other.split()[0]} (Mbps)", "20,50") == [50]


@pytest.mark.parametrize("cell", ["unknown", "TBD", "0"])
@pytest.mark.parametrize("headings", ["Down (Mbps),Up (Mbps)", "Downstream,Upstream", "speed,notes"])
def test_j2842_a_capacity_that_is_no_rate_hides_no_other(imported, cell, headings):
    assert mbps_of(imported, f"capacity,{headings}", "1000,,", f"{cell},3,16") == [1000, 3]


@pytest.mark.parametrize(
    "headings",
    [
        "Capacity (A to B),Capacity (B to A)",
        "Mbps \N{DOWNWARDS ARROW},Mbps \N{UPWARDS ARROW}",
        "Speed [north],Speed [south]",
    ],
)
def test_j2843_of_headings_that_read_alike_the_lowest_counts(imported, headings):
    assert mbps_of(imported, headings, "100,3", "10,50", ",7") == [3, 10, 7]


@pytest.mark.parametrize(
    "used", ["Bandwidth (used)", "Mbps [usage]", "Capacity (utilised)", "Rate (traffic)"]
)
def test_j2843_what_is_used_is_never_a_capacity(imported, used):
    assert mbps_of(imported, f"{used},Bandwidth (total)", "0.2,3", "0.1,") == [3, 100]
    assert mbps_of(imported, used, "0.2") == [100]


def test_j2441_a_comma_in_another_column_says_nothing_of_a_point(imported):
    links = "from;to;type;capacity;rtt;loss\noak;fir;wifi;;;0,05\noak;elm;dsl;1.544 Mbps;1.234 ms;\n"
    assert [(each.mbps, each.delay_ms) for each in imported(SITES, links)[0].backhaul] == [(1.544, 0.617)]


@pytest.mark.parametrize(
    "headings",
    [
        "Download speed,Upload speed",
        "tx_rate,rx_rate",
        "Download,Upload",
        "Downstream,Upstream",
        "DS (Mbps),US (Mbps)",
    ],
)
def test_j2442_j2601_the_lowest_of_a_capacity_and_its_two_directions_counts(imported, headings):
    assert mbps_of(imported, f"capacity,{headings}", "100,3,40", "100,40,4", "5,40,40") == [3, 4, 5]


def test_counts_of_traffic_and_flags_are_no_capacity(imported):
    assert mbps_of(imported, "mbps,rx_bytes,up", "16,2,1") == [16]


@pytest.mark.parametrize(
    ("kinds", "is_backhaul"),
    [
        ('11GHz|18 GHz|"10,5 GHz"|PtP 23-GHz|11200 MHz|E-band|802.11ay', True),
        ("Cat6|CAT 5e|cat-6a|10GbE|2.5GbE|GigE|1000BASE-T|10GBase-LR|RJ45|smf-os2|UTP", True),
        ('5GHz|"5,18 GHz"|2.4 GHz|5180 MHz|wifi 80 MHz|802.11ac|wireless bridge', False),
    ],
)
def test_j2037_bands_from_10_ghz_and_ethernets_names_are_backhaul(imported, kinds, is_backhaul):
    for kind in kinds.split("|"):
        mesh, _ = imported(SITES, f"from,to,type\noak,elm,wifi\nelm,ash,{kind}\n")
        assert bool(mesh.backhaul) == is_backhaul, kind


@pytest.mark.parametrize("over_ip", [False, True])
@pytest.mark.parametrize("sites", [SITES, "id,gateway\noak,yes\nelm,\nash,\nfir,\n"])
def test_j2063_a_map_may_be_all_backhaul(imported, sites, over_ip):
    links = "from,to,type,status\noak,elm,fibre,\nelm,ash,WireGuard,\nash,fir,dish,\noak,fir,wifi,planned\n"
    mesh, _ = imported(sites, links, over_ip=over_ip)
    assert not mesh.links and [each.ends for each in mesh.backhaul] == [(0, 1), (1, 2), (2, 3)]
    assert mesh.gateways == (0,) and len({(site.x, site.y) for site in mesh.relays}) == 4


@pytest.mark.parametrize(
    ("capacity", "loss", "notes"), [("2.048", "0,05", 1), ("2.048", "0", 0), ("2.048 kbps", "0,05", 0)]
)
def test_j2741_a_point_that_may_group_thousands_is_not_read_in_silence(imported, capacity, loss, notes):
    links = f"from;to;type;capacity;loss\noak;fir;wifi;;{loss}\noak;elm;dsl;{capacity};\n"
    mesh, said = imported(SITES, links)
    assert [each.mbps for each in mesh.backhaul] == [2.048]
    assert sum("still begins decimals" in note.text for note in said) == notes
