"""J1015: a link's cost or quality is read on its own scale, or the import asks."""

import pytest

from lanterncast.model.errors import UserError


def graph(costs, **header):
    links = [{"source": f"n{n}", "target": f"n{n + 1}", "cost": cost} for n, cost in enumerate(costs)]
    return header | {"nodes": [{"id": f"n{n}"} for n in range(len(costs) + 1)], "links": links}


def table(heading, values):
    return f"source,target,{heading}\n" + "".join(f"n{n},n{n + 1},{v}\n" for n, v in enumerate(values))


def losses(mesh):
    """Along the chain, in percent. None is a link that was dropped."""
    chain = [(n, n + 1) for n in range(len(mesh.relays) - 1)]
    return [round(100 * dict(mesh.link_loss).get(pair, 0)) if pair in mesh.links else None for pair in chain]


@pytest.mark.parametrize(
    ("file", "expected"),
    [
        (graph([1.02, 2.125, 2.55, 12.75], protocol="batman-adv", metric="TQ"), [2, 53, 61, 92]),
        (graph([1, 2.5, 5.1], metric="tq"), [0, 60, 80]),
        (graph([2.5, 17, 12.75, 51], protocol="B.A.T.M.A.N. advanced", metric=None), [60, 94, 92, None]),
        (graph([1, 3, 5], protocol="batman-adv"), [0, 67, 80]),
        (graph([255, 102, 3], protocol="batman-adv", metric="TQ"), [0, 60, None]),
        (graph([54000, 1000], protocol="batman-adv", metric="throughput"), [0, 0]),
        (table("tq", [1, 2.5, 3.4]), [0, 60, 71]),
        (table("tq", [1.25, "inf"]), [20, None]),
        (table("tq", [229.5, 127.5]), [10, 50]),
        (table("quality", ["63/70", "35/70"]), [10, 50]),
        *((graph([1, 4], protocol=name, metric=""), [0, 50]) for name in ("olsrv1", "olsrd", "OLSR v1")),
        (graph([1024, 1600, 4194304], protocol="olsrv1"), [0, 20, None]),
        (graph([1, 1.5625, 4194304.0], protocol="olsrv1", metric="etx_ff"), [0, 20, None]),
        (graph([0.1, 1.5625, "INFINITE"], protocol="olsrv1", metric="etx_ffeth"), [0, 20, None]),
        (graph([10, 256, 400, 65535], protocol="babeld"), [0, 0, 20, None]),
        (graph([1, 1.5625, 65535], protocol="babel"), [0, 20, None]),
        (graph([40, 2000, 16777215], protocol="olsrv2", metric="ff_dat_metric"), [0, 0, None]),
        (table("lq,nlq,etx", ["1,1,1", "1,0.9,INFINITE"]), [0, None]),
    ],
)
def test_each_daemons_figures_give_the_loss_that_they_mean(imported, file, expected):
    assert losses(imported(file)[0]) == expected


@pytest.mark.parametrize(
    ("file", "scale", "expected"),
    [
        (table("quality", [5, 4, 1]), "5", [0, 20, 80]),
        (table("quality", [1, 2.5, 3.4]), "255/tq", [0, 60, 71]),
        (table("quality", [1, 2.5, 4, 12.5]), "255/tq", [0, 60, 75, 92]),
        (table("tq", [90, 51]), "255", [65, 80]),
        (table("tq", [1, 1, 255]), "255/tq", [0, 0, None]),
        (table("etx", [128, 200]), "128", [0, 20]),
        (table("etx", [1000, 4000]), "1000", [0, 50]),
    ],
)
def test_figures_that_fit_several_scales_are_asked_about(imported, file, scale, expected):
    with pytest.raises(UserError, match="could be on several scales; give --scale"):
        imported(file)
    assert losses(imported(file, scale=scale)[0]) == expected
