"""`lanterncast` as a later release would be: it calls itself 0.99.0, and speaks one more format.

Once that format is in use, its slot tables say so, and this release's relays cannot read them.
"""

import importlib.metadata
import sys

from lanterncast.protocol.messages import formats

VERSION, FORMAT = "0.99.0", formats.SPOKEN.stop

if __name__ == "__main__":
    formats.SPOKEN, installed = (
        range(formats.SPOKEN.start, FORMAT + 1),
        importlib.metadata.version,
    )
    importlib.metadata.version = lambda name: VERSION if name == "lanterncast" else installed(name)
    from lanterncast.cli.main import main

    sys.exit(main())
