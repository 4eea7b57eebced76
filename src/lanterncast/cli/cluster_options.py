"""What `run`, `demo`, `setup` and `node` have in common."""

import argparse
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from lanterncast.cli.arguments import add_delay, add_planning, between
from lanterncast.emulator.cluster.job import Job
from lanterncast.emulator.cluster.launcher import Ending
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.scenario import MAX_SECONDS, Scenario, load_scenario
from lanterncast.model.signage import MAX_NAME_CHARACTERS, Signage, load_languages, load_places
from lanterncast.protocol.net.config import LOOPBACK, Settings
from lanterncast.system.durable import FOREVER, unsaved_from, whole_spans
from lanterncast.system.scratch import scratch_folder
from lanterncast.tools.follower import Follower

OPEN_ENDED_CAP_MB = 1000


def add_settings(parser: argparse.ArgumentParser, plan_seconds: float | None = None) -> None:
    parser.add_argument(
        "--video",
        action="append",
        default=[],
        metavar="SOURCE",
        help="a file, /dev/videoN, a URL, listen:rtmp://HOST:PORT/live/KEY or listen:srt://HOST:PORT"
        "?passphrase=KEY; give it again for each backup, and a slate last (default: a built-in picture)",
    )
    parser.add_argument(
        "--encoding",
        choices=("auto", "live", "replay"),
        default="auto",
        help="replay encodes a clip once and loops it (default: live on 4 cores or more)",
    )
    parser.add_argument(
        "--record",
        type=_recording_name,
        metavar="FILE",
        help="keep the show in this .webm file, on the head-end's machine; an earlier one is never replaced",
    )
    add_delay(parser)
    add_planning(parser)
    parser.add_argument(
        "--plan-seconds",
        type=between(float, 0.01, 3600),
        default=plan_seconds,
        metavar="S",
        help="search for the first plan (default: 1 s for each 100 relays, from 2 to 10)",
    )
    parser.add_argument(
        "--no-clock-discipline",
        action="store_true",
        help="let relays trust their own clocks, and see them collide",
    )
    parser.add_argument(
        "--publish-map",
        action="store_true",
        help="show where the roofs stand to anybody who reaches the page, with no credential",
    )
    parser.add_argument(
        "--fault-buttons",
        action="store_true",
        help="give the page buttons that kill nodes, cut links and set their loss (always on in `demo`)",
    )
    parser.add_argument("--title", type=_title, metavar="NAME", help="the event's name, for viewers' pages")
    parser.add_argument(
        "--places",
        type=Path,
        metavar="FILE",
        help="each access point's public name, and the address ranges by which /view finds its visitors",
    )
    parser.add_argument(
        "--language",
        type=Path,
        action="append",
        default=[],
        metavar="FILE",
        help="the viewers' phrases in one more language, such as fr.json; may be repeated",
    )


def signage_from(args: argparse.Namespace, mesh: Mesh, earlier: Signage) -> Signage:
    """What is not given stays as it was."""
    return Signage(
        earlier.title if args.title is None else args.title,
        load_places(args.places, mesh.access_point_index) if args.places else earlier.places,
        load_languages(args.language) or earlier.languages,
    )


def _title(given: str) -> str:
    if len(given) > MAX_NAME_CHARACTERS or given.encode(errors="replace").decode() != given:
        raise argparse.ArgumentTypeError(f"it must be text of at most {MAX_NAME_CHARACTERS} characters")
    return given


def settings_from(args: argparse.Namespace, mesh: Mesh, earlier: Settings | None = None) -> Settings:
    return Settings(
        video=_sources(args.video),
        encoding=args.encoding,
        method=args.method,
        reserve=not args.no_reserve,
        whole_layers=args.whole_layers,
        first_plan_seconds=args.plan_seconds or min(max(len(mesh.relays) / 100, 2), 10),
        delay_s=args.delay,
        discipline=not args.no_clock_discipline,
        record=args.record,
        publish_map=args.publish_map,
        fault_buttons=args.fault_buttons,
        signage=signage_from(args, mesh, (earlier or Settings()).signage),
    )


def _recording_name(given: str) -> str:
    if (path := Path(given)).suffix.lower() not in (".webm", ".mkv"):
        raise argparse.ArgumentTypeError("the recording is WebM, so its name must end in .webm or .mkv")
    return str(path.absolute())


def _sources(given: list[str]) -> str | tuple[str, ...] | None:
    """Paths are made absolute, since a cluster's roles may be started elsewhere, as systemd does."""
    if not given:  # What is loaded now is in every relay, and slows its fork.
        return None
    from lanterncast.video.sources.inlets import is_live
    from lanterncast.video.sources.sources import check_forms

    check_forms(given)
    videos = tuple(video if is_live(video) else str(Path(video).absolute()) for video in given)
    return videos if len(videos) > 1 else videos[0]


def add_front(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--port",
        type=between(int, 0, 65535),
        help="of the operator's page (default: 8800, or else any free one)",
    )
    parser.add_argument(
        "--host",
        default=LOOPBACK,
        help="on which the page and the video are served (default: this machine only)",
    )


def add_job(parser: argparse.ArgumentParser, *, required: bool) -> None:
    parser.add_argument("--scenario", type=Path, metavar="FILE", help="without one, runs until interrupted")
    parser.add_argument(
        "--out",
        type=Path,
        metavar="DIR",
        required=required,
        help="for the record; an earlier one there moves to DIR.1, DIR.2 and so on",
    )
    parser.add_argument(
        "--cap-mb",
        type=between(int, 1, 1 << 30),
        metavar="MB",
        help=f"for this record, and for earlier ones (default: {OPEN_ENDED_CAP_MB} without a scenario)",
    )
    parser.add_argument(
        "--state",
        type=Path,
        metavar="DIR",
        help="keep the store here, for later runs too (default for `node`: FOLDER/store)",
    )


def job_from(
    args: argparse.Namespace, mesh: Mesh, controllers: int | None, head_ends: int | None = None
) -> Job:
    cap_mb = args.cap_mb or (None if args.scenario else OPEN_ENDED_CAP_MB)
    return Job(_scenario_from(args, mesh, controllers, head_ends), args.out, cap_mb and cap_mb * 1_000_000)


def _scenario_from(
    args: argparse.Namespace, mesh: Mesh, controllers: int | None, head_ends: int | None
) -> Scenario:
    if args.scenario is None:
        return Scenario(MAX_SECONDS, controllers=controllers or 3, head_ends=head_ends or 1)
    scenario = load_scenario(args.scenario, mesh, head_ends)
    if controllers not in (None, scenario.controllers):
        raise UserError(f"{args.scenario} is for {scenario.controllers} controllers, not {controllers}")
    return scenario


@contextmanager
def state_dir(kept: Path | None) -> Iterator[Path]:
    if kept is None:
        with scratch_folder() as folder:
            yield folder
    else:
        kept.mkdir(parents=True, exist_ok=True)
        yield kept.resolve()


def audit_and_report(ending: Ending, job: Job, follower: Follower | None = None, *, as_json: bool) -> int:
    """An interrupt is the proper end of an open-ended run."""
    from lanterncast.cli.audit_command import audit_and_print

    if not ending.counted:
        raise KeyboardInterrupt
    if ending.record and (code := audit_and_print(ending.record, as_json, follower)):
        return code
    return report_beside_the_audit(ending) or (130 if ending.interrupted and not job.open_ended else 0)


def report_without_an_audit(ending: Ending) -> int:
    from lanterncast.record.history_cap import MAX_OUTAGE_S

    if not ending.breach_seen and round(ending.outage_s, 6) > MAX_OUTAGE_S:
        ending = ending._replace(breach_seen=f"an outage of at least {ending.outage_s:.2f} s")
    return report_beside_the_audit(ending)


def report_beside_the_audit(ending: Ending) -> int:
    """What the run itself knows, though its record may lack it. Returns the exit code."""
    if ending.breach_seen:
        print(f"lanterncast: A PROMISE WAS BROKEN by {ending.breach_seen}, as the run saw", file=sys.stderr)
        return 1
    if not ending.record:
        raise UserError(f"no record could be saved in {ending.out}")
    closed = any(end == FOREVER for _, end in whole_spans(ending.record, "main"))
    air_end = max((end for _, end in whole_spans(ending.record, "air")), default=0)
    if not closed or air_end <= ending.last_frame or unsaved_from(ending.record, "air") is not None:
        print(f"lanterncast: the end of the record could not be saved in {ending.out}", file=sys.stderr)
        return 2
    return 0
