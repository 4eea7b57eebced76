"""Loans are gone. These two remain only until `controller.jobs` stops calling them."""

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan


def without_loans(mesh: Mesh, plan: Plan) -> Plan:
    return plan


def with_loans(mesh: Mesh, plan: Plan, *_: object) -> Plan:
    return plan
