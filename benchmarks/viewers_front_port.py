"""A flood of requests at the front port: how soon they are answered, and what that does to the air.

    python -m benchmarks.viewers_front_port benchmarks/cities/lantern-bay.json --paths /watch/AP /status

Each request has a connection of its own, and is timed from when it was due. In a path, AP stands for any
access point and N for any number.
"""

import argparse
import json
import multiprocessing
import random
import resource
import select
import socket
import time
from collections import Counter
from contextlib import nullcontext
from urllib.parse import quote, urlsplit

import numpy as np

from benchmarks.viewers import own_run
from lanterncast.model.mesh_file import load_mesh

PATIENCE_S = 5


def flood(address, requests, seconds):
    """Returns the status and the wait of each request."""
    poller, waiting, answers, began_s = select.epoll(), {}, [], time.monotonic()
    due = [(began_s + seconds * at / len(requests), request) for at, request in enumerate(requests)][::-1]
    while due or (waiting and time.monotonic() < began_s + seconds + PATIENCE_S):
        for _ in range(50):
            if due and due[-1][0] <= time.monotonic():
                peer = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
                peer.connect_ex(address)
                waiting[peer.fileno()] = peer, *due.pop()
                poller.register(peer, select.EPOLLOUT)
        for fd, events in poller.poll(0.002):
            peer, due_s, request = waiting[fd]
            try:
                if events == select.EPOLLOUT:
                    peer.send(request)
                    poller.modify(fd, select.EPOLLIN)
                    continue
                status = peer.recv(1 << 20)[9:12].decode() or "hung up"
            except OSError as error:
                status = error.strerror
            answers.append((status, time.monotonic() - due_s if status.isdecimal() else PATIENCE_S))
            waiting.pop(fd)[0].close()
    return answers + [("none", PATIENCE_S)] * len(waiting)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("mesh")
    parser.add_argument("--url", nargs=1, help="of a run of this mesh; without it, one is started")
    parser.add_argument("--paths", nargs="+", default=["/watch/AP"])
    parser.add_argument("--requests", type=int, default=40_000)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--encoding", choices=("live", "replay"), default="live")
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    mesh, figures, chance = load_mesh(args.mesh), {}, random.Random(1)

    def request(host):
        path = chance.choice(args.paths).replace("N", str(chance.randrange(len(mesh.relays))))
        path = path.replace("AP", quote(chance.choice(mesh.access_points).id, safe=""))
        return f"GET {path} HTTP/1.1\r\nHost: {host}\r\n\r\n".encode()

    with nullcontext(args.url) if args.url else own_run(args, mesh.radio.frame_ms, figures) as [url]:
        front = urlsplit(url)
        requests = [request(front.netloc) for _ in range(args.requests)]
        address = socket.gethostbyname(front.hostname), front.port
        shares = [(address, requests[at :: args.processes], args.seconds) for at in range(args.processes)]
        with multiprocessing.Pool(args.processes) as pool:
            answers = [answer for share in pool.starmap(flood, shares, 1) for answer in share]
    waits_s = np.percentile([wait_s for _, wait_s in answers], [50, 99, 100]).round(3).tolist()
    figures |= {"statuses": Counter(status for status, _ in answers), "median_p99_worst_s": waits_s}
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
