"""J1014 and J1030: what routers and routing daemons print gives one relay for each router, or a refusal."""

import itertools

import pytest

from lanterncast.model.errors import UserError
from tests.maps.test_importing import gateways, noted

A, B, C, D = (f"10.7.0.{n}" for n in (1, 2, 3, 4))
CHAIN = {frozenset(pair) for pair in ((A, B), (B, C), (C, D))}
EDGES = [(A, B, 1, 1), (B, C, 0.9, 0.8), ("172.16.0.3", D, 1, 1)]
EDGES += [(b, a, nlq, lq) for a, b, lq, nlq in EDGES]
OWN = [{"localIP": "192.168.9.1", "remoteIP": B, "linkQuality": 1, "neighborLinkQuality": 1, "linkCost": 1}]
TOPOLOGY = [
    {"lastHopIP": a, "destinationIP": b, "linkQuality": lq, "neighborLinkQuality": nlq, "tcEdgeCost": 1024}
    for a, b, lq, nlq in EDGES
]
MID = [{"main": {"ipAddress": C}, "aliases": [{"ipAddress": "172.16.0.3"}]}]
OLD_MID = [{"ipAddress": C, "aliases": [{"ipAddress": "172.16.0.3"}]}]
HNA = [
    {"destination": "0.0.0.0", "genmask": 0, "gateway": D},
    {"destination": "10.9.0.0", "genmask": 24, "gateway": A},
]
OTHERS = {"neighbors": [{"ipAddress": B}], "interfaces": [{"name": "wlan0", "state": "up"}]}
TEXT = "\n".join(
    [
        "Table: Links\nLocal IP\tRemote IP\tHyst.\tLQ\tNLQ\tCost",
        f"192.168.9.1\t{B}\t0.000\t1.000\t1.000\t1.000\n",
        f"Table: Neighbors\nIP address\tSYM\tMPR\tMPRS\tWill.\t2 Hop Neighbors\n{B}\tYES\tNO\tNO\t3\t1\n",
        "Table: Topology\nDest. IP\tLast hop IP\tLQ\tNLQ\tCost",
        *(f"{b}\t{a}\t{lq:.3f}\t{nlq:.3f}\t{1 / lq / nlq:.3f}" for a, b, lq, nlq in EDGES),
        f"{A}\t{D}\t1.000\t1.000\tINFINITE\n",
        f"Table: HNA\nDestination\tGateway\n0.0.0.0/0\t{D}\n10.9.0.0/24\t{A}\n",
        f"Table: MID\nIP address\tAliases\n{C}\t172.16.0.3;172.16.1.3\n",
        f"Table: Routes\nDestination\tGateway IP\tMetric\tETX\tInterface\n{C}/32\t{B}\t2\t2.389\twlan0\t\n",
    ]
)


def pairs(mesh):
    return {frozenset(mesh.relays[end].id for end in link) for link in mesh.links}


@pytest.mark.parametrize(
    "files",
    [
        [{"links": OWN, "topology": TOPOLOGY, "mid": MID, "hna": HNA} | OTHERS],
        [{"data": [{"links": OWN}, {"topology": TOPOLOGY}, {"mid": OLD_MID}, {"hna": HNA}]}],
        [{"links": OWN}, {"mid": MID}, {"hna": HNA}, {"topology": TOPOLOGY}],
        [TEXT],
        ["HTTP/1.0 200 OK\r\nContent-type: text/plain\r\n\r\n" + TEXT.replace("\n", "\r\n")],
        [TEXT.replace("\n\n", "\n").replace("\t", " ")],
        [TEXT.replace("\t", ",")],
        [TEXT.replace("172.16.0.3;172.16.1.3", "\t172.16.1.3:250.000\t172.16.0.3:250.000")],
        [TEXT.replace("Dest. IP", "Destination IP").replace("NLQ", "ILQ").replace("Cost", "ETX")],
        [TEXT + TEXT, TEXT],
    ],
)
def test_an_olsrd_dump_gives_the_whole_mesh(imported, files):
    mesh, _ = imported(*files)
    assert (pairs(mesh), len(mesh.relays), gateways(mesh)) == (CHAIN, 4, {D})
    b, c = mesh.relay_index[B], mesh.relay_index[C]
    assert mesh.way_loss == {(b, c): 0.2, (c, b): 0.1}


def test_a_table_of_sites_may_know_a_router_by_any_address(imported):
    rows = zip(("oak", "elm", "ash", "fir"), (A, B, "172.16.1.3", D), strict=True)
    sites = "name,ip,lat,lon\n" + "".join(f"{name},{ip},10.00{n},20\n" for n, (name, ip) in enumerate(rows))
    graph = {"protocol": "olsrv1", "nodes": [{"id": C, "local_addresses": ["172.16.1.3"]}, {"id": A}]}
    graph["links"] = [{"source": a, "target": b} for a, b in CHAIN]
    for dump in (TEXT, graph):
        mesh, _ = imported(dump, sites)
        assert (list(mesh.relay_index), mesh.links) == (
            ["oak", "elm", "ash", "fir"],
            ((0, 1), (1, 2), (2, 3)),
        )


def test_without_a_topology_a_routers_interfaces_are_one_relay(imported):
    mesh, notes = imported({"links": [*OWN, OWN[0] | {"localIP": A, "remoteIP": C}]})
    assert len(mesh.relays) == 3
    assert noted(notes, "no topology")
    assert (
        pairs(imported({"links": [{"localIP": a, "remoteIP": b} for a, b in sorted(map(sorted, CHAIN))]})[0])
        == CHAIN
    )


def test_a_dump_that_was_cut_short_is_refused(imported):
    with pytest.raises(UserError, match=r"table Topology: .* has 3 cells"):
        imported(TEXT[: TEXT.index("\t1.000\tINFINITE")])


@pytest.mark.parametrize(
    "text",
    [
        "Table: Wifi\nfrom,to\noak,elm\n\nTable: Clients\nwho,where\nx,y\n",
        "from,to,loss\noak,elm,0.1\nfrom,to,etx\nelm,ash,1\n",
        f"from,to\n{A},{B}\n{B},{C}\n\nIP address,SYM\n{B},YES\n",
        "from,to\noak,elm\nto,from\nelm,ash\n",
        "from,to\noak,elm\n\nsource,target\nelm,ash\n",
        "id,lat,lon\noak,10,20\nelm,10.001,20\n\nsource,target\noak,elm\n",
        "source,target,type\noak,elm,wifi\nid,lat,lon\noak,10,20\n",
    ],
)
def test_other_files_of_several_tables_are_refused(imported, text):
    with pytest.raises(UserError, match=r"table.* a file of its own"):
        imported(text)


def test_a_usual_name_does_not_win_over_a_list_that_reaches_further(imported):
    near, far = [{"source": A, "target": B}], [{"source": a, "target": b} for a, b in CHAIN]
    for key in ("edges", "adjacencies"):
        with pytest.raises(UserError, match=f"'links' .1., '{key}' .3.; give --records"):
            imported({"links": near, key: far})
    assert pairs(imported({"links": near, "edges": far}, records=(("links", "edges"),))[0]) == CHAIN
    assert len(imported({"links": near, "planned_links": far})[0].links) == 1


def stack(version, edges, paired):
    """olsrd2 knows the other address of itself and of its neighbours only."""
    own, other = ("id_10.7.0.{}", "id_fd07::{}")[:: 1 if version == 4 else -1]
    nodes = [
        {"id": own.format(n), "properties": {"type": "node"} | {"dualstack_id": other.format(n)}}
        if n in paired
        else {"id": own.format(n)}
        for n in sorted({n for edge in edges for n in edge})
    ]
    links = [{"source": own.format(a), "target": own.format(b), "cost": 40} for a, b in edges]
    return {"type": "NetworkGraph", "protocol": "olsrv2", "metric": "ff_dat_metric"} | {
        "nodes": nodes,
        "links": links,
    }


LINE = [(1, 2), (2, 3), (3, 4)]


@pytest.mark.parametrize("paired", [(1, 2, 3, 4), (1, 2), ()])
@pytest.mark.parametrize("versions", [(4, 6), (6, 4), (4, 6, 4, 6)])
def test_routers_described_by_ipv4_and_by_ipv6_are_each_one_relay(imported, paired, versions):
    graphs = [stack(version, LINE, paired) for version in versions]
    for files in ([{"type": "NetworkCollection", "collection": graphs}], graphs):
        mesh, _ = imported(*files)
        assert (list(mesh.relay_index), len(mesh.links)) == ([f"id_{name}" for name in (A, B, C, D)], 3)


def test_a_router_with_only_ipv6_joins_the_others(imported):
    mesh, _ = imported(stack(4, LINE, (1, 2, 3, 4)), stack(6, [*LINE, (4, 5)], (1, 2, 3, 4)))
    assert (len(mesh.relays), len(mesh.hops())) == (5, 5)


def test_two_descriptions_that_differ_and_cannot_be_paired_are_asked_about(imported):
    graphs = stack(4, LINE, (1,)), stack(6, [*LINE, (4, 5)], (1,))
    with pytest.raises(UserError, match="4 routers by IPv4 and 5 by IPv6"):
        imported(*graphs)
    assert [len(imported(*graphs, ip_version=ip)[0].relays) for ip in ("4", "6", "both")] == [4, 5, 8]


def test_an_address_that_routers_share_does_not_make_them_one(imported):
    nodes = [{"id": name, "local_addresses": ["192.168.1.1"]} for name in (A, B, C, D)]
    graph = {"protocol": "olsrv1", "nodes": nodes, "links": [{"source": a, "target": b} for a, b in CHAIN]}
    assert pairs(imported(graph)[0]) == CHAIN


def test_batadv_vis_names_neighbours_by_any_interface(imported):
    a, b, b2, c = (f"02:00:00:00:00:0{n}" for n in range(4))
    vis = [
        {"primary": a, "neighbors": [{"router": a, "neighbor": b2, "metric": "2.550"}], "clients": [c]},
        {"primary": b, "secondary": [b2], "neighbors": [{"router": b, "neighbor": c, "metric": "5.000"}]},
    ]
    mesh, _ = imported({"source_version": "2020.0", "algorithm": 4, "vis": vis})
    assert (list(mesh.relay_index), mesh.link_loss) == ([a, b, c], (((0, 1), 0.6078), ((1, 2), 0.8)))


NAMES = ("oak", "elm", "ash")
HEARS = {"oak": ["elm"], "elm": ["oak", "ash"], "ash": ["elm"]}
MACS = {name: f"02:00:00:00:01:0{n}" for n, name in enumerate(NAMES)}
SPOTS = {name: {"lat": f"10.0{n}", "lon": "20.0"} for n, name in enumerate(NAMES)}
"""Too far apart to be linked by distance."""
WOOD = {frozenset(("oak", "elm")), frozenset(("elm", "ash"))}
LIME = {
    name: {"hostname": name, "coordinates": SPOTS[name], "macs": [MACS[name]]}
    | {"links": [MACS[other] for other in HEARS[name]]}
    for name in NAMES
}
SHARED = {name: {"bleachTTL": 20, "author": name, "data": record} for name, record in LIME.items()}
LIME_LINKS = {
    name: {
        "src_loc": {"lat": SPOTS[name]["lat"], "long": "20.0"},
        "links": {o: {"src_mac": MACS[name], "dst_mac": MACS[o], "iface": "wlan0-mesh"} for o in HEARS[name]},
    }
    for name in NAMES
}


def sysinfo(name, **more):
    heard = {
        f"10.0.0.{NAMES.index(o)}": {"hostname": f"{o}.local.mesh", "linkType": "RF"} for o in HEARS[name]
    }
    return {"node": name, **SPOTS[name], "interfaces": [{"name": "wlan0"}], "link_info": heard} | more


@pytest.mark.parametrize(
    "files",
    [
        [{"result": SHARED}],
        [{"result": LIME}],
        [{"data": SHARED, "error": 0}],
        [{"data": {"result": SHARED}}],
        [{"our town": SHARED}],
        [{"jsonrpc": "2.0", "id": 1, "result": [0, {"result": SHARED}]}],
        [{"result": {name: SHARED[name]}} for name in NAMES],
        [{name: LIME[name]} for name in NAMES],
        [LIME[name] for name in NAMES],
        [LIME_LINKS],
        [{"data": LIME_LINKS, "error": 0}, {name: {"coordinates": SPOTS[name]} for name in NAMES}],
        [sysinfo(name) for name in NAMES],
        [{"data": sysinfo(name)} for name in NAMES],
        [sysinfo(name, nodes=[{"name": "far", "ip": A}], hosts=[{"name": "cam", "ip": B}]) for name in NAMES],
        [sysinfo("oak", link_info=[]), sysinfo("elm"), sysinfo("ash", lat="", lon="")],
        [sysinfo("oak"), [sysinfo("elm"), sysinfo("ash")]],
        [{"hostname": name, "neighbors": HEARS[name]} for name in NAMES],
    ],
)
def test_libremesh_and_aredn_answers_give_the_same_mesh_however_they_were_saved(imported, files):
    for order in itertools.permutations(files):
        mesh, _ = imported(*order)
        assert (pairs(mesh), len(mesh.relays)) == (WOOD, 3)


def test_the_user_can_point_inside_a_wrapper(imported):
    assert pairs(imported({"result": SHARED}, records=(("sites", "result"),))[0]) == WOOD


def test_a_map_with_a_name_and_a_centre_is_no_site(imported):
    nodes = [{"id": name} | SPOTS[name] for name in NAMES]
    assert list(imported({"name": "Wood", "lat": 10, "lon": 20, "roofs": nodes})[0].relay_index) == list(
        NAMES
    )
