"""In format 1 a caption is confirmed though no head-end aired it, even if every node runs 0.6.0.

The only head-end is killed, and a line is posted at once. --control stays in format 2.
"""

import json
import time
import urllib.error
import urllib.request

from rig import CONTROL, Net, main, need


def post(net):
    body, kind = json.dumps({"text": {"en": "Good evening"}}).encode(), {"Content-Type": "application/json"}
    try:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return opener.open(urllib.request.Request(net.url + "/captions", body, kind), timeout=10).status
    except urllib.error.HTTPError as error:
        return error.code


def story():
    net = Net(["g0-mill"]).launch(1)
    need(CONTROL or not net.order("releases", "--use-format=1").returncode, "format 1 was refused")
    time.sleep(2)
    need(post(net) < 300, "a line was refused while all was well")
    net.kill("h0")
    codes = [post(net) for _ in range(3)]
    return min(codes) < 300, f"with the only head-end dead, three lines were answered {codes}"


main(story)
