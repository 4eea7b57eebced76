"""Run in a trial's enclosure: sends close to a deadline, or as the captures end, and prints what got by."""

import json
import os
import sys
import time
from pathlib import Path

from lanterncast.emulator.trial.capture import Capture
from lanterncast.emulator.trial.course import Course, conduct
from lanterncast.emulator.trial.namespaces import end_with_outside
from lanterncast.emulator.trial.wiring import Wiring
from lanterncast.model.mesh_file import mesh_json
from lanterncast.nodes.standalone import interface
from lanterncast.protocol.net.config import MESH_FILE
from lanterncast.protocol.net.own_time import steady_ns
from tests.trial.on_the_links import MESH, SECOND_NS, radio_of, send_now


def send_near_the_deadline():
    """Microseconds are stretched to seconds, so that no load matters."""
    end_with_outside()
    Wiring(MESH)
    interface.WAY_NS = 2 * SECOND_NS
    lateness_ns, heard = 2000 * SECOND_NS, []
    hearer, radio = radio_of(1), radio_of(0, lateness_ns)
    if not os.fork():
        radio.transmit()
    for left_s in (2, 1900):
        radio.send_at(steady_ns() - lateness_ns + left_s * SECOND_NS, b"%d" % left_s)
    while 1900 not in heard:
        heard += [int(data) for data, *_ in hearer.arrivals()]
        time.sleep(0.01)
    print(json.dumps(heard))


class SendsAsItEnds(Course):
    """No node runs. One packet is sent in the story, and another after each capture has closed."""

    def __init__(self, wishes):
        Path(wishes.out, MESH_FILE).write_bytes(mesh_json(MESH))
        super().__init__(wishes)
        self.nodes.commands.clear()

    async def tell_story(self):
        hearer, radio, close = radio_of(1), radio_of(0), Capture.close

        def send():
            send_now(radio)
            while not [*hearer.arrivals()]:
                time.sleep(0.01)

        send()
        await self.until(lambda: self._capture.senders, "nothing was captured")
        Capture.close = lambda *arguments: (close(*arguments), send())


if __name__ == "__main__":
    conduct(SendsAsItEnds) if sys.argv[1:] else send_near_the_deadline()
