"""The console in a real Chromium, while other clients change what it shows."""

import re
import shlex
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import quote, urljoin

import pytest
import urllib3
from conftest import PATIENCE_S, Cluster, Start, eventually
from playwright.sync_api import Browser, Dialog, Locator, Page, Request, Route, expect, sync_playwright
from test_keys import gateway as gateway

from roundhouse import Client

TOP = 2**64 - 1


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    program = shutil.which("chromium")
    assert program, "these tests need Chromium"
    expect.set_options(timeout=1000 * PATIENCE_S)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=program, args=["--no-proxy-server"])


@pytest.fixture
def cluster(start: Start, request: pytest.FixtureRequest) -> Cluster:
    return start(getattr(request, "param", 1))


@pytest.fixture
def page(browser: Browser, cluster: Cluster, client: Client) -> Iterator[Page]:
    """A page that has yet to be sent somewhere, for a cluster that has a weighted graph `bids`."""
    client.create_graph("bids", "matching", weighted=True)
    errors: list[Exception] = []
    address = f"http://{cluster.nodes[0]['http']}"
    with browser.new_page(base_url=address, viewport={"width": 1280, "height": 1400}) as page:
        page.on("pageerror", lambda error: errors.append(error))
        yield page
    assert not errors


def option(page: Page, carrier: int) -> Locator:
    return page.locator("#options tr", has=page.get_by_role("cell", name=str(carrier), exact=True))


def press_where_the_pointer_is(page: Page) -> None:
    page.mouse.down()
    page.mouse.up()


def await_refresh(page: Page) -> None:
    """A poll begins only once the one before it has been shown."""
    for _ in range(2):
        page.wait_for_event("request", lambda request: request.url.endswith("/v1/status"))


def aim_at_booking_carrier_41(page: Page, client: Client) -> None:
    client.matching(graph="bids", after=client.insert("bids", [(1, 41, 900), (1, 42, 800)]))
    page.goto("/?matching=bids#left/1")
    page.get_by_label("Who books").fill("7")
    option(page, 41).get_by_text("Book", exact=True).hover()


def test_a_press_aimed_at_an_option_that_has_gone_books_no_other(page: Page, client: Client) -> None:
    aim_at_booking_carrier_41(page, client)
    client.delete("bids", [(1, 41)])
    client.insert("bids", [(1, 43, 999_999)])
    expect(option(page, 43)).to_be_visible()
    press_where_the_pointer_is(page)
    expect(page.locator("#outcome")).to_have_text("Refused: the edge no longer exists.")
    assert list(client.claims(graph="bids")) == []

    option(page, 42).get_by_role("button").click()
    expect(page.locator("#outcome")).to_have_text("Booked load 1 on carrier 42.")
    assert list(client.claims(graph="bids")) == [(1, 42, 7)]


def test_a_press_aimed_at_release_never_books(page: Page, client: Client) -> None:
    aim_at_booking_carrier_41(page, client)
    assert client.claim(1, 41, 8, graph="bids")
    page.get_by_role("button", name="Release").hover()
    client.release(1, 41, 8, graph="bids")
    expect(option(page, 41).get_by_role("button")).to_have_text("Book")
    press_where_the_pointer_is(page)
    assert page.locator("#outcome").text_content() == ""


def test_a_press_just_after_a_warning_has_moved_the_options_does_nothing(page: Page, client: Client) -> None:
    aim_at_booking_carrier_41(page, client)
    # However slow this machine is, the press then comes at once.
    page.evaluate("() => { const now = performance.now(); performance.now = () => now; }")
    page.route("**/v1/status", lambda route: route.abort())
    expect(page.locator("#problems")).to_be_visible()
    option(page, 42).get_by_role("button").click()
    expect(page.locator("#outcome")).to_contain_text("nothing was done")
    assert list(client.claims(graph="bids")) == []


def test_release_says_so_if_the_claim_has_ended_while_its_dialog_was_open(page: Page, client: Client) -> None:
    def change_owner(dialog: Dialog) -> None:
        client.release(1, 41, 7, graph="bids")
        client.claim(1, 41, 8, graph="bids")
        dialog.accept()

    client.insert("bids", [(1, 41, 900)])
    assert client.claim(1, 41, 7, graph="bids")
    page.goto("/?matching=bids#left/1")
    page.once("dialog", change_owner)
    page.get_by_role("button", name="Release").click()
    expect(page.locator("#outcome")).to_contain_text("Nothing was released")
    assert list(client.claims(graph="bids")) == [(1, 41, 8)]


@pytest.mark.parametrize(("load", "carrier"), [(6, 40), (9, 61)], ids=["sixth load", "twelfth edge"])
def test_a_booking_beyond_the_first_options_is_shown_and_can_be_released(
    page: Page, client: Client, load: int, carrier: int
) -> None:
    client.set_capacities("bids", {40: 6})
    client.insert("bids", [(each, 40, 100) for each in range(1, 7)] + [(9, 50 + at, 900 - at) for at in range(12)])
    assert client.claim(load, carrier, 0, graph="bids")
    page.goto(f"/?matching=bids#left/{load}")
    expect(option(page, carrier)).to_contain_text(f"{load} (claimed by 0)")
    assert ("8 heaviest of its 12 edges" in page.locator("output").inner_text()) == (load == 9)
    page.once("dialog", lambda dialog: dialog.accept())
    option(page, carrier).get_by_role("button", name="Release").click()
    expect(page.locator("#outcome")).to_have_text(f"Owner 0 no longer holds load {load} on carrier {carrier}.")
    assert list(client.claims(graph="bids")) == []


def test_a_carrier_shows_all_its_loads_and_is_not_free_without_capacity(page: Page, client: Client) -> None:
    client.set_capacities("compat", {40: 3, 41: 0})
    client.insert("compat", [(1, 40), (2, 40), (TOP, 40), (3, 41)])
    page.goto("/#right/40")
    expect(page.locator("output")).to_contain_text(f"Carrier 40 has 3 loads (1, 2, {TOP})")
    page.get_by_label("Its id").fill("41 ")
    page.get_by_role("button", name="Find").click()
    expect(page.locator("output")).to_contain_text("Carrier 41 has a capacity of 0")


def test_a_dropped_graph_leaves_neither_its_ranking_nor_a_negative_rate(page: Page, client: Client) -> None:
    client.insert("routes", [(depot, depot + 1) for depot in range(100)])
    page.goto("/")
    expect(page.locator("#depots tbody tr")).to_have_count(10)
    client.drop_graph("routes")
    expect(page.locator("#rate .note")).to_have_text("0 saved in all")
    assert page.locator("#rate .figure").inner_text() == "0"
    expect(page.locator("#depots")).to_contain_text("There is no route graph routes")
    assert page.locator("#depots tbody tr").count() == 0


def test_figures_that_cannot_be_read_again_are_marked_stale(page: Page, client: Client) -> None:
    client.insert("routes", [(1, 2), (2, 3)])
    page.goto("/")
    expect(page.locator("#depots tbody tr")).to_have_count(1)
    for path, card in [("/betweenness", "#depots"), ("/matching", "#size"), ("/status", "#graphs")]:
        expect(page.locator(card)).not_to_contain_class("stale")
        page.route(re.compile(path), lambda route: route.abort())
        expect(page.locator(card)).to_contain_class("stale")


def test_the_list_of_graphs_keeps_the_focus_and_a_slow_click_through_a_refresh(page: Page) -> None:
    page.goto("/")
    link = page.locator("a[href*='matching=bids']")
    link.hover()
    page.mouse.down()
    await_refresh(page)
    expect(link).to_be_focused()
    page.mouse.up()
    expect(page.locator("#rounds .note")).to_contain_text("bids · batch")


def test_a_graph_may_be_named_like_a_field_that_holds_an_id(page: Page, client: Client) -> None:
    client.create_graph("owner", "matching")
    client.insert("owner", [(1, 2), (3, 4)])
    client.insert("compat", [(1, 2)])
    page.goto("/")
    expect(page.locator("#rate .note")).to_have_text("3 saved in all")


def test_the_command_that_an_empty_cluster_shows_leads_to_a_first_pair(page: Page) -> None:
    page.goto("/")
    expect(page.locator("#size .note")).to_have_text("the graph has no edges yet")
    expect(page.locator("#welcome")).to_be_visible()
    _curl, _, header, _, body, url = shlex.split(page.locator("#welcome pre").inner_text())
    page.get_by_role("link", name="look up load 1").click()
    name, _, value = header.partition(": ")
    assert urllib3.request("POST", url, body=body, headers={name: value}).status == 200
    expect(page.locator("output")).to_contain_text("Load 1 goes with carrier 40")
    expect(page.locator("#welcome")).to_be_hidden()


def test_a_booking_by_keyboard_and_a_slow_click_on_release_outlast_refreshes(page: Page, client: Client) -> None:
    aim_at_booking_carrier_41(page, client)
    page.get_by_label("Who books").press("Shift+Tab")
    client.matching(graph="bids", after=client.insert("bids", [(1, 42, 950)]))
    expect(option(page, 42)).to_contain_text("950")
    page.keyboard.press("Enter")
    expect(page.locator("#outcome")).to_have_text("Booked load 1 on carrier 42.")

    page.reload()
    page.once("dialog", lambda dialog: dialog.accept())
    option(page, 42).get_by_role("button", name="Release").hover()
    page.mouse.down()
    await_refresh(page)
    page.mouse.up()
    expect(page.locator("#outcome")).to_have_text("Owner 7 no longer holds load 1 on carrier 42.")


def test_an_offer_runs_out_unless_it_is_confirmed(page: Page, client: Client) -> None:
    aim_at_booking_carrier_41(page, client)
    outcome = page.locator("#outcome")
    page.get_by_label("For how many seconds").fill("1")
    # The press is to come before the page has heard of the end.
    page.route(re.compile(r"/left/1\?min_batch=\d+$"), lambda route: route.abort())
    press_where_the_pointer_is(page)
    expect(outcome).to_contain_text("Offered load 1 to carrier 41 for 1 s.")
    eventually("its end", lambda: client.matching(graph="bids").claimed == 0)
    outcome.get_by_role("button", name="Confirm").click()
    expect(outcome).to_have_text("Refused: the claim has run out.")

    page.get_by_label("For how many seconds").fill("600")
    option(page, 42).get_by_role("button", name="Book").click()
    expect(page.locator("#lookup output")).to_contain_text("Owner 7 has claimed it")
    expect(page.locator("#lookup")).not_to_contain_text("booked")
    outcome.get_by_role("button", name="Confirm").click()
    expect(outcome).to_have_text("Booked load 1 on carrier 42.")
    assert list(client.claims(graph="bids")) == [(1, 42, 7)]


@pytest.mark.parametrize("reloads", [False, True], ids=["same page", "reloaded"])
def test_a_release_that_a_proxy_has_held_does_not_end_a_later_booking(
    page: Page, client: Client, reloads: bool
) -> None:
    held: list[Request] = []

    def hold(route: Route) -> None:
        held.append(route.request)
        route.fulfill(status=504, body="timed out")

    aim_at_booking_carrier_41(page, client)
    outcome = page.locator("#outcome")
    press_where_the_pointer_is(page)
    expect(outcome).to_have_text("Booked load 1 on carrier 41.")
    page.on("dialog", lambda dialog: dialog.accept())
    page.route("**/updates?*", hold, times=1)
    page.get_by_role("button", name="Release").click()
    expect(outcome).to_contain_text("The outcome is unknown.")
    if reloads:
        page.reload()
        page.get_by_label("Who books").fill("7")
    page.get_by_role("button", name="Release").click()
    expect(outcome).to_have_text("Owner 7 no longer holds load 1 on carrier 41.")
    option(page, 41).get_by_role("button", name="Book").click()
    expect(outcome).to_have_text("Booked load 1 on carrier 41.")

    assert urllib3.request("POST", held[0].url, body=held[0].post_data, headers=held[0].headers).status == 412
    assert list(client.claims(graph="bids")) == [(1, 41, 7)]


def test_a_release_that_a_proxy_has_held_does_not_end_another_clients_booking(page: Page, client: Client) -> None:
    held: list[Request] = []

    def hold(route: Route) -> None:
        held.append(route.request)
        route.fulfill(status=504, body="timed out")

    aim_at_booking_carrier_41(page, client)
    outcome = page.locator("#outcome")
    press_where_the_pointer_is(page)
    expect(outcome).to_have_text("Booked load 1 on carrier 41.")
    page.on("dialog", lambda dialog: dialog.accept())
    # The first attempt to call it off fails too.
    page.route("**/updates?*", hold, times=2)
    page.get_by_role("button", name="Release").click()
    expect(outcome).to_contain_text("The outcome is unknown.")
    client.release(1, 41, 7, graph="bids")
    assert client.claim(1, 41, 7, graph="bids")

    assert urllib3.request("POST", held[0].url, body=held[0].post_data, headers=held[0].headers).status == 412
    assert list(client.claims(graph="bids")) == [(1, 41, 7)]


def test_a_release_is_not_repeated_without_end_behind_a_proxy_that_drops_tickets(page: Page, client: Client) -> None:
    def drop_ticket(route: Route) -> None:
        route.continue_(headers={name: it for name, it in route.request.headers.items() if "ticket" not in name})

    aim_at_booking_carrier_41(page, client)
    press_where_the_pointer_is(page)
    expect(page.locator("#outcome")).to_have_text("Booked load 1 on carrier 41.")
    page.on("dialog", lambda dialog: dialog.accept())
    page.route("**/updates?*", drop_ticket)
    page.route("**/updates?*", lambda route: route.fulfill(status=504, body="timed out"), times=1)
    page.get_by_role("button", name="Release").click()
    expect(page.locator("#outcome")).to_contain_text("The outcome is unknown.")


def test_a_tap_on_a_row_that_has_just_gone_to_another_option_does_nothing(page: Page, client: Client) -> None:
    def advance_the_stopped_clock(ms: int) -> None:
        page.evaluate("ms => { const now = performance.now() + ms; performance.now = () => now; }", ms)

    aim_at_booking_carrier_41(page, client)
    # A finger does not hover.
    page.mouse.move(0, 0)
    client.delete("bids", [(1, 41)])
    expect(option(page, 41)).to_contain_class("gone")
    advance_the_stopped_clock(6000)
    client.insert("bids", [(1, 43, 950)])
    expect(page.locator("#options tbody td:nth-child(3)")).to_have_text(["43", "42"])
    option(page, 43).get_by_role("button").click()
    expect(page.locator("#outcome")).to_contain_text("nothing was done")
    assert list(client.claims(graph="bids")) == []

    advance_the_stopped_clock(2000)
    option(page, 43).get_by_role("button").click()
    expect(page.locator("#outcome")).to_have_text("Booked load 1 on carrier 43.")


def test_an_offer_whose_answer_was_lost_can_still_be_confirmed(page: Page, client: Client) -> None:
    def lose_a_grant(route: Route) -> None:
        response = route.fetch()
        if response.ok:
            route.abort()
        else:
            route.fulfill(response=response)

    aim_at_booking_carrier_41(page, client)
    outcome = page.locator("#outcome")
    page.get_by_label("For how many seconds").fill("600")
    page.route("**/claims?graph_id=*", lose_a_grant)
    press_where_the_pointer_is(page)
    expect(outcome).to_contain_text("The outcome is unknown.")
    expect(option(page, 41).get_by_role("button")).to_have_text("Release")
    page.unroute("**/claims?graph_id=*")
    outcome.get_by_role("button", name="Offer again").click()
    outcome.get_by_role("button", name="Confirm").click()
    expect(outcome).to_have_text("Booked load 1 on carrier 41.")
    assert list(client.claims(graph="bids")) == [(1, 41, 7)]


def test_a_load_whose_name_fits_in_no_path_can_be_released(page: Page, client: Client) -> None:
    load, carrier = "..", '"Acme", Inc'
    client.insert("named", [(load, carrier, 900)], create="matching")
    assert client.claim(load, carrier, TOP, graph="named")
    page.goto(f"/?matching=named#right/{quote(carrier, safe='')}")
    page.once("dialog", lambda dialog: dialog.accept())
    page.get_by_role("button", name="Release").click()
    expect(page.locator("#outcome")).to_have_text(f"Owner {TOP} no longer holds load {load} on carrier {carrier}.")
    assert list(client.claims(graph="named")) == []


def test_the_filter_of_graphs_a_selection_and_the_nodes_tiles_outlast_a_refresh(page: Page) -> None:
    page.goto("/")
    page.get_by_label("Filter the graphs").fill("BI")
    expect(page.locator("#graphs tbody a:visible")).to_have_text(["bids"])
    page.locator("#rate .note").select_text()
    tile = page.locator(".node").first.element_handle()
    await_refresh(page)
    expect(page.locator("#graphs tbody a:visible")).to_have_text(["bids"])
    assert page.evaluate("getSelection().toString()") == "0 saved in all" and tile.evaluate("it => it.isConnected")


def test_a_load_without_a_carrier_is_told_why(page: Page, client: Client) -> None:
    client.insert("bids", [(1, 40, 10), (2, 40, 900)])
    page.goto("/?matching=bids#left/1")
    expect(page.locator("output")).to_contain_text("have gone to other loads")
    assert client.claim(2, 40, 7, graph="bids")
    expect(page.locator("output")).to_contain_text("fully claimed")


def test_a_phone_shows_every_button_inside_its_card_and_does_not_scroll_sideways(page: Page, client: Client) -> None:
    client.insert("bids", [(TOP, TOP - 1, 2**32 - 1), (TOP, 41, 5)])
    client.insert("routes", [(1, TOP), (TOP, 3)])
    assert client.claim(TOP, 41, TOP, graph="bids")
    page.set_viewport_size({"width": 390, "height": 844})
    page.goto(f"/?matching=bids#left/{TOP}")
    expect(page.locator("#options button")).to_have_count(2)
    expect(page.locator("#depots tbody tr")).to_have_count(1)
    too_wide = "all => all.filter(it => it.scrollWidth > it.clientWidth).map(it => it.id)"
    assert page.locator("html, section:not(#graphs), td.action").evaluate_all(too_wide) == []


@pytest.mark.parametrize("cluster", [5], indirect=True)
def test_each_further_loss_of_a_node_is_explained(page: Page, cluster: Cluster, client: Client) -> None:
    client.create_graph("lanes", "betweenness")
    page.goto("/?matching=bids&betweenness=lanes")
    expect(page.locator("#health")).to_have_text("healthy")
    assert set(page.locator(".node").all_inner_texts()) == set("01234")
    problems = page.locator("#problems")
    cluster.signal(signal.SIGKILL, 4)
    expect(problems).to_contain_text("Node 4 does not answer. The others have taken over")
    expect(problems.locator("code").first).to_have_text("roundhouse up")
    expect(page.locator("#grids > div", has_text="down").locator(".node")).to_have_text(["4"])
    cluster.signal(signal.SIGKILL, 2)
    expect(problems).to_contain_text("one more loss stops all writes")
    cluster.signal(signal.SIGKILL, 1)
    expect(problems).to_contain_text("the data is out of its reach")
    cluster.signal(signal.SIGKILL, 0)
    expect(problems).to_contain_text(re.compile(r"This gateway does not answer. The figures below are from \d"))
    expect(problems.get_by_role("link")).to_have_text([node["http"] for node in cluster.nodes[1:3]])
    find(page, "7")
    expect(problems.get_by_role("link").first).to_have_attribute("href", re.compile("#left/7$"))
    expect(page.locator("section:not(.stale, #terms, #welcome)")).to_have_count(0)


def test_a_load_is_found_and_booked_by_its_name(page: Page, client: Client) -> None:
    load, carrier = "steel / #1", '<b>"Acme"</b>'
    client.matching(graph="named", after=client.insert("named", [(load, carrier, 900)], create="matching"))
    page.goto(f"/?matching=named#left/{quote(load, safe='')}")
    page.get_by_label("Who books").fill("7")
    page.locator("#options").get_by_role("button").click()
    expect(page.locator("#outcome")).to_have_text(f"Booked load {load} on carrier {carrier}.")
    assert list(client.claims(graph="named")) == [(load, carrier, 7)]
    page.goto(f"/?matching=named#right/{quote(carrier, safe='')}")
    expect(page.locator("#options")).to_contain_text(load)


def find(page: Page, vertex: str) -> None:
    page.get_by_label("Its id").fill(vertex)
    page.get_by_role("button", name="Find").click()


def test_an_answer_that_cannot_be_shown_is_reported_and_does_not_end_the_polling(page: Page) -> None:
    page.goto("/#left/1")
    expect(page.locator("#health")).to_have_text("healthy")
    page.route(re.compile("explain"), lambda route: route.fulfill(json={}))
    expect(page.locator("#problems")).to_contain_text("cannot show")
    expect(page.locator("#lookup")).to_contain_class("stale")
    page.unroute_all()
    expect(page.locator("#health")).to_have_text("healthy")


def test_every_text_id_finds_its_own_load(page: Page, client: Client) -> None:
    loads = {"PO#12": "PO#12", "L1": "L1", "L1 ": "L1␣", "a  b": "a␣␣b", "..": "..", "5%/?": "5%/?"}
    client.insert("named", [(load, f"c{at}") for at, load in enumerate(loads)], create="matching", verbatim_ids=True)
    page.goto("/?matching=named#left/PO#12")
    expect(page.locator("output")).to_contain_text("Load PO#12 goes with carrier c0")
    for at, (load, shown) in enumerate(loads.items()):
        find(page, load)
        expect(page.locator("output")).to_contain_text(f"Load {shown} goes with carrier c{at}")


def test_a_load_is_not_told_that_it_can_take_a_fully_claimed_fleet(page: Page, client: Client) -> None:
    client.set_capacities("compat", {40: 5})
    client.insert("compat", [(load, 40) for load in range(1, 7)])
    assert all(client.claim(load, 40, 7) for load in range(1, 6))
    page.goto("/#left/6")
    expect(page.locator("output")).to_contain_text("Each of its carriers is fully claimed")


def test_a_graph_that_is_made_anew_shows_nothing_of_the_old_one(page: Page, client: Client) -> None:
    aim_at_booking_carrier_41(page, client)
    press_where_the_pointer_is(page)
    expect(page.locator("#outcome")).to_have_text("Booked load 1 on carrier 41.")
    client.drop_graph("bids")
    client.insert("bids", [(1, 43)], create="matching")
    expect(page.locator("#options tbody td:nth-child(3)")).to_have_text(["43"])
    expect(page.locator("#outcome")).to_have_text("")


def test_a_carriers_claim_keeps_its_row_among_heavier_edges(page: Page, client: Client) -> None:
    client.insert("bids", [(99, 40, 5)])
    assert client.claim(99, 40, 7, graph="bids")
    page.goto("/?matching=bids#right/40")
    expect(option(page, 99)).to_be_visible()
    client.insert("bids", [(load, 40, 900) for load in range(8)])
    for _ in range(2):
        expect(page.locator("#options tbody tr:not(.gone)")).to_have_count(9)
        expect(option(page, 99).get_by_role("button")).to_have_text("Release")
        page.reload()


def test_a_refusal_that_comes_during_another_look_up_names_its_pair(page: Page, client: Client) -> None:
    held: list[Route] = []
    client.set_capacities("bids", {41: 0})
    aim_at_booking_carrier_41(page, client)
    page.route("**/claims?graph_id=*", lambda route: route.continue_() if held else held.append(route))
    press_where_the_pointer_is(page)
    find(page, "2")
    expect(page.locator("output")).to_contain_text("Load 2 has no edges")
    held[0].continue_()
    expect(page.locator("#outcome")).to_contain_text("for load 1 on carrier 41: Refused")


def test_an_offer_can_be_confirmed_after_a_reload_but_not_after_its_end(page: Page, client: Client) -> None:
    aim_at_booking_carrier_41(page, client)
    page.get_by_label("For how many seconds").fill("1")
    press_where_the_pointer_is(page)
    expect(page.locator("#outcome")).to_have_text("The offer of load 1 on carrier 41 has ended.")
    expect(page.get_by_role("button", name="Confirm")).to_have_count(0)

    assert client.claim(1, 42, 7, graph="bids", ttl_ms=600_000)
    page.reload()
    page.once("dialog", lambda dialog: dialog.accept())
    with page.expect_request("**/claims?graph_id=*") as sent:
        page.get_by_role("button", name="Confirm").click()
    assert sent.value.post_data_json == {"left": "1", "right": "42", "owner": "7", "renew": True}
    expect(page.locator("#outcome")).to_have_text("Booked load 1 on carrier 42.")


def test_figures_from_before_the_leaders_batch_are_marked_stale(page: Page, client: Client) -> None:
    old = page.request.get("/v1/graphs/compat/matching").json()
    client.matching(after=client.insert("compat", [(1, 2)]))
    page.route(re.compile(r"/matching\?"), lambda route: route.fulfill(json=old))
    page.goto("/")
    expect(page.locator("#health")).to_have_text("healthy")
    expect(page.locator("#size")).to_contain_class("stale")
    page.unroute_all()
    expect(page.locator("#size")).not_to_contain_class("stale")


def test_a_best_matching_is_at_its_bound_and_an_undrop_is_no_traffic(page: Page, client: Client) -> None:
    client.insert("cents", [(1, 40, 1048.63)], create="matching")
    client.insert("bids", [(load, load, 5) for load in range(500)])
    client.drop_graph("bids")
    page.goto("/?matching=cents")
    expect(page.locator("#size .note")).to_contain_text("100% of the proved bound")
    client.undrop_graph("bids")
    expect(page.locator("#rate .note")).to_have_text("501 saved in all")
    assert page.locator("#rate .figure").inner_text() == "0"


def test_a_phone_shows_whole_names_and_the_outcome_of_a_press(page: Page, client: Client) -> None:
    client.insert("named", [("steel", f"{'Baltic Freight ' * 7}{at}") for at in range(8)], create="matching")
    page.set_viewport_size({"width": 390, "height": 600})
    page.goto("/?matching=named#left/steel")
    page.get_by_label("Who books").fill("7")
    page.get_by_label("For how many seconds").fill("600")
    page.locator("#options button").first.click()
    expect(page.locator("#outcome").get_by_role("button", name="Confirm")).to_be_in_viewport()
    assert page.locator("#options td:nth-child(3)").evaluate_all(
        "all => all.every(it => it.scrollWidth <= it.clientWidth)"
    )


def test_with_tls_and_tokens_a_booking_asks_for_a_token_that_may_write(browser: Browser, gateway: str) -> None:
    read, write = (Path(f"keys/{right}.token").read_text().strip() for right in ("read", "write"))
    client = Client(gateway, token=write, ca_file="keys/ca.pem")
    client.insert("compat", [(1, 41)])
    with browser.new_page(ignore_https_errors=True, http_credentials={"username": "", "password": read}) as page:
        page.goto(f"https://{gateway}/#left/1")
        page.get_by_label("Who books").fill("7")
        page.get_by_role("button", name="Book").click()
        page.get_by_label("A token that may write").fill(write)
        assert list(client.claims()) == []
        page.get_by_role("button", name="Try again").click()
        expect(page.locator("#outcome")).to_have_text("Booked load 1 on carrier 41.")
    assert list(client.claims()) == [(1, 41, 7)]


@pytest.mark.parametrize("press", ["Release", "Confirm", "Book"])
def test_a_press_does_not_reach_a_newer_graph_of_the_same_name(page: Page, client: Client, press: str) -> None:
    def offer() -> None:
        client.insert("bids", [(1, 41, 900)], create="matching")
        assert press == "Book" or client.claim(1, 41, 7, graph="bids", ttl_ms=600_000)

    def replace_graph(route: Route) -> None:
        client.drop_graph("bids")
        offer()
        saved.append(saved_updates())
        route.continue_()

    def saved_updates() -> int:
        return int(urllib3.request("GET", urljoin(page.url, "/v1/graphs/bids/state")).json()["saved_updates"])

    saved: list[int] = []
    offer()
    page.goto("/?matching=bids#left/1")
    page.get_by_label("Who books").fill("7")
    page.on("dialog", lambda dialog: dialog.accept())
    page.route(re.compile(r"/updates|/claims(\?graph_id.*)?$"), replace_graph, times=1)
    page.get_by_role("button", name=press).click()
    expect(page.locator("#outcome")).to_contain_text("Nothing was done: the graph that was shown has been dropped.")
    await_refresh(page)
    expect(page.locator("#outcome")).to_contain_text("Nothing was done")
    assert saved == [saved_updates()]


def test_a_carrier_beyond_the_explained_options_can_be_booked(page: Page, client: Client) -> None:
    client.insert("bids", [(1, TOP - at, 900 - at) for at in range(10)])
    page.goto("/?matching=bids#left/1")
    page.get_by_label("Who books").fill("7")
    page.get_by_role("button", name="More options").click()
    expect(page.locator("#options tbody tr")).to_have_count(10)
    expect(page.locator("#more")).to_be_hidden()
    option(page, TOP - 9).get_by_role("button").click()
    expect(option(page, TOP - 9)).to_contain_text("1 (claimed by 7)")
    assert list(client.claims(graph="bids")) == [(1, TOP - 9, 7)]


def test_a_route_graph_without_a_ranking_says_why(browser: Browser, start: Start) -> None:
    manual = start(1, "--manual-batches")
    with browser.new_page() as page, manual.client() as client:
        page.goto(f"http://{manual.nodes[0]['http']}/")
        note = page.locator("#depots .note")
        expect(note).to_have_text("The route graph is empty.")
        client.insert("routes", [(1, 2)])
        expect(note).to_have_text("The first ranking is being computed.")
        client.close_batch()
        expect(note).to_contain_text("every score is 0")


def test_a_graph_with_costs_shows_its_quality_and_no_price_beyond_its_scale(page: Page, client: Client) -> None:
    client.create_graph("fares", "matching", objective="min_cost", decimals=2)
    client.insert("fares", [(1, 40, 10.5), (1, 41, 20), (2, 40, 11), (2, 41, 40), (3, 40, 99.99)])
    page.goto("/?matching=fares#left/1")
    expect(page.locator("#options tbody td:nth-child(5)")).to_have_text(["a whole pair"] * 2)
    expect(page.locator("#size .note")).to_have_text(re.compile(r"cost 31 · 15.5 a pair · .*(best|bound)"))


def test_what_is_said_of_a_claim_follows_what_others_do_to_it(page: Page, client: Client) -> None:
    aim_at_booking_carrier_41(page, client)
    outcome = page.locator("#outcome")
    press_where_the_pointer_is(page)
    expect(page.locator("output")).to_contain_text("as a firm booking")
    expect(page.get_by_role("button", name="Confirm")).to_have_count(0)
    client.release(1, 41, 7, graph="bids")
    expect(outcome).to_have_text("The booking of load 1 on carrier 41 has ended.")

    page.get_by_label("For how many seconds").fill("10")
    option(page, 42).get_by_role("button").click()
    expect(outcome).to_contain_text("Offered")
    assert client.claim(1, 42, 7, graph="bids")
    expect(outcome).to_have_text("The offer of load 1 on carrier 42 has been confirmed.")


@pytest.mark.parametrize("width", [390, 1280])
def test_a_long_depots_name_stays_within_the_page(page: Page, client: Client, width: int) -> None:
    client.insert("lanes", [("a", "GATE_" * 20), ("GATE_" * 20, "b")], create="betweenness")
    page.set_viewport_size({"width": width, "height": 800})
    page.goto("/?betweenness=lanes")
    expect(page.locator("#depots tbody tr")).to_have_count(1)
    assert page.locator("html").evaluate("it => it.scrollWidth") <= width


def test_the_first_steps_stay_until_the_last_is_taken(page: Page, client: Client) -> None:
    page.goto("/")
    expect(page.locator("#welcome")).to_be_visible()
    client.insert("compat", [(1, 40)])
    expect(page.locator("#rate .note")).to_have_text("1 saved in all")
    page.get_by_role("link", name="look up load 1").click()
    expect(page.locator("#welcome")).to_be_hidden()


def test_a_name_that_is_sought_among_numbers_leads_to_the_graph_that_has_it(page: Page, client: Client) -> None:
    client.insert("offers", [("steel", "Acme")], create="matching")
    client.insert("compat", [(1, 40)])
    page.goto("/#left/steel")
    expect(page.locator("#elsewhere")).to_be_visible()
    expect(page.locator("#lookup")).not_to_contain_class("stale")
    page.locator("#elsewhere").get_by_role("link", name="offers").click()
    expect(page.locator("output")).to_contain_text("Load steel goes with carrier Acme")


def test_back_returns_to_the_last_look_up(page: Page) -> None:
    page.goto("/")
    for load in "12":
        find(page, load)
    page.go_back()
    expect(page.locator("output")).to_contain_text(re.compile("Load 1 has no edges .* unknown"))


def test_the_keyboard_keeps_its_place_and_a_wrong_owner_is_explained(page: Page, client: Client) -> None:
    aim_at_booking_carrier_41(page, client)
    outcome, owner = page.locator("#outcome"), page.get_by_label("Who books")
    owner.fill(str(TOP + 1))
    owner.press("Enter")
    expect(outcome).to_contain_text("Press Book")
    option(page, 41).get_by_role("button").press("Enter")
    expect(outcome).to_have_text(f"An owner is a number up to {TOP}.")
    owner.fill("7")
    option(page, 41).get_by_role("button").press("Enter")
    expect(option(page, 41).get_by_role("button")).to_have_text("Release")
    expect(option(page, 41)).to_be_focused()


def test_a_graph_with_demand_shows_its_busiest_roads_and_what_a_closure_would_cost(page: Page, client: Client) -> None:
    client.create_graph("city", "betweenness", demand=True, ids="text")
    client.insert("city", [('a,"b', "hub", 10), ("hub", "shop", 10), ('a,"b', "shop", 45)])
    client.betweenness(graph="city", after=client.set_demand("city", [('a,"b', "shop", 600), ("shop", "isle", 7)]))
    page.goto("/?betweenness=city")
    expect(page.locator("#freight .note")).to_contain_text("demand 607 · without a path 7 · cost 12,000")
    row = page.locator("#freight tr", has_text='a,"b')
    expect(row.get_by_role("cell").nth(1)).to_have_text("600")
    row.get_by_role("button").click()
    expect(page.locator("#freight .answer")).to_contain_text("the cost would rise by 15,000")
    assert client.betweenness(graph="city").cost == 12_000
    page.goto("/")
    await_refresh(page)
    expect(page.locator("#freight")).to_be_hidden()
