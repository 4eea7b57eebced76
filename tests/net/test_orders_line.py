from lanterncast.model.standing_orders import StandingOrders
from lanterncast.protocol.net import orders_line


def test_long_orders_are_read_only_once_whole_and_never_mixed(monkeypatch):
    def read(*notes):
        monkeypatch.setattr(orders_line, "passed_on", lambda kind: notes)
        return line.read()

    line, names = orders_line.OrdersLine(), tuple(f"roof {number}" for number in range(9000))
    for orders in StandingOrders(1, names), StandingOrders(2, names[:5000]):
        *early, last = orders_line.in_parts(orders)
        assert early and read(*early) is None
        assert read(last) == orders and read() is None
