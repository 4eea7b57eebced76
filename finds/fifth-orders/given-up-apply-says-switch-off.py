"""`apply` says that a roof may be switched off, after another operator has put it back.

The tester is a model. An `apply` removes the roof that feeds dock. The way round is thin enough to shed
layers, so the command waits. Another operator sees that, and gives the `apply` up with the earlier file, as
field.md says. --control does the same with `drain` and `undrain`.
"""

import time

from steps import roofs as r

NARROW = "limit rate over 150 kbytes/second drop"


def story():
    net = r.Net(r.DIAMOND).launch(3)
    roof, other = r.ways_to_dock(net)
    net.filter((other, "dock", NARROW))
    words = ("drain", roof) if r.CONTROL else ("apply", r.filed("less.json", r.without(net.mesh, roof)))
    first = r.meanwhile(net, *words)
    r.await_way_round(net, other)
    r.need(not first, "the first command did not wait")
    edition = net.status()["mesh_edition"]
    r.meanwhile(net, *(("undrain", roof) if r.CONTROL else ("apply", r.filed("earlier.json", net.mesh))))
    while not r.CONTROL and (status := net.status())["mesh_edition"] == edition:
        r.need(status["removal"], "the way round was proven first")
        time.sleep(0.02)
    r.wait(lambda: first, 30, "the first command ends")
    time.sleep(3)
    r.need(not net.status()["taken_back"], "the page took it back")
    ids = [each["id"] for each in r.get(net.url + "/mesh")["relays"]]
    said = first[0].stdout.strip().splitlines()[-2:]
    return not first[0].returncode and roof in ids, f"exit {first[0].returncode}, {said}; the mesh has {ids}"


r.main(story)
