"""Every check of one record, or of one trial."""

from pathlib import Path

from .airtime import check_airtime
from .backhaul import check_backhaul
from .districts import check_districts, far_from_lone_failures
from .figures import check_figures, check_verdict, recompute
from .hearing import LEAST_BUDGET_SHARE, Hearing
from .ladders import check_ladders
from .maintenance import check_applied, check_drains, check_switched_off, check_taken_back, house_everywhere
from .orders import check_causes, check_named, check_orders
from .record import COVERS, Breach, Record, World, read_lines
from .rescue import check_rescue, rescue_figures
from .service import Service
from .takeover import check_takeovers, takeover_figures
from .testimony import Testimony


def judge(record: Record, trial: Path | None = None) -> tuple[list[Breach], dict]:
    """The breaches and the figures. `trial` is the folder with what was witnessed from outside."""
    house_everywhere(record)
    world = World(record)
    hearing = Hearing(record, world)
    service = Service(record, world, hearing)
    figures = recompute(record, world, hearing, service)
    breaches = [
        *check_airtime(record, world),
        *check_backhaul(record, world),
        *hearing.breaches(),
        *service.breaches(),
        *check_ladders(record, world, hearing, service),
        *check_rescue(record, world, service.starved, service.received),
        *check_districts(record, world, service),
        *check_takeovers(record, world, service.dark),
        *check_drains(record, world, service),
        *check_causes(world),
        *check_applied(record, world),
        *check_taken_back(record, world),
        *check_switched_off(record),
        *check_figures(record, world, service, figures),
        *check_verdict(record),
    ]
    figures |= {
        "relays": len(record.names),
        "faults": len(world.faults),
        "failures_with_far_relays": sum(far.any() for _, far in far_from_lone_failures(record, world)),
        "transmissions": len(record.sent["frame"]),
        "backhaul_packets": len(record.backhaul["frame"]),
        "coded": ((record.sent["seq_from"] >= 0) | (record.sent.get(COVERS[0], -1) >= 0)).sum(),
        "unexcused_outage_s": service.longest_outage_s(service.owed),
        "worst_clock_error_ns": abs(record.sent["error_ns"]).max(initial=0),
        **rescue_figures(record, world),
        **takeover_figures(record, world, service.dark),
    }
    if (factor := record.report["real_time_factor"]) is not None:
        figures["real_time_factor"] = factor  # until a witness says otherwise
    if trial:
        breaches += check_named(record, world, (trial / "record.log").read_text())
    if trial and factor is not None:
        testimony = Testimony(trial, record, world, hearing, service)
        breaches += testimony.breaches()
        shares = hearing.budget_shares()
        figures |= testimony.figures | {"least_budget_share": shares.min()}
        if shares.min() < LEAST_BUDGET_SHARE or shares.max() > 1:
            breaches.append(
                Breach("model layer-budget", f"the layers use {shares.round(3).tolist()} of theirs")
            )
    elif trial:
        header, *script = read_lines(trial / "scenario.jsonl")
        breaches += check_orders(record, world, header, script, [])
        if not record.report["ok"]:
            breaches.append(Breach("simulate audit", str(record.report["breach_counts"])))
    return breaches, figures


def judge_folder(folder: Path) -> tuple[list[Breach], dict]:
    """Takes a trial's folder or a bare record."""
    if (folder / "report.json").exists():
        return judge(Record(folder))
    if not (folder / "record" / "report.json").exists():
        return [Breach("run finishes", f"it left no report; see {folder / 'record.log'}")], {}
    return judge(Record(folder / "record"), folder)
