"""Real roofs over plain IP, on the loopback of a private network namespace.

Written by a tester that is a model. Needs root, unshare, ip and nft.

Importing this runs the script again as the first process of new network, mount and pid namespaces, so no host
port is taken and nothing outlives the script. Each machine has its own files, boot id and shared memory.
The truth is what the viewers' sockets get: they parse the WebM of /watch, and note each picture.
"""

import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
import uuid
from contextlib import suppress
from pathlib import Path

if os.getpid() != 1:
    scratch = tempfile.mkdtemp(prefix="roofs-")
    try:
        code = subprocess.run(
            [
                "setpriv",
                "--pdeathsig=KILL",
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                "sh",
                "-c",
                'ip link set lo up && mount -t tmpfs none /dev/shm && exec "$@"',
                "sh",
                sys.executable,
                "-uB",
                *sys.argv,
            ],
            env=os.environ | {"RIG_DIR": scratch, "TMPDIR": scratch},
        ).returncode
    finally:
        print("kept", scratch, file=sys.stderr) if os.environ.get("KEEP") else shutil.rmtree(
            scratch, ignore_errors=True
        )
    sys.exit({10: 0, 11: 1}.get(code, 2))

PORT, CONTROL, T0 = int(os.environ.get("PORT", 8800)), "--control" in sys.argv, time.time()
DIR, CALLED_FROM = Path(os.environ["RIG_DIR"]), Path.cwd()
os.chdir(DIR)
LINKS = ["g0-mill", "g0-hall", "dock-mill", "dock-hall", "dock-leaf"]
"""mill, hall and dock have two ways in. leaf has one."""
_BOOT = 'mount --bind "$0/shm" /dev/shm && mount --bind "$0/id" /proc/sys/kernel/random/boot_id && exec "$@"'
_OPEN = urllib.request.build_opener(urllib.request.ProxyHandler({})).open
now = time.time


class CannotJudge(Exception):
    pass


def say(*words):
    print(f"{now() - T0:6.1f}", *words, flush=True)


def main(story):
    """`story` returns whether the bug showed, and its figure."""

    def too_long(*_):
        print("cannot judge: out of time", flush=True)
        os._exit(2)

    signal.signal(signal.SIGALRM, too_long)
    signal.alarm(int(os.environ.get("LIMIT", 290)))
    try:
        shows, figure = story()
        print(("BUG: " if shows else "right: ") + figure, flush=True)
        os._exit(11 if shows else 10)
    except CannotJudge as why:
        print("cannot judge:", why, flush=True)
    except BaseException:
        traceback.print_exc()
        print("cannot judge: the rig failed", flush=True)
    os._exit(2)


def wait(test, seconds, what=None):
    end = now() + seconds
    while True:
        with suppress(KeyError, TypeError, IndexError):
            if found := test():
                return found
        if now() > end:
            break
        time.sleep(0.1)
    if what:
        raise CannotJudge(f"not within {seconds} s: {what}")


def need(holds, what):
    if not holds:
        raise CannotJudge(what)


def get(url):
    try:
        with _OPEN(url, timeout=3) as answer:
            return json.load(answer)
    except Exception:
        return {}


def code_of(url):
    try:
        with _OPEN(url, timeout=3) as answer:
            return answer.status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return None


def roofs_of(links):
    return list(dict.fromkeys(end for link in links for end in link.split("-")))


def mesh_of(links=LINKS, frame_ms=25):
    """Roofs g0, g1... are gateways. Each roof has one access point, of the same name after `at-`."""
    roofs = roofs_of(links)
    return {
        "name": "village",
        "radio": {
            "frame_ms": frame_ms,
            "slots": 120,
            "slot_bytes": 1290,
            "guard_us": 8,
            "interference_m": 1200,
        },
        "layers": [{"mbps": mbps, "slots": frame_ms // 25} for mbps in (0.4, 0.8, 1.2)],
        "relays": [{"id": r, "x": 500 * n, "y": 0, "gateway": r[0] == "g"} for n, r in enumerate(roofs)],
        "links": [],
        "backhaul": [{"ends": link.split("-"), "mbps": 20} for link in links],
        "access_points": [{"id": f"at-{roof}", "relay": roof, "asks": 3} for roof in roofs],
    }


class Viewer(threading.Thread):
    """Plays /watch, and connects again at once. `pictures` has the time, bytes and layers of each picture."""

    def __init__(self, port, point, layers=3):
        super().__init__(daemon=True)
        self.url, self.pictures = f"http://127.0.0.1:{port}/watch/{point}?layers={layers}", []
        self.start()

    def run(self):
        while True:
            with suppress(Exception), _OPEN(self.url, timeout=30) as stream:
                self._play(stream.read)
            time.sleep(0.1)

    def _play(self, read):
        def number():
            first = read(1)[0]
            more = 8 - first.bit_length()
            whole = int.from_bytes(bytes([first]) + read(more), "big")
            return whole, whole & ((1 << 7 * (more + 1)) - 1)

        while True:
            kind, size = number()[0], number()[1]
            if kind in (0x18538067, 0x1F43B675, 0xA0):  # Segment, Cluster, BlockGroup
                continue
            body = read(size)
            if kind in (0xA3, 0xA1) and len(body) == size and body[0] == 0x81:  # A block of the first track.
                mark = body[-1]  # A VP9 superframe ends with the number of its frames.
                index = 2 + ((mark & 7) + 1) * ((mark >> 3 & 3) + 1)
                is_super = mark >> 5 == 6 and size > index and body[-index] == mark
                self.pictures.append((now(), size, (mark & 7) + 1 if is_super else 1))

    def lit(self):
        return bool(self.pictures) and now() - self.pictures[-1][0] < 0.7

    def between(self, since, to=None):
        return [each for each in self.pictures if since < each[0] < (to or now())]

    def gaps(self, since, to=None):
        times = [since, *(each[0] for each in self.between(since, to)), to or now()]
        return [b - a for a, b in itertools.pairwise(times)]

    def gap(self, since, to=None):
        return round(max(self.gaps(since, to)), 2)

    def dark_s(self, since, to=None):
        return round(sum(gap for gap in self.gaps(since, to) if gap > 0.5), 1)

    def mbps(self, since, to=None):
        return round(sum(each[1] for each in self.between(since, to)) * 8e-6 / ((to or now()) - since), 2)


class Net:
    """Machines: h0.., c0.., the roofs and `page`, which has the folder that `setup` wrote."""

    def __init__(self, links=LINKS, head_ends=1, named=False, program="lanterncast", frame_ms=25):
        """If `named`, network.json gives the page the address of each roof's viewer server."""
        self.running, self.ports, self.viewers, self.boots, self.programs = {}, {}, {}, {}, {}
        self.program, self.mesh, self.roofs = program, mesh_of(links, frame_ms), roofs_of(links)
        self.head_ends, self.controllers = [f"h{n}" for n in range(head_ends)], ["c0", "c1", "c2"]
        self.url = f"http://127.0.0.1:{PORT + 1}"
        Path("mesh.json").write_text(json.dumps(self.mesh))
        self.setup()
        if named:
            network = json.loads(Path("page/network.json").read_text())
            network["viewers"] = json.loads(json.dumps(network["viewers"]).replace("0.0.0.0", "127.0.0.1"))
            Path("page/network.json").write_text(json.dumps(network))
            self.setup()

    @property
    def nodes(self):
        return [*self.head_ends, *self.controllers, *self.roofs]

    def port(self, roof):
        return self.ports.setdefault(roof, PORT + 30 + len(self.ports))

    def addresses(self, roofs, file="addresses.txt"):
        Path(file).write_text("".join(f"{roof} 127.0.0.1:{self.port(roof)}\n" for roof in roofs))
        return file

    def setup(self, *more):
        def hosts(names, base):
            return [f"127.0.{base}.{int(name[1:]) + 1}" for name in names]

        done = self.run(
            "setup",
            "mesh.json",
            "--out=page",
            "--encoding=replay",
            f"--first-port={PORT + 5}",
            "--addresses",
            self.addresses(self.roofs),
            "--head-end",
            *hosts(self.head_ends, 1),
            "--controllers",
            *hosts(self.controllers, 2),
            *more,
            quiet=True,
        )
        need(not done.returncode, done.stdout)

    def copy(self, *names):
        for name in names:
            if name in self.roofs:
                Path(name).mkdir(exist_ok=True)
                shutil.copy(Path("page/sites", f"{name}.json"), Path(name, "site.json"))
            else:
                shutil.copytree("page", name, dirs_exist_ok=True)

    def start(self, *names):
        for name in names:
            if name.startswith("page"):
                words = ["page", name, f"--port={PORT + int(name[4:] or 1)}"]
            elif name in self.roofs:
                words = ["relay", f"{name}/site.json"]
            else:
                words = ["node", name, ("head-end:" if name[0] == "h" else "controller:") + name[1:]]
            if name not in self.boots:
                boot = self.boots[name] = DIR / "boots" / str(uuid.uuid4())
                boot.mkdir(parents=True)
                (boot / "id").write_text(boot.name + "\n")
                Path("/dev/shm", boot.name).mkdir()
                (boot / "shm").symlink_to(Path("/dev/shm", boot.name))
            with open(f"{name}.log", "ab") as log:
                self.running[name] = subprocess.Popen(
                    [
                        "unshare",
                        "--mount",
                        "sh",
                        "-c",
                        _BOOT,
                        self.boots[name],
                        self.programs.get(name, self.program),
                        *words,
                        "-v",
                    ],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )

    def processes(self, name):
        """All of that machine's: they share its mount namespace."""
        found = []
        with suppress(OSError):
            own = os.readlink(f"/proc/{self.running[name].pid}/ns/mnt")
            for pid in filter(str.isdigit, os.listdir("/proc")):
                with suppress(OSError):
                    found += [int(pid)] * (os.readlink(f"/proc/{pid}/ns/mnt") == own and pid != "1")
        return found

    def signal(self, number, *names):
        for pid in [pid for name in names for pid in self.processes(name)]:
            with suppress(OSError):
                os.kill(pid, number)

    def kill(self, *names):
        """As a power cut: the next start is another boot."""
        self.signal(signal.SIGSTOP, *names)
        self.signal(signal.SIGKILL, *names)
        for name in names:
            self.running.pop(name).wait()
            self.boots.pop(name)

    def stop(self, *names):
        """As a service manager does."""
        stopped = [self.running.pop(name) for name in names if name in self.running]
        for process in stopped:
            process.terminate()
        for process in stopped:
            process.wait(30)

    def restart(self, *names):
        self.stop(*names)
        self.start(*names)

    def launch(self, steady_s=0):
        self.copy(*self.nodes)
        self.start(*self.nodes, "page")
        self.watch(*self.roofs)
        self.settle(150)
        say("everybody has video, and the page says Live")
        time.sleep(steady_s)
        self.settle()
        return self

    def watch(self, *roofs):
        self.viewers |= {roof: Viewer(self.port(roof), f"at-{roof}") for roof in roofs}

    def dark(self):
        return [roof for roof, viewer in self.viewers.items() if roof in self.running and not viewer.lit()]

    def settle(self, seconds=40):
        wait(
            lambda: not self.dark() and self.status()["health"]["state"] == "live",
            seconds,
            "everybody has video, and the page says Live",
        )

    def url_of(self, page):
        return f"http://127.0.0.1:{PORT + int(page[4:] or 1)}"

    def status(self, page="page"):
        return get(self.url_of(page) + "/status")

    def drained(self, page="page"):
        return [each["relay"] for each in self.status(page)["drained"]]

    def notices(self, roof):
        """What the roof itself gives its viewers."""
        return [
            each["text"].get("en") for each in get(f"http://127.0.0.1:{self.port(roof)}/notices/at-{roof}")
        ]

    def state(self, query=""):
        """What the page's own script fetches."""
        return get(self.url + "/page/state" + query)

    def parent_of(self, roof):
        """In the running plan."""
        ids = [site["id"] for site in get(self.url + "/mesh")["relays"]]
        return ids[get(self.url + "/page/plan")["rows"][ids.index(roof)]["parent"] % 32768]

    def run(self, *words, quiet=False, program=None):
        done = subprocess.run(
            [program or self.programs.get("page", self.program), *map(str, words)],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        if not quiet:
            lines = "".join(f"\n         | {line}" for line in done.stdout.splitlines())
            say(
                "$ lanterncast",
                *(w for w in words if not str(w).startswith("--url")),
                f"-> exit {done.returncode}{lines}",
            )
        return done

    def order(self, name, *words, page="page", **more):
        return self.run(name, f"--url={self.url_of(page)}", *words, **more)

    def apply(self, mesh, *more, new=()):
        Path("new.json").write_text(json.dumps(mesh))
        self.roofs += [roof for roof in new if roof not in self.roofs]
        return self.order(
            "apply", "new.json", *["--addresses", self.addresses(new, "added.txt")] * bool(new), *more
        )

    def restarter(self, before=lambda roof: None, after=lambda roof: None):
        """The operator's command for `restart`: it asks this script, as it would ask a service manager."""
        os.mkfifo(fifo := DIR / f"restart-{uuid.uuid4().hex[:6]}")
        os.mkfifo(done := Path(f"{fifo}.done"))

        def serve():
            while True:
                before(roof := fifo.read_text().strip())
                self.copy(roof)
                self.restart(roof)
                after(roof)
                done.write_text("ok\n")

        threading.Thread(target=serve, daemon=True).start()
        return ["--", "sh", "-c", f"echo {{roof}} > {fifo.name}; read x < {done.name}"]

    def filter(self, *rules):
        """Replaces the rules for packets between roofs. Each is (sender, receiver, nft statement)."""
        lines = "".join(
            f"udp sport {self.port(a)} udp dport {self.port(b)} {rule};\n" for a, b, rule in rules
        )
        text = f"flush ruleset\ntable ip t {{ chain c {{ type filter hook input priority 0;\n{lines} }}\n}}\n"
        need(
            not subprocess.run(["nft", "-f", "-"], input=text, text=True).returncode, "nft refused the rules"
        )

    def cut(self, a, b):
        self.filter((a, b, "drop"), (b, a, "drop"))
