"""Checks lanterncast's promises from outside, on new cities and fault schedules. See docs/checking.md."""

import argparse
import json
import os
import random
import sys
import tempfile
import traceback
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from .city import draw_city
from .commands import check_commands
from .crowd import draw_crowd
from .schedule import EPISODES, draw_schedule
from .trial import play
from .verdict import judge_folder

CALM_EVERY = 6  # such a city has churn only, for long enough to count a minute's switches
CALM_SECONDS = 65


def main() -> int:
    args = _arguments()
    with ProcessPoolExecutor(args.jobs) as pool:
        if args.judge:
            jobs = {pool.submit(judge_folder, folder): folder for folder in args.judge}
        else:
            out = args.out or Path(tempfile.mkdtemp(prefix="lanterncast-outside-"))
            print(f"--seed {args.seed}; records are kept in {out}", flush=True)
            seeds = range(args.seed, args.seed + args.cities)
            jobs = {pool.submit(_try_city, out / str(seed), seed, args): out / str(seed) for seed in seeds}
            if not args.no_commands:
                jobs[pool.submit(_try_commands, out / "commands", args.seed)] = out / "commands"
        failed = sum(_tell(jobs[job], job) for job in as_completed(jobs))
    print(f"{failed} of {len(jobs)} broke a promise or could not be judged")
    return 1 if failed else 0


def _arguments():
    parser = argparse.ArgumentParser(prog="python -m tests.outside", description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="of the first city")
    parser.add_argument("--cities", type=int, default=10)
    parser.add_argument("--relays", type=int, help="in each city (default: 40 to 250)")
    parser.add_argument("--controllers", type=int, choices=(3, 5), help="(default: 5 in every third city)")
    parser.add_argument("--seconds", type=int, default=45, help="of air time in each")
    parser.add_argument("--viewers", type=int, default=150, help="real ones, in each")
    parser.add_argument("--episodes", nargs="*", choices=EPISODES, metavar="NAME", help=", ".join(EPISODES))
    parser.add_argument("--encoding", choices=("live", "replay"), help="passed on to run")
    parser.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 8), help="cities at once")
    parser.add_argument("--no-commands", action="store_true", help="skip the checks of the commands")
    parser.add_argument("--out", type=Path, help="a new folder (default: a temporary one)")
    parser.add_argument(
        "--judge", type=Path, nargs="+", metavar="DIR", help="only judge kept trials or records"
    )
    return parser.parse_args()


def _try_city(folder, seed, args):
    mesh = draw_city(seed, args.relays or random.Random(seed).randint(40, 250))
    seconds, episodes = args.seconds, args.episodes
    if episodes is None:
        calm = seed % CALM_EVERY == 0
        seconds, episodes = (CALM_SECONDS, ()) if calm else (seconds, EPISODES)
    schedule = draw_schedule(seed, mesh, seconds, tuple(episodes), args.controllers)
    options = ["--encoding", args.encoding] if args.encoding else []
    play(folder, mesh, schedule, draw_crowd(seed, mesh, seconds, args.viewers), options)
    return judge_folder(folder)


def _try_commands(folder, seed):
    return list(check_commands(folder, seed)), {}


def _tell(folder, job):
    if error := job.exception():
        print("UNJUDGED", folder, "".join(traceback.format_exception(error)), flush=True)
        return True
    breaches, figures = job.result()
    rounded = {key: value and round(float(value), 3) for key, value in figures.items()}
    print("BROKEN" if breaches else "kept  ", folder, json.dumps(rounded))
    details = defaultdict(list)
    for clause, detail in breaches:
        details[clause].append(detail)
    for clause, found in details.items():
        print(f"    {clause} ({len(found)}): {'; '.join(found[:3])}")
    sys.stdout.flush()
    return bool(breaches)


if __name__ == "__main__":
    sys.exit(main())
