"""systemd units that keep each machine's roles running."""

import getpass
import re
from collections.abc import Sequence

RADIO_RIGHTS = "AmbientCapabilities=CAP_NET_RAW CAP_NET_ADMIN CAP_BPF CAP_SYS_NICE\n"
_UNIT = """\
[Unit]
Description=lanterncast on {host}
Wants=network-online.target
After=network-online.target
StartLimitIntervalSec=0

[Service]
User={user}
ExecStart={command}
# After an upgrade, `systemctl reload` compiles while the old processes run on. Restart only then.
ExecReload={prepare}
TimeoutStartSec=infinity
Restart=always
RestartSec=100ms
# The launcher stops its own processes in order.
KillMode=mixed
TimeoutStopSec=300
OOMPolicy=continue
SuccessExitStatus=130
{rights}
[Install]
WantedBy=multi-user.target
"""


def unit_name(host: str) -> str:
    return f"lanterncast-{re.sub(r'[^A-Za-z0-9.-]', '_', host)}.service"


def unit_text(host: str, command: Sequence[str], rights: str = "") -> str:
    """`command` begins with Python, `-m` and this package."""
    prepare = [*command[:3], "prepare", *["--relay"] * ("relay" in command[3:4])]
    if "node" in command[3:4] and any(role.startswith("head-end") for role in command[5:]):
        prepare.append(command[4])  # The folder, whose replay is then encoded too.
    lines = {"command": _line(command), "prepare": _line(prepare)}
    return _UNIT.format(host=_quoted(host), user=getpass.getuser(), rights=rights, **lines)


def _line(command: Sequence[str]) -> str:
    words = " ".join(_quoted(word).replace("$", "$$") for word in command)
    if "$" in command[0]:  # systemd expands the program's name among its arguments, but not as a path.
        words = f"{_quoted('@' + command[0])} {words}"
    return words


def _quoted(word: str) -> str:
    """As systemd.syntax(7) has it."""
    if re.fullmatch(r"[\w./:=-]+", word):
        return word
    escaped = re.sub(r'[\x00-\x1f\\"]', lambda found: f"\\x{ord(found[0]):02x}", word)
    return '"' + escaped.replace("%", "%%") + '"'
