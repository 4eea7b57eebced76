"""Written by a model, as tester.

Real roofs over IP, each in a network namespace, joined by wires with delay, jitter, queues and loss.

Everything runs inside private network, mount and pid namespaces, so no host port is taken, the names of the
inner namespaces are private, and nothing outlives the script. Needs root, unshare, ip and /dev/net/tun.
"""

import fcntl
import heapq
import http.client
import json
import multiprocessing as mp
import os
import random
import select
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
import uuid
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

CONTROL = "--control" in sys.argv
PORT = int(os.environ.get("PORT", "15000"))
CABLED = {"h0": "10.0.0.1", "h1": "10.0.0.5", "c0": "10.0.0.2", "c1": "10.0.0.3", "c2": "10.0.0.4"}
_BOOT = 'mount --bind "$0/shm" /dev/shm && mount --bind "$0/id" /proc/sys/kernel/random/boot_id && exec "$@"'


class CannotJudge(Exception):
    pass


def main(story):
    """Runs `story(folder)` in private namespaces. It returns (the bug shows, the figure)."""
    if not os.environ.get("RIG_FOLDER"):
        with tempfile.TemporaryDirectory(prefix="roofs-") as folder:
            inside = 'mount -t tmpfs none /run && ip link set lo up && "$@"; exit $?'
            alone = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
            words = ["setpriv", "--pdeathsig=KILL", *alone, "sh", "-c", inside, "sh", sys.executable, "-u"]
            code = subprocess.run([*words, *sys.argv], env=os.environ | {"RIG_FOLDER": folder}).returncode
            if keep := os.environ.get("KEEP_LOGS"):
                os.makedirs(keep, exist_ok=True)
                for log in [*Path(folder).glob("*.log"), *Path(folder).glob("*.json")]:
                    shutil.copy(log, keep)
        sys.exit({10: 0, 11: 1}.get(code, 2))
    code = 2
    try:
        shows, figure = story(Path(os.environ["RIG_FOLDER"]))
        print("BUG: " * shows + figure)
        code = 11 if shows else 10
    except CannotJudge as why:
        print("cannot judge:", why)
    except Exception:
        traceback.print_exc()
    sys.stdout.flush()
    os._exit(code)


def sh(*words, text=None):
    done = subprocess.run([*map(str, words)], input=text, capture_output=True, text=True)
    if done.returncode:
        raise CannotJudge(f"{words}: {done.stdout[-500:]} {done.stderr[-500:]}")
    return done.stdout


def _tun(name):
    fd = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(fd, 0x400454CA, struct.pack("16sH", name.encode(), 0x1001))
    return fd


def _wires(ways, line):
    """`ways` is {(a, b): (fd to read, fd to write)}. A way takes: ms, jitter (ms, uniform, on top), reorders,
    late=(share, ms), loss, burst (ms), dup, mbps with queue_ms, and mtu."""
    by_fd = {fds[0]: way for way, fds in ways.items()}
    how, last, free = {way: {} for way in ways}, dict.fromkeys(ways, 0.0), dict.fromkeys(ways, 0.0)
    counts, bursts = {way: [0, 0, 0] for way in ways}, {way: [0.0, False] for way in ways}
    poll, heap, serial, dice = select.epoll(), [], 0, random.Random()
    for fd in (*by_fd, line.fileno()):
        poll.register(fd, select.EPOLLIN)
    while True:
        for fd, _ in poll.poll(max(0, heap[0][0] - time.monotonic()) if heap else 1):
            if fd == line.fileno():
                way, new = line.recv()
                if way:
                    how[way] = new
                line.send(counts)
                continue
            way = by_fd[fd]
            h = how[way]
            for _ in range(64):
                try:
                    data = os.read(fd, 4096)
                except OSError:
                    break
                at = now = time.monotonic()
                counts[way][0] += 1
                counts[way][2] += len(data)
                if loss := h.get("loss"):
                    if span := h.get("burst"):
                        if now >= bursts[way][0]:
                            bursts[way] = [now + span / 1000, dice.random() < loss]
                        if bursts[way][1]:
                            continue
                    elif dice.random() < loss:
                        continue
                if len(data) > h.get("mtu", 9999):
                    continue
                if mbps := h.get("mbps"):
                    if free[way] - now > h.get("queue_ms", 50) / 1000:
                        continue
                    at = free[way] = max(free[way], now) + len(data) * 8e-6 / mbps
                at += (h.get("ms", 0) + dice.random() * h.get("jitter", 0)) / 1000
                if not h.get("reorders"):
                    at = last[way] = max(at, last[way])
                if (late := h.get("late")) and dice.random() < late[0]:
                    at += late[1] / 1000
                for _ in range(1 + (dice.random() < h.get("dup", 0))):
                    heapq.heappush(heap, (at, serial := serial + 1, way, data))
        now = time.monotonic()
        while heap and heap[0][0] <= now:
            _, _, way, data = heapq.heappop(heap)
            with suppress(OSError):
                os.write(ways[way][1], data)
                counts[way][1] += 1


class Webm:
    def __init__(self):
        self.buffer = bytearray()

    def feed(self, data):
        """Returns the size of each picture that is now whole."""
        buffer, at, sizes = self.buffer, 0, []
        buffer += data
        while at < len(buffer) and (size_at := at + 9 - buffer[at].bit_length()) < len(buffer):
            width = 9 - buffer[size_at].bit_length()
            if (body := size_at + width) > len(buffer):
                break
            element = int.from_bytes(buffer[at:size_at], "big")
            size = int.from_bytes(buffer[size_at:body], "big") & ((1 << 7 * width) - 1)
            if element in (0x18538067, 0x1F43B675):
                at = body
                continue
            if body + size > len(buffer):
                break
            at = body + size
            if element == 0xA3 and buffer[body] == 0x81:
                sizes.append(size)
        del buffer[:at]
        return sizes


class City:
    """`links` is a list of (a, b) or (a, b, {field: value}). Those in `plain` have no wire.

    An `imported` mesh is made by `import --over-ip`, which gives it five layers and its own frames.
    """

    def __init__(
        self,
        folder,
        links,
        gateways,
        plain="all",
        setup=(),
        wired_cables=(),
        head_ends=1,
        frame_ms=20,
        program="lanterncast",
        imported=False,
    ):
        self.folder, self.gateways, self.running, self.boots = folder, gateways, {}, {}
        links = [(*link, {})[:3] for link in links]
        self.links = [(a, b) for a, b, _ in links]
        self.roofs = list(dict.fromkeys([*gateways, *(end for link in self.links for end in link)]))
        self.pictures, self.statuses = {roof: [] for roof in self.roofs}, []
        self.env = {}
        self.programs, self.program, self.cabled = {}, program, dict(CABLED)
        if head_ends == 1:
            del self.cabled["h1"]
        self.layers = 5 if imported else 3
        self._import(links) if imported else self._write_mesh(links, frame_ms)
        (folder / "addresses.txt").write_text("".join(f"{r} {self.address(r)}:{PORT}\n" for r in self.roofs))
        self.set_up = sh(
            program,
            "setup",
            folder / "mesh.json",
            "--out",
            folder / "page",
            "--addresses",
            folder / "addresses.txt",
            "--encoding=replay",
            f"--first-port={PORT + 10}",
            "--head-end",
            *(host for name, host in self.cabled.items() if name[0] == "h"),
            "--controllers",
            CABLED["c0"],
            CABLED["c1"],
            CABLED["c2"],
            *setup,
        )
        steps = [
            "link add cables up type bridge",
            "address add 10.0.0.254/24 dev cables",
            "link add views up type bridge",
            "address add 10.9.0.254/24 dev views",
        ]
        inner = {name: ["link set lo up"] for name in (*self.cabled, *self.roofs)}
        steps += [f"netns add {name}" for name in inner]
        cabled = self.cabled | {g: f"10.0.0.{10 + n}" for n, g in enumerate(gateways)}
        ways = {}
        for bridge, hosts in (("cables", cabled), ("views", {r: self.address(r, 9) for r in self.roofs})):
            for n, (name, host) in enumerate(hosts.items()):
                if bridge == "cables" and name in wired_cables:
                    near, far = _tun(f"cab{n}"), _tun(f"bac{n}")
                    ways[name, "cables"], ways["cables", name] = (far, near), (near, far)
                    steps += [
                        f"link set cab{n} up",
                        f"route add {host}/32 dev cab{n} src 10.0.0.254",
                        f"link set bac{n} netns {name} name cables",
                    ]
                    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
                    Path("/proc/sys/net/ipv4/conf/all/proxy_arp").write_text("1")
                else:
                    steps += [f"link add {bridge}{n} up master {bridge} type veth peer {bridge} netns {name}"]
                inner[name] += [f"address add {host}/24 dev {bridge}", f"link set {bridge} up"]
        for roof in self.roofs:
            inner[roof] += [
                f"address add {self.address(roof)}/32 dev lo",
                f"address add {self.address6(roof)}/128 dev lo",
            ]
        for n, (a, b) in enumerate(self.links):
            if plain == "all" or (a, b) in plain:
                steps += [f"link add to-{b} netns {a} type veth peer to-{a} netns {b}"]
            else:
                near, far = _tun(f"a{n}"), _tun(f"b{n}")
                ways[a, b], ways[b, a] = (near, far), (far, near)
                steps += [f"link set a{n} netns {a} name to-{b}", f"link set b{n} netns {b} name to-{a}"]
            for here, there in ((a, b), (b, a)):
                inner[here] += [
                    f"link set to-{there} up",
                    f"route add {self.address(there)}/32 dev to-{there} src {self.address(here)}",
                    f"route add {self.address6(there)}/128 dev to-{there}",
                ]
        sh("ip", "-batch", "-", text="\n".join(steps) + "\n")
        for name, own in inner.items():
            sh("ip", "-netns", name, "-batch", "-", text="\n".join(own) + "\n")
        self.lines, self.lock = {}, threading.Lock()
        for part in (list(ways)[0::4] + list(ways)[1::4], list(ways)[2::4] + list(ways)[3::4]):
            ours, theirs = mp.Pipe()
            mp.get_context("fork").Process(
                target=_wires, args=({w: ways[w] for w in part}, theirs), daemon=True
            ).start()
            self.lines |= dict.fromkeys(part, ours)
        for name in self.cabled:
            shutil.copytree(folder / "page", folder / name)
        for roof in self.roofs:
            (folder / roof).mkdir()
            shutil.copy(folder / "page" / "sites" / f"{roof}.json", folder / roof / "site.json")

    def _write_mesh(self, links, frame_ms):
        mesh = {
            "name": "town",
            "radio": {"frame_ms": frame_ms, "slots": 120, "slot_bytes": 40 + 50 * frame_ms},
            "layers": [{"mbps": 0.4, "slots": 1}, {"mbps": 1.2, "slots": 2}, {"mbps": 2.0, "slots": 2}],
            "relays": [
                {"id": r, "x": 2000 * n, "y": 0, "gateway": r in self.gateways}
                for n, r in enumerate(self.roofs)
            ],
            "links": [],
            "backhaul": [{"ends": [a, b], "mbps": 20, **more} for a, b, more in links],
            "access_points": [{"id": f"ap-{r}", "relay": r, "asks": 3} for r in self.roofs],
        }
        (self.folder / "mesh.json").write_text(json.dumps(mesh))

    def _import(self, links):
        sites, table = self.folder / "sites.csv", self.folder / "links.csv"
        columns = sorted({key for *_, more in links for key in more})
        sites.write_text(
            "id,x,y,gateway\n"
            + "".join(
                f"{r},{300 * (n % 5)},{300 * (n // 5)},{'yes' if r in self.gateways else 'no'}\n"
                for n, r in enumerate(self.roofs)
            )
        )
        rows = [["source", "target", *columns]]
        rows += [[a, b, *(str(more.get(c, "")) for c in columns)] for a, b, more in links]
        table.write_text("".join(",".join(row) + "\n" for row in rows))
        sh(self.program, "import", sites, table, "--over-ip", "--units=m", "--out", self.folder / "mesh.json")

    def address(self, roof, net=1):
        return f"10.{net}.0.{self.roofs.index(roof) + 1}"

    def address6(self, roof):
        return f"fd00::{self.roofs.index(roof) + 1}"

    def wire(self, a, b, one_way=False, **how):
        with self.lock:
            for way in ((a, b), (b, a))[: 2 - one_way]:
                self.lines[way].send((way, how))
                self.lines[way].recv()

    def throttle(self, gateway, down_mbps, up_mbps, queue_ms):
        """The kernel shapes that gateway's cable."""
        down = f"cables{len(self.cabled) + self.gateways.index(gateway)}"
        for where, way, mbps in (((), down, down_mbps), (("-netns", gateway), "cables", up_mbps)):
            shape = f"tbf rate {mbps}mbit burst 3200 latency {queue_ms}ms"
            sh("tc", *where, "qdisc", "replace", "dev", way, "root", *shape.split())

    def sent_up(self, gateway):
        """Bytes, on its cable."""
        return json.loads(sh("ip", "-netns", gateway, "-s", "-j", "link", "show", "cables"))[0]["stats64"][
            "tx"
        ]["bytes"]

    def counts(self, a, b):
        """Packets taken, packets delivered and bytes taken, from a to b."""
        with self.lock:
            self.lines[a, b].send((None, None))
            return self.lines[a, b].recv()[a, b]

    def start(self, name):
        folder, program = self.folder / name, self.programs.get(name, self.program)
        if name == "page":
            words = [program, "page", folder, f"--port={PORT + 1}"]
        else:
            if name not in self.boots:
                (boot := self.boots.setdefault(name, Path("/run", str(uuid.uuid4())))).mkdir()
                (boot / "shm").mkdir()
                (boot / "id").write_text(f"{boot.name}\n")
            role = ["node", folder, ("head-end:" if name[0] == "h" else "controller:") + name[1:]]
            words = ["ip", "netns", "exec", name, "sh", "-c", _BOOT, self.boots[name], program]
            words += role if name in CABLED else ["relay", folder / "site.json"]
        with (self.folder / f"{name}.log").open("ab") as log:
            self.running[name] = subprocess.Popen(
                [*words, "-v"],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | self.env.get(name, {}),
            )

    def pids(self, name):
        own, found = os.stat(f"/run/netns/{name}").st_ino, []
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with suppress(OSError):
                found += [int(pid)] * (os.stat(f"/proc/{pid}/ns/net").st_ino == own)
        return found

    def kill(self, name):
        for pid in self.pids(name):
            with suppress(OSError):
                os.kill(pid, signal.SIGKILL)
        self.running.pop(name).wait()

    def signal(self, name, number):
        for pid in self.pids(name):
            with suppress(OSError):
                os.kill(pid, number)

    def stop(self, name):
        """As a service manager does."""
        self.running[name].terminate()
        self.running.pop(name).wait()

    def order(self, name, *words):
        url = f"--url=http://127.0.0.1:{PORT + 1}"
        program = self.programs.get("page", self.program)
        done = subprocess.run([program, name, url, *map(str, words)], capture_output=True, text=True)
        print("$", name, *words, "->", done.returncode, (done.stdout + done.stderr)[-400:].strip())
        return done.returncode

    def launch(self, watched=None, within_s=150, settle_s=12, left_off=()):
        """Returns once every watched roof has had pictures for `settle_s`."""
        for name in (*self.cabled, *self.roofs, "page"):
            if name not in left_off:
                self.start(name)
        self.watched = watched or self.roofs
        for roof in self.watched:
            threading.Thread(target=self._watch, args=(roof,), daemon=True).start()
        threading.Thread(target=self._read_page, daemon=True).start()
        began = time.monotonic()
        while not all(self.pictures[roof] for roof in self.watched):
            if time.monotonic() > began + within_s:
                raise CannotJudge(f"no picture at {[r for r in self.watched if not self.pictures[r]]}")
            time.sleep(0.2)
        time.sleep(settle_s)

    def watch(self, roof):
        self.watched.append(roof)
        threading.Thread(target=self._watch, args=(roof,), daemon=True).start()

    def _watch(self, roof):
        """A roof with no link serves on the network's usual port, whatever the address file says."""
        port = PORT if any(roof in link for link in self.links) else PORT + 10
        while True:
            with suppress(OSError, http.client.HTTPException):
                line = http.client.HTTPConnection(self.address(roof, 9), port, timeout=30)
                try:
                    line.request("GET", f"/watch/ap-{roof}?layers={self.layers}")
                    answer, reader = line.getresponse(), Webm()
                    while answer.status == 200 and (data := answer.read1(1 << 18)):
                        self.pictures[roof] += [(time.monotonic(), size) for size in reader.feed(data)]
                finally:
                    line.close()
            time.sleep(0.1)

    def _read_page(self):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while True:
            with suppress(OSError, ValueError, http.client.HTTPException):
                self.statuses.append(
                    (
                        time.monotonic(),
                        json.load(opener.open(f"http://127.0.0.1:{PORT + 1}/status", timeout=3)),
                    )
                )
            time.sleep(0.5)

    def seen(self, roof, since, until=None):
        """The longest time with no picture, pictures a second, and Mbps."""
        until = until or time.monotonic()
        got = [each for each in self.pictures[roof] if since <= each[0] <= until]
        times = [since, *(at for at, _ in got), until]
        span = until - since
        return (
            max(b - a for a, b in pairwise(times)),
            len(got) / span,
            sum(size for _, size in got) * 8e-6 / span,
        )

    def starved(self, roof, since):
        """The longest time in which no unbroken second of pictures began."""
        times = [at for at, _ in self.pictures[roof] if at >= since]
        runs = [[since, since]]
        for at in times:
            runs.append([at, at]) if at - runs[-1][1] > 0.4 else runs[-1].__setitem__(1, at)
        whole = [[since, since], *(run for run in runs if run[1] - run[0] >= 1), [time.monotonic()] * 2]
        return max(b[0] - a[1] for a, b in pairwise(whole))

    def page(self):
        s = self.statuses[-1][1] if self.statuses else {}
        lossy = [f"{'-'.join(each['link'])} {each['loss']:.0%}" for each in s.get("lossy_links", [])]
        return (
            f"page: {s.get('health', {}).get('text')!r}, epoch {s.get('epoch')}, "
            f"dark {s.get('dark_access_points')}, "
            f"lowest {s.get('lowest_mbps')} Mbps, lossy {lossy}, cut {s.get('believed', {}).get('cut')}"
            + ", rescue"
            * bool(s.get("rescue"))
        )

    def follow(self, title, seconds, step=5):
        """Prints what viewers get, as Mbps/longest gap, and what the page says. Returns when it began."""
        print(f"-- {title}")
        began = time.monotonic()
        while (since := time.monotonic()) < began + seconds - 0.1:
            time.sleep(min(step, began + seconds - since))
            got = {roof: self.seen(roof, since) for roof in self.watched}
            print(
                f"{time.monotonic() - began:4.0f}s",
                *(f"{r} {m:.1f}" + f"/{gap:.1f}s" * (gap > 0.3) for r, (gap, _, m) in got.items()),
                "|",
                self.page(),
            )
        return began

    def healthy(self, seconds=5):
        """Refuses to go on unless all viewers have had unbroken video."""
        since = self.follow("before", seconds)
        if bad := [roof for roof in self.watched if self.seen(roof, since)[0] > 1]:
            raise CannotJudge(f"no steady video at {bad} before the trigger")
