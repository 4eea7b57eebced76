"""A newcomer's calls, made on another member's etcd while its own serves no client.

etcd serves only once it has applied its own first proposal. If that is lost, or comes inside a snapshot,
it is repeated only after over 5 s. Meanwhile the member votes and replicates like any other.

Invariant: only a member of the same cluster lends, so every answer is one that the newcomer's own etcd could
give, sooner or later. Callers must bear that it goes back in time as the lender changes.
"""

import asyncio
import contextlib
from collections.abc import Iterable

from lanterncast.nodes.controller.store.etcd import Etcd, EtcdError
from lanterncast.nodes.controller.store.peers import AskEtcd, Peers

CALL_S = 0.5
LOAN_S = 12
"""Two of etcd's tries. One that still does not serve is then found to hang."""


async def borrow(etcd: Etcd, peers: Peers, cluster: str, others: Iterable[int]) -> None:
    """Returns when `etcd` makes its own calls again."""
    lenders = list(others)  # One that fails goes last.

    async def post(method: str, body: bytes) -> bytes:
        for member_index in list(lenders):
            answer = await peers.ask(member_index, AskEtcd(cluster, method, body), tuple[bytes, str], CALL_S)
            if answer:
                result, error = answer
                if error:
                    raise EtcdError(error)
                return bytes(result)
            lenders.sort(key=member_index.__eq__)
        raise EtcdError(f"{method}: no other member serves")

    etcd.post = post
    try:
        with contextlib.suppress(EtcdError, TimeoutError):
            async with asyncio.timeout(LOAN_S * peers.stretch):
                await etcd.post_locally("maintenance/status", b"{}")
    finally:
        etcd.post = etcd.post_locally


async def lend(etcd: Etcd, peers: Peers, question: AskEtcd) -> tuple[bytes, str] | None:
    """etcd's answer or its error; or None if it gives neither."""
    if etcd.post != etcd.post_locally:
        return None
    try:
        async with asyncio.timeout(CALL_S * peers.stretch):
            return await etcd.post_locally(question.method, question.body), ""
    except EtcdError as error:
        return None if etcd.ended.done() else (b"", str(error))
    except TimeoutError:
        return None
