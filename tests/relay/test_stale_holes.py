"""An old hole in the base layer is mended without waiting for newer ones."""

from lanterncast.relay.history import History
from lanterncast.relay.repairs import CROWD, Repairs
from lanterncast.wire.requests import SOON, Request

from lanterncast.relay import asking


def test_the_oldest_holes_are_asked_for_though_unsolved_codes_cover_them(monkeypatch):
    asked = []
    monkeypatch.setattr(asking, "pack_request", lambda request: asked.append(request.seqs) or [])
    asker = asking.Asking(1, lambda relay: 0.2, lambda: {5: 1}, [])
    asker.ask({10: 0, 11: 0, 30: 20, 31: 20, 32: 20}, {10, 11, 30}, 40, SOON, 30)
    assert asked == [[10, 11]]


def test_a_code_for_old_holes_ends_where_the_request_does(monkeypatch):
    history, spans = History(4, 200), []
    history.runs.append((0, bytes(4 * 60)))
    repairs, order = Repairs(1, 4, history, []), Repairs._order
    monkeypatch.setattr(Repairs, "_order", lambda *call: (spans.append(call[1:]), order(*call)))
    repairs.slots = 1
    for asker in range(CROWD + 2):
        repairs.hear(asker, Request(1, SOON, 100, 0.01, 0, [10, 12]))
    repairs.serve(100, 1, (59, 59), (0, 0))
    assert spans and max(last for _, last in spans) == 12
    assert any(first < last for first, last in spans)
