"""Signals from outside: each is on record with its cause and is healed, and nothing else has that cause."""

from collections.abc import Iterator

from .record import Breach, Record, World

VERBS = {"SIGKILL": "kill", "SIGSTOP": "pause", "SIGCONT": "resume"}
NOTICE_S = 1
RESTART_S = 1  # the first restart comes at once; a second within 10 s waits a quarter of a second
HELPER_BACK_S = 5


def check_signals(record: Record, world: World, signals: list[dict]) -> Iterator[Breach]:
    unexplained = {
        (place, node): (event["do"], event["frame"])
        for place, event in enumerate(world.faults)
        if event.get("cause") == "outside"
        for node in world.nodes_of(event) or [None]
    }
    for signal in signals:
        check = _check_helper if signal["node"].startswith("lc ") else _check_node
        for clause, detail in check(record, world, signal, unexplained):
            yield Breach(
                clause, f"{signal['signal']} to {signal['node']} near frame {signal['frame']}: {detail}"
            )
    for place in sorted({place for place, _ in unexplained}):
        yield Breach("run nothing-fails-by-itself", f"no signal explains {world.faults[place]}"[:400])


def _take(unexplained, verb, node, start, end):
    """The frame of the one event that this explains, if there is one."""
    for key, (done, frame) in unexplained.items():
        if (done, key[1]) == (verb, node) and start <= frame <= end:
            return unexplained.pop(key)[1]
    return None


def _check_node(record, world, signal, unexplained):
    node, verb = _node(record, world, signal["node"]), VERBS[signal["signal"]]
    start, end = (
        max(0, signal["frame"] - NOTICE_S * record.second),
        signal["frame"] + NOTICE_S * record.second,
    )
    frame = _take(unexplained, verb, node, start, end)
    if frame is None:  # the scenario may have got there first
        state = world.dead[node, start:end] | (world.paused[node, start:end] == (verb == "pause")) & (
            verb != "kill"
        )
        if not state.any() and not any(start <= other <= end for other in world.frames_of(verb, node)):
            yield "run records-signals", "it is not on record"
    elif verb == "kill":
        due = frame + RESTART_S * record.second
        ordered = [e for e in world.faults if not e.get("cause") and node in world.nodes_of(e)]
        overruled = any(frame <= event["frame"] <= due for event in ordered)
        if _take(unexplained, "restart", node, frame, due) is None and not overruled and due < record.last:
            yield "run restarts-the-dead", "it was not restarted"


def _check_helper(record, world, signal, unexplained):
    """A shard or a keeper of relays. The record does not say which relays are its own."""
    start, end = signal["frame"] - NOTICE_S * record.second, signal["frame"] + HELPER_BACK_S * record.second
    verbs = {"SIGSTOP": ["pause"], "SIGCONT": ["resume"]}.get(signal["signal"], ["pause", "resume"])
    if signal["node"].startswith("lc relays"):
        verbs += ["kill", "restart"]
    struck = {
        relay
        for relay in world.all_nodes("relays")
        for verb in verbs
        if _take(unexplained, verb, relay, start, end) is not None
    }
    if not struck:
        yield "run records-signals", "no relay's state changed"
    down = [record.names[relay] for relay in sorted(struck) if not world.live[relay, :end][-1]]
    if down and signal["signal"] != "SIGSTOP" and end < record.last:
        yield "run restarts-the-dead", f"{down[:3]} stayed down"


def _node(record, world, name):
    role, _, which = name.partition(" ")
    if role == "relay":
        return record.index[which]
    return world.all_nodes(f"{role}s")[int(which or 0)]
