"""An ASS line that hides all with `alpha`, and then shows its letters again with `1a`, is not sent.

A player shows it. --control gives the same look by hiding only the border and the shadow.
"""

import time

from rig import CONTROL, Emulated, RigError, Socket, chain, ffmpeg, main

STYLE = r"{\3a&HFF&\4a&HFF&}" if CONTROL else r"{\alpha&HFF&\1a&H00&}"
ASS = f"""[Script Info]
ScriptType: v4.00+

[V4+ Styles]
Format: Name, Fontname, Fontsize
Style: Default,Arial,20

[Events]
Format: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text
Dialogue: 0,0:00:00.50,0:00:02.50,Default,,0,0,0,,We leave at dusk.
Dialogue: 0,0:00:03.00,0:00:05.00,Default,,0,0,0,,{STYLE}Three years later
"""


def check(folder):
    (folder / "a.ass").write_text(ASS)
    picture = "-f", "lavfi", "-i", "testsrc2=320x180:r=30:d=6"
    ffmpeg(*picture, "-i", folder / "a.ass", "-c:s", "copy", "-preset", "ultrafast", folder / "film.mkv")
    with Emulated(folder) as city:
        city.launch(chain(), "--encoding", "replay", "--video", "film.mkv")
        page = Socket(city.port_of("ap2"), "ap2")
        time.sleep(13)
        texts = {each["text"] for _, each in page.captions()} - {""}
    if "We leave at dusk." not in texts:
        raise RigError("no subtitles came")
    return "Three years later" not in texts, f"of the film's two lines, viewers get {sorted(texts)}"


main(check)
