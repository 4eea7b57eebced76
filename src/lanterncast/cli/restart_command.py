"""`lanterncast restart`: takes real roofs through drain, restart and undrain, one at a time.

Invariant: no roof is touched until the one before it is back, with every link that worked before. A roof
that is some access point's only way is not drained, since that would only lengthen their wait.
It ends only drains that it gave, in this run or in one that was cut short. The page says which those are.
"""

import argparse
import json
import math
import subprocess
import sys
import time
from typing import Any
from urllib.parse import urlencode

from lanterncast.cli.arguments import between
from lanterncast.cli.remote import Remote, add_remote_arguments
from lanterncast.cli.switching_off import after_drain, guarded, taking_back
from lanterncast.model.alteration import named
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.mesh_file import parse_mesh
from lanterncast.model.resolving import NO_PATH
from lanterncast.model.standing_orders import NO_ROOM
from lanterncast.model.stranding import Failures, Hindrances
from lanterncast.model.waiting_orders import NOT_STORED_YET
from lanterncast.nodes.standalone.setup import site_name
from lanterncast.protocol.net.bulletins import RELAY

DRAIN_TRIES = 10
"""A second apart."""

Status = dict[str, Any]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "program",
        nargs="+",
        metavar="WORD",
        help="after --, the command that restarts a roof. In it {roof} is the roof's id, and {file} the name "
        "of its site file. No shell reads it.",
    )
    which = parser.add_mutually_exclusive_group()
    which.add_argument("--roofs", nargs="+", metavar="ROOF", help="only these (default: all)")
    which.add_argument("--due", action="store_true", help="only those that lack their newest site files")
    which.add_argument("--unless-release", metavar="VERSION", help="only those that do not run this yet")
    parser.add_argument(
        "--patience",
        type=between(float, 1, 86_400),
        default=120,
        metavar="S",
        help="for the command to end, and again for the roof to come back (default %(default)s)",
    )
    parser.add_argument("--dry-run", action="store_true", help="show the order, and whom each would strand")
    add_remote_arguments(parser)


def run(args: argparse.Namespace) -> int:
    cluster = Remote(args)
    if (status := cluster.get("/status"))["emulated"] or not status.get("applying"):
        raise UserError("this restarts real roofs; under the emulator, restart a machine's command")
    if args.due and (trouble := status["applying"].get("trouble")):
        raise UserError(trouble)
    mesh = parse_mesh(json.dumps(cluster.get("/mesh")))
    left = [roof for roof in _own_drains(status) if roof in (args.roofs or mesh.relay_index)]
    chosen = [*_chosen(args, mesh, status), *(roof for roof in left if _is_away(status, roof))]
    stranded = {roof: _stranded_by(cluster, roof) for roof in chosen}
    hops = {mesh.relays[relay].id: count for relay, count in mesh.hops().items()}

    def turn(roof: str) -> tuple[bool, bool, float]:
        """A roof with a new file, or one that is away, may be heard only once those before it have theirs."""
        goes_outwards = args.due or _is_away(status, roof)
        return (
            roof not in left,
            goes_outwards,
            hops.get(roof, math.inf) if goes_outwards else len(stranded[roof]),
        )

    order = sorted(stranded, key=turn)
    done: list[str] = []
    stopped, why, step = None, "", None
    for roof in (roof for roof in left if roof not in order and not args.dry_run):
        _Step(cluster, mesh, roof, roof, args).end_earlier_drain()
    for number, roof in enumerate(order, 1):
        step = _Step(cluster, mesh, roof, f"[{number}/{len(order)}] {roof}", args)
        if args.dry_run:
            step.say(_only_way(stranded[roof]) if stranded[roof] else "strands nobody")
            continue
        if args.due and roof not in left and roof not in cluster.get("/status")["applying"]["files_due"]:
            step.say("is no longer due")
            continue
        try:
            step.take()
        except UserError as error:
            stopped, why = roof, str(error)
            step.say_why_it_stops(why)
            break
        except KeyboardInterrupt:
            step.say_why_it_stops("interrupted")
            raise
        done.append(roof)
    if args.json:
        print(json.dumps({"order": order, "restarted": done, "stopped_at": stopped, "why": why or None}))
    else:
        words = f"restarted {len(done):,} of {len(order):,} roofs"
        words += f", and left {stopped} drained" * bool(step and step.has_drained)
        print("nothing was restarted" if args.dry_run else words)
    return int(stopped is not None)


def _chosen(args: argparse.Namespace, mesh: Mesh, status: Status) -> list[str]:
    if args.due:
        return list(status["applying"]["files_due"])
    roofs = args.roofs or [site.id for relay, site in enumerate(mesh.relays) if relay not in mesh.retired]
    has_it = (each["nodes"] for each in status["releases"] if each["release"] == args.unless_release)
    upgraded = {node for nodes in has_it for node in nodes}
    return [roof for roof in roofs if f"{RELAY} {roof}" not in upgraded]


def _own_drains(status: Status) -> list[str]:
    return list(status.get("drained_by_restart", ()))


def _stranded_by(cluster: Remote, roof: str) -> list[str]:
    return list(cluster.get("/drain?" + urlencode({"relay": roof}))["stranded"])


def _only_way(stranded: list[str]) -> str:
    return f"is the only way to {named(stranded)}, so it is not drained"


def _release_of(status: Status, roof: str) -> dict[str, Any] | None:
    return next((each for each in status["releases"] if f"{RELAY} {roof}" in each["nodes"]), None)


def _is_away(status: Status, roof: str) -> bool:
    return roof in status["believed"]["dead"] or not _release_of(status, roof)


def _troubles(status: Status, roof: str) -> set[str]:
    """A link cannot work while its other end is away, or has yet to get the file that names it."""
    believed, due = status["believed"], status["applying"]["files_due"]
    far_ends = (b if a == roof else a for a, b in believed["cut"] if roof in (a, b))
    cut = {f"its link to {far} is down" for far in far_ends if not (far in due or _is_away(status, far))}
    return cut.union(["it has no video"] * (roof in believed["dark"]))


class _Step:
    def __init__(self, cluster: Remote, mesh: Mesh, roof: str, label: str, args: argparse.Namespace) -> None:
        self.has_drained = False
        self._cluster, self._mesh, self._roof, self._label = cluster, mesh, roof, label
        self._patience_s, self._out = args.patience, sys.stderr if args.json else sys.stdout
        file = f"{site_name(roof)}.json"
        self._program = [
            roof.join(p.replace("{file}", file) for p in w.split("{roof}")) for w in args.program
        ]

    def say(self, words: str) -> None:
        print(f"{self._label}: {words}", file=self._out, flush=True)

    def say_why_it_stops(self, why: str) -> None:
        self.say(f"{why}; stopping here" + f", and `undrain {self._roof}` ends its drain" * self.has_drained)

    def take(self) -> None:
        """Raises UserError with the reason to stop."""
        cluster, roof, began_s = self._cluster, self._roof, time.monotonic()
        self.has_drained = roof in _own_drains(before := cluster.get("/status"))
        if not (was_away := _is_away(before, roof)):
            self._drain(before)
        frame = cluster.get("/status")["frame"]
        self._restart()

        def is_refused(status: Status) -> bool:
            release = _release_of(status, roof)
            return bool(release and release["refused"]) and status["joined"].get(roof, -1) >= frame

        def missing(status: Status) -> set[str]:
            if status["joined"].get(roof, -1) < frame or roof in status["believed"]["dead"]:
                return {"it has not been heard since"}
            return set() if was_away else _troubles(status, roof) - _troubles(before, roof)

        status = cluster.wait_until(
            lambda status: is_refused(status) or not missing(status), self._patience_s
        )
        if (release := _release_of(status, roof)) and is_refused(status):
            raise UserError(f"it runs {release['release']}, which cannot read format {status['format']}")
        if not release or missing(status):
            raise UserError(f"not back after {self._patience_s:g} s: {', '.join(sorted(missing(status)))}")
        is_undrained = self.has_drained and self._undrain()
        stays = not is_undrained and any(each["relay"] == roof for each in status["drained"])
        words = f"back on {release['release']} after {time.monotonic() - began_s:.1f} s"
        self.say(words + ", and stays drained until `undrain`" * stays)

    def end_earlier_drain(self) -> None:
        if self._undrain():
            self.say("is back, and no longer drained")

    def _undrain(self) -> bool:
        """Returns False if an operator has drained it as well."""
        answer = self._order({"do": "undrain", "by_id": True})
        self.has_drained = False
        return bool(answer["relays"])

    def _order(self, event: dict[str, Any]) -> Any:
        """A page of release 0.5.0 cannot tell whose a drain is."""
        mark = {"by_restart": True} if "drained_by_restart" in self._cluster.get("/status") else {}
        return self._cluster.act(event | {"relays": [self._roof]} | mark)

    def _drain(self, before: Status) -> None:
        """One that the operator has drained stays so."""
        cluster, roof = self._cluster, self._roof
        if not any(each["relay"] == roof for each in before["drained"]):
            if why_not := self._order_drain(before):
                self.say(why_not)
                return
            self.has_drained = True

        def is_idle(status: Status) -> bool:
            is_drained = any(each["relay"] == roof and each["sends_nothing"] for each in status["drained"])
            return is_drained or bool(taking_back(status, before, [roof]))

        if not is_idle(status := cluster.wait_until(is_idle, self._patience_s)):
            raise UserError(f"not drained after {self._patience_s:g} s ({status['health']['text']})")
        outcome = self.has_drained and after_drain(cluster, [roof], before, is_guarded=True)
        if not outcome or outcome.is_safe:
            self.say("drained")
        elif outcome.is_taken_back:
            self.has_drained = False
            self.say(f"is not drained: {outcome.why_not}")
        else:
            self.say(f"drained, but {outcome.why_not}")

    def _order_drain(self, before: Status) -> str:
        """Returns why it cannot be drained. A way round that is down is waited for, since that may pass."""
        roof, mesh = self._roof, self._mesh
        dark = [point.id for point in mesh.access_points if _is_away(before, mesh.relays[point.relay].id)]
        drained = {each["relay"] for each in before["drained"]}
        others, own = (
            [n for n, site in enumerate(mesh.relays) if site.id in ids] for ids in (drained, {roof})
        )
        at_best = Hindrances(frozenset(others), Failures())
        if always := [name for name in at_best.stranded_by_drain(mesh, own) if name not in dark]:
            return _only_way(always)
        for _ in range(DRAIN_TRIES):
            try:
                self._order({"do": "drain"} | guarded(before, dark))
            except UserError as error:
                if not (why := str(error)).startswith((NO_ROOM, NO_PATH)):
                    self.has_drained = NOT_STORED_YET in why
                    raise
                time.sleep(1)
            else:
                return ""
        return f"is not drained: {why}"

    def _restart(self) -> None:
        try:
            subprocess.run(self._program, stdout=sys.stderr, timeout=self._patience_s, check=True)
        except (OSError, subprocess.SubprocessError) as error:
            raise UserError(f"the command failed: {error}") from error
