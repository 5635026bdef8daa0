"""What the console says is what the gateway has said, and of the graph that is shown."""

import pytest
from playwright.sync_api import Dialog, Page, Route, expect
from test_console import aim_at_booking_carrier_41, await_refresh, option
from test_console import browser as browser
from test_console import page as page

from roundhouse import Client


def make_city(client: Client, amount: int, directed: bool = False) -> None:
    client.drop_graph("city")
    client.create_graph("city", "betweenness", demand=True, directed=directed)
    client.insert("city", [(1, 2, 10), (2, 3, 10), (1, 3, 45)])
    client.betweenness(graph="city", after=client.set_demand("city", [(1, 3, amount)]))


@pytest.mark.parametrize("is_answered", [True, False])
def test_a_what_if_is_shown_only_under_its_own_graph(page: Page, client: Client, is_answered: bool) -> None:
    polls: list[Route] = []
    asked: list[Route] = []
    make_city(client, 600)
    page.goto("/?betweenness=city")
    answer = page.locator("#freight .answer")
    if not is_answered:
        page.route("**/what-if?*", lambda route: asked.append(route))
    page.locator("#freight tr", has_text="1 – 2").get_by_role("button").click()  # noqa: RUF001
    expect(answer).to_contain_text("rise by 15,000" if is_answered else "Working out")
    # No poll sees the moment at which there is no graph.
    page.route("**/betweenness?*", lambda route: polls.append(route))
    while not polls or not (asked or is_answered):
        page.wait_for_timeout(20)
    make_city(client, 5)
    for route in [*asked, *polls]:
        route.continue_()
    page.unroute_all()
    expect(page.locator("#freight .note")).to_contain_text("demand 5 ")
    await_refresh(page)
    assert answer.inner_text() == ""


def test_a_directed_road_shows_its_direction(page: Page, client: Client) -> None:
    make_city(client, 600, directed=True)
    page.goto("/?betweenness=city")
    page.locator("#freight tr", has_text="1 → 2").get_by_role("button").click()
    expect(page.locator("#freight .answer")).to_contain_text("If 1 → 2 closed in that direction")


def test_a_load_is_given_the_gateways_reason(page: Page, client: Client) -> None:
    client.set_capacities("bids", {40: 6})
    client.insert("bids", [(load, 40, 900) for load in range(1, 7)] + [(7, 40, 5), (8, 41, 5), (9, 42, 5)])
    client.apply("bids", [("retire_left", 8, 600_000), ("block", 9, 42, 600_000)])
    assert all(client.claim(load, 40, 7, graph="bids") for load in range(1, 5))
    for load, words in [(7, "not every place is claimed"), (8, "It is retired"), (9, "are blocked for a time")]:
        page.goto(f"/?matching=bids#left/{load}")
        expect(page.locator("output")).to_contain_text(words)


def test_small_prices_and_the_switch_cost_of_an_optimum_are_shown(page: Page, client: Client) -> None:
    client.create_graph("fine", decimals=6, switch_cost=0.0001)
    client.insert("fine", [(1, 10, 0.004), (2, 10, 0.003), (1, 11, 0.0005)])
    page.goto("/?matching=fine#left/2")
    expect(page.locator("#size .note")).to_contain_text("optimal, with a switch cost of 0.0001")
    assert float(option(page, 10).get_by_role("cell").nth(4).inner_text()) > 0


def test_a_release_for_a_replaced_graph_says_that_nothing_was_done(page: Page, client: Client) -> None:
    client.insert("bids", [(1, 41, 900)])
    assert client.claim(1, 41, 7, graph="bids")
    page.goto("/?matching=bids#left/1")

    def replace_the_graph(dialog: Dialog) -> None:
        client.drop_graph("bids")
        client.matching(graph="bids", after=client.insert("bids", [(1, 41, 800)], create="matching"))
        dialog.accept()

    page.once("dialog", replace_the_graph)
    option(page, 41).get_by_role("button", name="Release").click()
    expect(option(page, 41)).to_contain_text("800")
    expect(page.locator("#outcome")).to_contain_text("Nothing was done: the graph that was shown has been dropped.")


def test_a_double_click_makes_one_offer_and_a_declined_one_has_no_release(page: Page, client: Client) -> None:
    aim_at_booking_carrier_41(page, client)
    page.get_by_label("For how many seconds").fill("600")
    option(page, 41).get_by_role("button").dblclick()
    expect(option(page, 41)).to_contain_text("claimed by 7")
    await_refresh(page)
    expect(page.locator("#outcome .line")).to_have_count(1)
    client.apply("bids", [("decline", 1, 41, 7, 600_000)])
    expect(option(page, 41)).to_contain_class("gone")
    assert "claimed" not in option(page, 41).inner_text() and not option(page, 41).get_by_role("button").count()


def test_a_booking_is_told_from_an_offer_while_both_run(page: Page, client: Client) -> None:
    client.insert("bids", [(1, 41, 900), (2, 42, 900)])
    assert client.claim(1, 41, 7, graph="bids") and client.claim(2, 42, 7, graph="bids", ttl_ms=600_000)
    for load, words, buttons in [(1, "as a firm booking", 0), (2, "as an offer that will run out", 1)]:
        page.goto(f"/?matching=bids#left/{load}")
        expect(page.locator("output")).to_contain_text(words)
        expect(page.get_by_role("button", name="Confirm")).to_have_count(buttons)
