"""The steps that make rates fairer: from the base up, a layer goes to those who ask, and then it widens."""

from functools import partial

import numpy as np

from lanterncast.planner.local.grant import grant, trim
from lanterncast.planner.local.headroom import FIRMLY
from lanterncast.planner.local.judge import Judge
from lanterncast.planner.local.reach import shortfall
from lanterncast.planner.local.reroute import fill_all, first_stuck
from lanterncast.planner.local.room import Effort

FAILURES, MOST_FAILURES = 4, 24
QUICK_CHAINS, CHAINS, WIDENING_CHAINS = 2, 6, 24


def raise_rates(judge: Judge) -> bool:
    draft, before = judge.draft, judge.standing
    keeps = partial(judge.keeps, worth=judge.is_fairer)
    keeps(lambda: draft.rank() < before.rank, draft.top)  # Some may need only another parent.
    # The senders of a high layer bring the lower ones with them, and are fewer than if each came alone.
    for layer in range(draft.top, draft.asked_floor(draft.heard()), -1):
        if keeps(partial(_serve_all, judge, layer), layer):
            if (draft.ladder == draft.old_ladder).all():
                return True  # Somebody is waiting for this, and widening is slow.
            break
    for layer in range(1, draft.top + 1):
        if shortfall(draft.asking, draft.heard())[layer - 1]:
            keeps(partial(_serve_some, judge, layer), layer)
        while draft.ladder[layer] < draft.whole[layer] and (
            keeps(partial(_widen, judge, layer), layer) or keeps(partial(_lay_afresh, judge, layer), layer)
        ):
            pass
    return judge.standing < before


def _firmly(judge: Judge, layer: int) -> Effort:
    """Anything above the layer gives way to it."""
    return FIRMLY._replace(
        failures=FAILURES,
        chains=CHAINS,
        thin_from=layer + 1,
        take_standbys=not judge.standbys,
        take_above=layer,
    )


def _serve_all(judge: Judge, layer: int) -> bool:
    draft, effort = judge.draft, _firmly(judge, layer)
    draft.keep, worth = draft.keep_asked(draft.top), draft.asking[layer]
    if not grant(draft, layer, worth, effort):
        draft.keep = draft.keep_asked(layer - 1)
        if not grant(draft, layer, worth, effort._replace(thin_from=layer, take_standbys=True)):
            return False
    trim(draft)
    return True


def _serve_some(judge: Judge, layer: int) -> bool:
    """Nothing is left to chance, so that a raise is granted at the first attempt or stays refused."""
    draft, viewers = judge.draft, judge.draft.viewers[layer]
    seed, draft.seed, draft.keep = draft.seed, 0, draft.keep_asked(layer - 1)
    effort = _firmly(judge, layer)._replace(failures=MOST_FAILURES, chains=QUICK_CHAINS, thin_from=layer)
    grant(draft, layer, draft.asking[layer] * (1 + viewers.sum()) + viewers, effort)
    trim(draft)
    draft.seed = seed
    return True


def _widen(judge: Judge, layer: int) -> bool:
    """Gives the layer one more slot."""
    draft = judge.draft
    if not (draft.level[draft.live] >= layer).any():
        return False
    draft.keep = draft.keep_asked(draft.top)
    draft.resize(layer, draft.ladder[layer] + 1)
    effort = _firmly(judge, layer)
    if layer > draft.asked_floor(draft.heard()):
        return first_stuck(draft, layer, effort) is None
    # This lifts the lowest rate, which is worth much more.
    return fill_all(draft, layer, effort._replace(chains=WIDENING_CHAINS, take_standbys=True))


def _lay_afresh(judge: Judge, layer: int) -> bool:
    """A layer that few ask for has followed them about. New paths to them may leave room for a slot more."""
    draft = judge.draft
    if draft.popular[layer] or layer > draft.asked_floor(draft.heard()):
        return False
    lowest = int(draft.popular.sum())
    draft.cut(np.flatnonzero(draft.live & (draft.level >= lowest)), max(1, lowest - 1))
    draft.resize(layer, draft.ladder[layer] + 1)
    draft.keep = draft.keep_asked(draft.top)
    effort = _firmly(judge, layer)._replace(failures=MOST_FAILURES, take_standbys=True)
    served = all(grant(draft, k, draft.asking[k], effort) for k in range(draft.top, lowest - 1, -1))
    trim(draft)
    return served
