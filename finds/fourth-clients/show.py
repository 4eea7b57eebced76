"""A reader of captions, for the real roofs of `finds/crowds`. Written by a tester that is a model."""

import json
import sys
import threading
import urllib.error
import urllib.request
from contextlib import suppress
from pathlib import Path

import websocket

sys.path.append(str(Path(__file__).resolve().parent.parent / "crowds"))
import rig


def post(url, value):
    """Returns the status and the body."""
    request = urllib.request.Request(url, json.dumps(value).encode(), {"Content-Type": "application/json"})
    try:
        with rig.OPEN(request, timeout=15) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError as error:
        return 0, repr(error)


class Reader(threading.Thread):
    """A client of `/socket`, which connects again as the viewer's page does."""

    def __init__(self, port, point):
        super().__init__(daemon=True)
        self.url = f"ws://127.0.0.1:{port}/socket/{point}?layers=2&text=1"
        self.captions, self.pictures = [], []
        self.start()

    def run(self):
        while True:
            with suppress(Exception):
                line = websocket.create_connection(self.url, timeout=3, http_no_proxy=["127.0.0.1"])
                while message := line.recv():
                    self.hear(message)
            rig.sleep(0.25)

    def hear(self, message):
        if isinstance(message, bytes):
            self.pictures += [rig.now()] * (1 <= message[0] <= 5)
        else:
            self.captions += json.loads(message).get("captions", ())

    def texts(self):
        return [each["text"] for each in self.captions]
