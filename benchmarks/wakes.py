"""What a city's relays cost as real processes, from a simulation's inboxes replayed to them.

    python -m benchmarks.wakes tape FILE [MESH SCENARIO]
    python -m benchmarks.wakes play FILE
    python -m benchmarks.wakes count [MESH SCENARIO]

`tape` keeps 9 s of the inboxes of every 15th relay. `play` hands them to 900 sleeping processes, as shards
would, and prints the wakes, CPU time and memory of the last 4 s. Its digest of the orders is the same for two
versions of the relay exactly when they behave alike. `count` says how many relays wake in those 4 s, and why.
"""

import argparse
import gc
import hashlib
import os
import pickle
import select
import socket
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

import psutil

from benchmarks.roofline import cpu_s
from lanterncast.nodes.relay.compiled import compiling, shell_class
from lanterncast.nodes.relay.relay import Relay
from lanterncast.nodes.relay.viewers.line import Poller
from lanterncast.protocol.mac import radio as mac
from lanterncast.protocol.net.transport import LENGTH, framed

CITIES = Path(__file__).parent / "cities"
FRAMES, COUNTED_FRAMES, RELAYS, EVERY = 900, 400, 900, 15
MESH, SCENARIO = CITIES / "lantern-bay.json", CITIES / "lantern-bay.festival.jsonl"
EVENTS = {"call": mac.ON_CALL, "news": mac.ON_NEWS, "table": mac.ON_TABLE, "trouble": mac.ON_TROUBLE}


def simulate(mesh, scenario, on_wake):
    """Gives `on_wake` the frame, the relay, the inbox and the order."""
    from lanterncast.emulator.simulation.simulation import Simulation
    from lanterncast.model.mesh_file import load_mesh
    from lanterncast.model.scenario import load_scenario
    from lanterncast.record.record import RecordWriter

    def watched(relay, inbox):
        on_wake(city.frame, relay, inbox, order := step(relay, inbox))
        return order

    mesh, step = load_mesh(mesh), Relay.step
    with tempfile.TemporaryDirectory() as folder, RecordWriter(folder, mesh, mode="simulate") as record:
        city, Relay.step = Simulation(mesh, load_scenario(scenario, mesh), record), watched
        city.warm_up()
        while city.frame < FRAMES:
            city.step()


def tape(file, mesh=MESH, scenario=SCENARIO):
    def keep(frame, relay, inbox, _):
        if (index := relay.config.index) % EVERY == EVERY // 2 and not relay.config.gateway:
            configs[index] = relay.config
            wakes.append((frame, index, inboxes.tell(), inboxes.write(inbox)))

    wakes, configs = [], {}
    with open(f"{file}.inboxes", "wb") as inboxes:
        simulate(mesh, scenario, keep)
    file.write_bytes(pickle.dumps((configs, wakes)))


def count(mesh=MESH, scenario=SCENARIO):
    def note(frame, relay, inbox, order):
        if frame >= FRAMES - COUNTED_FRAMES and relay in last:
            (since, before), events = last[relay], mac.INBOX.unpack_from(inbox)[8]
            early = next((name for name, bit in EVENTS.items() if events & before.wake_on & bit), "other")
            why = "on time" if frame - since >= before.frames else f"early, {early}"
            naps["sender" if before.slot_count else "listener", why].append(frame - since)
            by_frame[frame] += 1
        last[relay] = frame, mac.Order(*mac.ORDER.unpack_from(order))

    last, naps, by_frame = {}, defaultdict(list), Counter()
    simulate(mesh, scenario, note)
    for (role, why), each in sorted(naps.items()):
        print(f"{role}, {why}: {len(each) / COUNTED_FRAMES:.1f}, after {sum(each) / len(each):.1f} frames")
    print(f"{by_frame.total() / COUNTED_FRAMES:.0f} wakes a frame, and at most {max(by_frame.values())}")


def relay_process(config, line):
    os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    ends = socket.socketpair()
    shell, poller = shell_class(RELAYS)(config, "", lambda: ends[0], Poller(id, id)), select.epoll()
    poller.register(line, select.EPOLLIN)
    while poller.poll(None, 1):
        shell.answer(line)


def start(config):
    ours, theirs = socket.socketpair()
    ours.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
    if not (pid := os.fork()):
        try:
            os.dup2(theirs.fileno(), 3)
            os.closerange(4, 2 * RELAYS)
            relay_process(config, socket.socket(fileno=3))
        finally:
            os._exit(0)
    theirs.close()
    return pid, ours


def play(file):
    configs = list(pickle.loads(file.read_bytes())[0].values())
    with compiling(RELAYS):
        gc.collect()
    shell_class(RELAYS)
    gc.freeze()
    started = [start(configs[number % len(configs)]) for number in range(RELAYS)]
    pids, lines = zip(*started, strict=True)
    inboxes, due = memoryview(Path(f"{file}.inboxes").read_bytes()), defaultdict(list)
    firsts, digest = {config.index: first for first, config in enumerate(configs)}, hashlib.sha256()
    for frame, index, at, size in pickle.loads(file.read_bytes())[1]:
        for later, line in enumerate(lines[firsts[index] :: len(configs)]):
            due[frame + later].append((line, inboxes[at : at + size]))
    for frame in range(FRAMES):
        if frame == FRAMES - COUNTED_FRAMES:
            before_s = sum(map(cpu_s, pids))
        for line, inbox in due[frame]:
            line.sendall(framed(inbox))
        for line, _ in due[frame]:
            digest.update(line.recv(*LENGTH.unpack(line.recv(LENGTH.size)), socket.MSG_WAITALL))
    used_s = sum(map(cpu_s, pids)) - before_s
    sizes = [len(inbox) for frame in range(FRAMES - COUNTED_FRAMES, FRAMES) for _, inbox in due[frame]]
    own_mb = [psutil.Process(pid).memory_full_info().uss / 1e6 for pid in pids[: len(configs)]]
    air_s = COUNTED_FRAMES * configs[0].radio.frame_ms / 1000
    print(
        f"{len(sizes) / COUNTED_FRAMES:.0f} wakes a frame, of {sum(sizes) / len(sizes) / 1e3:.0f} kB and "
        f"{1e6 * used_s / len(sizes):.0f} µs: {used_s / air_s:.2f} cores. "
        f"{sum(own_mb) / len(own_mb):.2f} MB each. Orders {digest.hexdigest()[:8]}."
    )
    for pid, line in zip(pids, lines, strict=True):
        line.close()
        os.waitpid(pid, 0)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("verb", choices=["tape", "play", "count"])
    parser.add_argument("paths", nargs="*", type=Path)
    given = parser.parse_args()
    {"tape": tape, "play": play, "count": count}[given.verb](*given.paths)


if __name__ == "__main__":
    main()
