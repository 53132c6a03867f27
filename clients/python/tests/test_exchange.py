from waypoint._http import Exchange
from waypoint.testing import Fake


def test_work_after_the_response_brings_no_replaced_token_back() -> None:
    fake, exchange = Fake(), Exchange("POST", "new", entry_point=False, sender=None)
    with exchange.session:
        fake.client.set("k", "before the task")
    with exchange.afterwards(), exchange.session:
        fake.client.set("k", "by an outer layer, while the task runs")
        exchange.response_headers([])
    exchange.check_end()
