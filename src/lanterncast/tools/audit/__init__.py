"""The promises, checked from a record alone."""

from lanterncast.tools.audit.findings import Breach
from lanterncast.tools.audit.report import Report
from lanterncast.tools.audit.run import Audit, examine, run_audit

__all__ = ["Audit", "Breach", "Report", "examine", "run_audit"]
