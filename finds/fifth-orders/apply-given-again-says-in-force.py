"""An `apply` that is given again says "is in force" at once, while it is unproven and is then taken back.

The tester is a model. An `apply` removes the link that feeds dock, and the way round is too thin. The command
is interrupted once its order is stored, and given again. --control does the same with `drain`.
"""

import signal
import subprocess
import time

from steps import roofs as r


def story():
    net = r.Net(r.DIAMOND).launch(3)
    roof, other = r.ways_to_dock(net)
    net.filter((other, "dock", "limit rate over 150 kbytes/second drop"))
    less = r.filed("less.json", r.without(net.mesh, f"{roof}-dock"))
    words = ("drain", roof) if r.CONTROL else ("apply", less)
    first = subprocess.Popen(["lanterncast", *words, f"--url={net.url}"])
    r.await_way_round(net, other)
    first.send_signal(signal.SIGINT)
    again = r.meanwhile(net, *words)
    r.wait(lambda: again, 2.5)
    status = net.status()
    r.say("removal:", status["removal"], "drained:", status["drained"])
    net.filter((other, "dock", r.THIN))
    r.wait(lambda: again and net.status()["taken_back"], 25, "the page takes it back")
    time.sleep(1)
    said = again[0].stdout.strip()
    return not again[0].returncode and "off yet" not in said, f"exit {again[0].returncode}, {said!r}"


r.main(story)
