"""A caption that was refused, since "nobody has seen this line", is shown all the same a moment later.

The tester is a model. On real roofs, the page reaches the head-end through a proxy, which holds its bytes for
4.5 s, as TCP does through a break. --control holds them for 1.5 s, and the line is then confirmed and shown.
"""

import json
import shutil
import socket
import subprocess
import threading
from contextlib import suppress
from pathlib import Path

from show import Reader, rig

LINE, flowing = "a late line", threading.Event()


def carry(source, sink):
    with suppress(OSError), sink:
        while data := source.recv(65536):
            flowing.wait()
            sink.sendall(data)


def proxy(door, port):
    while near := door.accept()[0]:
        with suppress(OSError):
            far = socket.create_connection(("127.0.0.1", port))
            for ends in ((near, far), (far, near)):
                threading.Thread(target=carry, args=ends, daemon=True).start()


def story():
    net = rig.Net("--video", rig.film("main.mp4", 1, 60), "--encoding=live", head_ends=1)
    shutil.copytree("net", "copy")
    network = json.loads(Path("net/network.json").read_text())
    door, head_end = socket.create_server(("127.0.0.1", rig.PORT + 60)), network["head_ends"][0]
    port, head_end["port"] = head_end["port"], rig.PORT + 60
    Path("copy/network.json").write_text(json.dumps(network))
    viewer = net.launch("page").viewer()
    rig.wait(lambda: viewer.shows() == "main", 90, "there is video")
    flowing.set()
    threading.Thread(target=proxy, args=(door, port), daemon=True).start()
    rig.spawn(["lanterncast", "page", "copy", f"--port={rig.PORT + 1}"], "page.log")
    net.settle(viewer, 30)
    reader, words = Reader(net.ports["mill"], "at-mill"), ["lanterncast", "caption", "en", "--url", net.url]
    captioner = rig.spawn(words, "caption.log", stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    rig.sleep(3)
    flowing.clear()
    threading.Timer(1.5 if rig.CONTROL else 4.5, flowing.set).start()
    said = captioner.communicate(LINE + "\n", timeout=20)[1].strip()
    rig.sleep(10)
    is_shown = LINE in reader.texts()
    return is_shown and said, f"the command said {said!r}, and the viewer got the line: {is_shown}"


rig.main(story)
