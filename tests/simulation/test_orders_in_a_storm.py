"""A storm holds the rescue, and the operator gives orders meanwhile."""

from tests.simulation.stories import sketch, unaudited

LADDER = sketch("gaceki", "gbdfhj", "adehi", "bcfkj", "ab", "cd", "ef", "hk")


def test_f2050_only_an_order_that_changes_the_plan_ends_its_rescue(tmp_path):
    with unaudited(LADDER, tmp_path) as city:
        city.do("loss", rate=0.58)
        city.wait(15)
        assert city.rescuing
        rescue, client = city.head_ends.running_epoch, city.order_client
        client._ask(client.stored.intent)
        city.wait(4)
        client._ask(None)
        city.wait(0.5)
        city.do("guarantee", ap="at-i", least_mbps=0)
        city.do("notice", text={"en": "Take shelter"}, seconds=60)
        city.wait(4)
        assert city.head_ends.running_epoch == rescue and client.is_stored and client.stored.notices
        city.do("drain", relays=["a"])
        city.wait(3)
        assert city.head_ends.running_epoch > rescue
