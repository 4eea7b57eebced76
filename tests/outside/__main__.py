"""Checks lanterncast's promises from outside, on new cities and fault schedules. See its README.md."""

import argparse
import json
import os
import random
import sys
import tempfile
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from .backhaul import with_backhaul
from .commands import check_commands
from .crowd import draw_crowd
from .disasters import DISASTERS, ODDITIES, TAKEOVERS
from .draw import FIRST_DISASTER_SEED, FIRST_ODD_SEED, FIRST_ROUGH_SEED, FIRST_STANDBY_SEED, draw_trial
from .figures import SHOWN_FACTOR
from .maintenance import with_growth, with_maintenance
from .schedule import EPISODES
from .sides import draw_captions, with_notices
from .trial import play, simulate
from .verdict import judge_folder
from .weather import WEATHER, made_one_way

REAL_TIME = 0.98


def main() -> int:
    args = _arguments()
    with ProcessPoolExecutor(args.jobs) as pool:
        if args.judge:
            jobs = {pool.submit(judge_folder, folder): folder for folder in args.judge}
        else:
            out = args.out or Path(tempfile.mkdtemp(prefix="lanterncast-outside-"))
            first, seeds = _seeds(args.seed, args.cities)
            args.one_way |= args.seed is None and first % 2 == 1
            how = " with --one-way" * args.one_way
            print(f"from seed {first}{how}; records are kept in {out}, each under its seed", flush=True)
            jobs = {pool.submit(_try_city, out / str(seed), seed, args): out / str(seed) for seed in seeds}
            if not args.no_commands:
                jobs[pool.submit(_try_commands, out / "commands", first)] = out / "commands"
        failed = sum(_tell(jobs[job], job) for job in as_completed(jobs))
    judged = [job.result() for job in jobs if not job.exception()]
    slow = sum(_slow(figures) for _, figures in judged)
    clauses = Counter(clause for breaches, _ in judged for clause in {breach.clause for breach in breaches})
    outage_s = max((figures.get("unexcused_outage_s", 0) for _, figures in judged), default=0)
    unshown = sum(_slow(figures, SHOWN_FACTOR) for _, figures in judged)
    passed = not failed and not unshown and not (slow and args.real_time)
    print(
        f"{'PASSED' if passed else 'FAILED'}: {failed} of {len(jobs)} broke a promise or could not be judged"
        f"; {slow} ran slower than real time, {unshown} of them too slow to show promise 4"
        f"; longest unexcused outage {outage_s} s; trials by clause {dict(clauses)}"
    )
    return 0 if passed else 1


def _arguments():
    parser = argparse.ArgumentParser(prog="python -m tests.outside", description=__doc__)
    parser.add_argument(
        "--seed",
        type=int,
        help=f"of the first city; disasters begin at {FIRST_DISASTER_SEED}, rough cities at "
        f"{FIRST_ROUGH_SEED}, oddities at {FIRST_ODD_SEED} and two head-ends at {FIRST_STANDBY_SEED} "
        "(default: a fifth of each)",
    )
    parser.add_argument("--cities", type=int, default=10)
    parser.add_argument(
        "--relays",
        type=int,
        help="in each city (default: 40 to 250; 120 to 400 in disasters; 60 to 300 if rough)",
    )
    parser.add_argument("--controllers", type=int, choices=(3, 5), help="(default: 5 in every third city)")
    parser.add_argument("--seconds", type=int, help="of air time in each (default: 45; 60 in the others)")
    parser.add_argument("--viewers", type=int, default=150, help="real ones, in each")
    parser.add_argument(
        "--episodes",
        nargs="*",
        choices=EPISODES + DISASTERS + ODDITIES + TAKEOVERS + WEATHER,
        metavar="NAME",
        help=f"{', '.join(EPISODES)}; or disasters: {', '.join(DISASTERS + ODDITIES + TAKEOVERS)}; "
        f"or weather: {', '.join(WEATHER)}",
    )
    parser.add_argument(
        "--one-way",
        action="store_true",
        help="loss differs by direction (default: in half the runs with no --seed)",
    )
    parser.add_argument("--maintenance", action="store_true", help="also drain and undrain relays")
    parser.add_argument("--growth", action="store_true", help="also add roofs, links and gateways")
    parser.add_argument("--backhaul", action="store_true", help="also draw backhaul links, and their faults")
    parser.add_argument("--notices", action="store_true", help="also give notices, and send captions")
    parser.add_argument("--simulate", action="store_true", help="on the virtual clock: no viewers or signals")
    parser.add_argument("--encoding", choices=("live", "replay"), help="passed on to run")
    parser.add_argument("--real-time", action="store_true", help="fail a trial that ran slower than that")
    parser.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 8), help="cities at once")
    parser.add_argument("--no-commands", action="store_true", help="skip the checks of the commands")
    parser.add_argument("--out", type=Path, help="a new folder (default: a temporary one)")
    parser.add_argument(
        "--judge", type=Path, nargs="+", metavar="DIR", help="only judge kept trials or records"
    )
    args = parser.parse_args()
    if len({(name in EPISODES, name in WEATHER) for name in args.episodes or ()}) > 1:
        parser.error("--episodes takes everyday faults, disasters or weather, not a mixture")
    return args


def _seeds(first, count):
    if first is not None:
        return first, range(first, first + count)
    first = random.randrange(FIRST_DISASTER_SEED - count)
    return first, [first + place // 5 + place % 5 * FIRST_DISASTER_SEED for place in range(count)]


def _try_city(folder, seed, args):
    mesh, schedule = draw_trial(seed, args.relays, args.seconds, args.episodes, args.controllers)
    if args.one_way:
        mesh, schedule = made_one_way(seed, mesh, schedule)
    if args.backhaul:
        mesh, schedule = with_backhaul(seed, mesh, schedule)
    if args.maintenance:
        schedule = with_maintenance(seed, mesh, schedule)
    if args.growth:
        schedule = with_growth(seed, mesh, schedule)
    if args.notices:
        schedule = with_notices(seed, mesh, schedule)
    if args.simulate:
        simulate(folder, mesh, schedule)
    else:
        crowd = draw_crowd(seed, mesh, schedule.header["seconds"], args.viewers)
        options = ["--encoding", args.encoding] if args.encoding else []
        if len(mesh["relays"]) <= 250 and any(
            order["target"].startswith("lc ") for order in schedule.signals
        ):
            options += ["--shards", "3"]  # so that the rest of the city goes on
        captions = draw_captions(schedule.header["seconds"]) if args.notices else ()
        play(folder, mesh, schedule, crowd, options, captions)
    return judge_folder(folder)


def _try_commands(folder, seed):
    return list(check_commands(folder, seed)), {}


def _slow(figures, factor=REAL_TIME):
    return figures.get("real_time_factor", 1) < factor


def _tell(folder, job):
    if error := job.exception():
        print("UNJUDGED", folder, "".join(traceback.format_exception(error)), flush=True)
        return True
    breaches, figures = job.result()
    rounded = {key: None if value is None else round(float(value), 3) for key, value in figures.items()}
    print("BROKEN" if breaches else "slow  " if _slow(figures) else "kept  ", folder, json.dumps(rounded))
    details = defaultdict(list)
    for clause, detail in breaches:
        details[clause].append(detail)
    for clause, found in details.items():
        print(f"    {clause} ({len(found)}): {'; '.join(found[:3])}")
    sys.stdout.flush()
    return bool(breaches)


if __name__ == "__main__":
    sys.exit(main())
