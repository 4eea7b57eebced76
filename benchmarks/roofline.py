"""What this machine charges for the bare steps of the two critical paths, to set beside the product's costs.

    python -m benchmarks.roofline [copy] [send] [wake]

copy  moves bytes within one process, from the cache and from memory.
send  writes the same bytes to each of many loopback sockets, as a viewer server does, with nothing else.
wake  hands an inbox to each of many sleeping processes and takes its answer, as a shard does. They are Python
      processes that do nothing else, or `cat`, which stands for a relay in C.

Costs are CPU time, the kernel's included.
"""

import argparse
import os
import resource
import select
import socket
import subprocess
import time

import psutil

VIEWERS, WRITES_PER_S = 3000, 6
RELAYS, WAKES_PER_FRAME, FRAME_S = 900, 30, 0.01
ORDER = bytes(100)


def cpu_s(pid):
    with open(f"/proc/{pid}/schedstat") as file:
        return int(file.read().split()[0]) / 1e9


def in_child(main, *args):
    if pid := os.fork():
        return pid
    try:
        main(*args)
    finally:
        os._exit(0)


def end(pids):
    for pid in pids:
        psutil.Process(pid).kill()
    for pid in pids:
        os.waitpid(pid, 0)


def copy(_):
    for size in (64 << 10, 512 << 20):
        source, target = memoryview(bytearray(b"x") * size), memoryview(bytearray(b"y") * size)
        times, began_s = (4 << 30) // size, time.process_time()
        for _ in range(times):
            target[:] = source
        print(f"copy of {size >> 10} kB: {times * size / (time.process_time() - began_s) / 1e9:.1f} GB/s")


def drain(peers):
    """Is never woken by a socket, since the sender would pay for that."""
    poller, scratch = select.epoll(), bytearray(1 << 20)
    for peer in peers:
        poller.register(peer, select.EPOLLIN)
    while True:
        time.sleep(0.004)
        for fd, _ in poller.poll(0, len(peers)):
            os.readv(fd, [scratch])


def send(seconds):
    print("bytes in a write   µs for send   µs for sendfile")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        pairs = [
            (socket.create_connection(listener.getsockname()), listener.accept()[0]) for _ in range(VIEWERS)
        ]
    readers = [in_child(drain, [far for far, _ in pairs[at::2]]) for at in range(2)]
    outlets = [near.fileno() for _, near in pairs]
    for size in (100, 8_000, 46_000, 105_000):
        data, costs_us = os.urandom(size), []
        os.write(file := os.memfd_create("video"), data)
        for from_file in (False, True):
            spent_s = []
            for _ in range(round(seconds * WRITES_PER_S / 2)):
                due_s, began_s = time.monotonic() + 1 / WRITES_PER_S, time.process_time()
                for fd in outlets:
                    os.sendfile(fd, file, 0, size) if from_file else os.write(fd, data)
                spent_s.append(time.process_time() - began_s)
                time.sleep(max(0, due_s - time.monotonic()))
            costs_us.append(1e6 * sorted(spent_s)[len(spent_s) // 2] / VIEWERS)
        print(f"{size:16} {costs_us[0]:13.1f} {costs_us[1]:17.1f}")
    end(readers)


def answer(line):
    os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    poller, scratch = select.epoll(), bytearray(256 << 10)
    poller.register(line, select.EPOLLIN)
    while poller.poll(None, 1):
        line.recv_into(scratch)
        line.send(ORDER)


def wake(seconds):
    print("relay    bytes in an inbox   µs in the relay   µs in the shard")
    for kind, size in (("cat", 100), ("python", 100), ("python", 70_000)):
        lines, pids, inbox = [], [], bytes(size)
        for _ in range(RELAYS):
            ours, theirs = socket.socketpair()
            with theirs:
                cat = kind == "cat" and subprocess.Popen(
                    ["chrt", "-b", "0", "cat"], stdin=theirs, stdout=theirs
                )
                pids.append(cat.pid if cat else in_child(answer, theirs))
            lines.append(ours)
        for frames in (3 * RELAYS // WAKES_PER_FRAME, round(seconds / FRAME_S)):  # The first warms up.
            relays_s, shard_s = -sum(map(cpu_s, pids)), -time.process_time()
            for frame in range(frames):
                due_s, first = time.monotonic() + FRAME_S, frame * WAKES_PER_FRAME % RELAYS
                for line in (woken := lines[first : first + WAKES_PER_FRAME]):
                    line.send(inbox)
                time.sleep(max(0, due_s - time.monotonic()))
                for line in woken:
                    line.recv(len(ORDER))
            shard_s += time.process_time()
            relays_s += sum(map(cpu_s, pids))
        each = 1e6 / frames / WAKES_PER_FRAME
        print(f"{kind:8} {size:17} {relays_s * each:17.1f} {shard_s * each:17.1f}")
        end(pids)


if __name__ == "__main__":
    parts = {"copy": copy, "send": send, "wake": wake}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("parts", nargs="*", default=list(parts), metavar="PART")
    parser.add_argument("--seconds", type=float, default=4, help="for each row")
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    for part in args.parts:
        parts[part](args.seconds)
