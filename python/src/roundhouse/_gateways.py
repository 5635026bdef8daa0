"""One call, made of as many attempts as it takes.

A paused gateway and a slow cluster look alike. So the first attempt's timeout is short, and each one that runs out
doubles the next. The client stays with a gateway for as long as it answers.

An attempt that was given up may still be served at any time. So every write shows a ticket, which the log honours only
for as long as a late copy can do no harm.
"""

import itertools
import json
import os
import queue
import random
import re
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future, wait
from contextlib import suppress
from functools import partial
from typing import TypeVar

import urllib3
from urllib3 import BaseHTTPResponse
from urllib3.exceptions import ConnectTimeoutError, HTTPError, ReadTimeoutError

from ._access import base_url, last_token
from ._clock import Clock
from ._errors import Forgotten, Refused, RoundhouseError, Unavailable, Unreachable
from ._pools import pools
from ._requests import media_type
from ._seen import Seen

FIRST_TIMEOUT_S = 2.0
_PATIENCE_S = 60.0
_FIRST_CONTACT_PATIENCE_S = 2.0
"""If no gateway has taken a connection by then, the cluster is probably not running."""
_UNPROBED_MAX = 3
"""Of so few gateways a zone has one, and the next is as good a guess as a probe would give."""
_PROBE_TIMEOUT_S = 1.0
_SILENCE_S = 3.0
"""A gateway that is at work on a long answer still answers a probe within this."""
_TICKET = "Roundhouse-Ticket"
_AFTER = "Roundhouse-After"
_CODES = {
    "bad_request",
    "unauthorized",
    "forbidden",
    "not_found",
    "no_source",
    "method_not_allowed",
    "conflict",
    "history_changed",
    "gone",
    "void_ticket",
    "too_large",
    "unsupported_type",
    "behind",
    "unavailable",
    "full",
    "too_many_sources",
}
"""The codes that a gateway refuses with. Some proxies' errors have the same form, and other codes."""
_FOREIGN = "unknown"
"""The code of a refusal that is not in a gateway's form, and so is that of a proxy in between."""
_PAGES_MAX = 3
"""After so many of a proxy's 404s, a call asks whether its graph exists, unless it may have changed something."""
_AVOID_404 = {"Roundhouse-Avoid-404": "true"}
"""It has a gateway send its 404 and 410 as 400, for which a proxy is unlikely to have a page of its own too."""
_AVOIDED_STATUSES = {"not_found": 404, "no_source": 404, "gone": 410}
_REMEMBERED_S = 3600
"""A cluster remembers a producer for at least this long."""
_TICKETS_PER_RECOVERY = 10**12
"""A forced recovery hands out the upper half of its tickets if it cannot recognise every request that it has kept."""
_BACKOFF_STEP_S = 0.01
_BACKOFF_MAX_S = 0.2

T = TypeVar("T")


class Gateways:
    """The connections to a cluster."""

    def __init__(
        self,
        addresses: Iterable[str],
        token: str | None,
        ca_file: str | os.PathLike[str] | None,
        patience_s: float | None,
    ) -> None:
        self._urls = [base_url(each, has_token=bool(token), has_issuer=bool(ca_file)) for each in addresses]
        if not self._urls:
            raise ValueError("a client needs the address of at least one gateway")
        self._turn = random.SystemRandom().randrange(len(self._urls))
        self._headers = {"Authorization": f"Bearer {last_token(token)}"} if token else {}
        self._ca_file = os.fspath(ca_file) if ca_file else None
        self._pools: dict[int, urllib3.PoolManager] = {}
        self.patience_s = _PATIENCE_S if patience_s is None else patience_s
        self._gives_up_early = patience_s is None
        self.seen = Seen()
        self.clock = Clock()
        self._ticket = "0"
        self._forgetting_at = -1.0
        self._taken_over: set[str | None] = {None}

    @property
    def _pool(self) -> urllib3.PoolManager:
        """This process's own. On a connection that a fork has shared, either side may read the other's answer."""
        if (process := os.getpid()) not in self._pools:
            self._pools = {process: pools(len(self._urls), self._ca_file)}
        return self._pools[process]

    def close(self) -> None:
        """Closes the idle connections."""
        self._pool.clear()

    def begin_run(self) -> None:
        """Has the next write to each graph count as the first."""
        self._taken_over = {None}

    def take_over(self, graph: str) -> None:
        """The same for one graph."""
        self._taken_over.discard(graph)

    def move_on(self) -> None:
        """Has the next attempt go to another gateway."""
        self._turn += 1

    def _move_to_one_that_answers(self, deadline: float) -> None:
        """Probes the other gateways at once. A zone takes many with it, and each would cost a timeout."""
        if len(self._urls) <= _UNPROBED_MAX:
            return
        well: queue.SimpleQueue[int] = queue.SimpleQueue()

        def probe(turn: int) -> None:
            with suppress(Exception):
                url = self._urls[turn % len(self._urls)] + "/healthz"
                if self._pool.request("GET", url, timeout=_PROBE_TIMEOUT_S).status < 500:
                    well.put(turn)

        turns = range(self._turn, self._turn + len(self._urls) - 1)
        # The nearest in a fixed order would get all the clients of the lost zone.
        for turn in random.SystemRandom().sample(turns, len(turns)):
            threading.Thread(target=probe, args=[turn], daemon=True).start()
        with suppress(queue.Empty):
            self._turn = well.get(timeout=max(0.0, min(_PROBE_TIMEOUT_S, deadline - time.monotonic())))

    def post_meanwhile(self, target: str, body: bytes) -> Future[BaseHTTPResponse | None]:
        """Makes one attempt at a write, on another thread. Without a response, its outcome is unknown."""
        url, outcome = self._urls[self._turn % len(self._urls)] + target, Future[BaseHTTPResponse | None]()
        headers = {**self._headers, **self._bookmark(), _TICKET: self._ticket, "Content-Type": media_type(body)}

        def attempt() -> None:
            response = None
            with suppress(Exception):
                response = self._pool.request("POST", url, body=body, headers=headers, timeout=FIRST_TIMEOUT_S)
            outcome.set_result(response if response is not None and response.status == 200 else None)

        threading.Thread(target=attempt, daemon=True).start()
        return outcome

    def _unless_silent(self, url: str, request: Callable[[], BaseHTTPResponse]) -> BaseHTTPResponse:
        """Waits for a `request` that may take long, for as long as its gateway answers probes."""
        outcome = Future[BaseHTTPResponse]()

        def attempt() -> None:
            try:
                outcome.set_result(request())
            except Exception as error:
                outcome.set_exception(error)

        threading.Thread(target=attempt, daemon=True).start()
        while not wait([outcome], _PROBE_TIMEOUT_S).done:
            try:
                self._pool.request("GET", url + "/healthz", timeout=_SILENCE_S)
            except HTTPError as error:
                if not outcome.done() and (type(error) is ConnectTimeoutError or _has_run_out(error)):
                    raise
        return outcome.result()

    def _lacks(self, graph: str) -> bool:
        """Whether the cluster's list shows that there is no such graph, for when a proxy hides a gateway's 404."""
        with suppress(RoundhouseError, ValueError, LookupError, TypeError):
            listed = self.call("/v1/graphs", lambda response: response.json(), is_repeatable=False)["graphs"]
            return all(each["name"] != graph for each in listed)
        return False

    def _take_ticket(self, ticket: str) -> None:
        if _shows_forgetting(self._ticket, ticket):
            self._forgetting_at = self.clock.now()
        self._ticket = ticket

    def _precedes_forgetting(self, numbered: tuple[int, float] | None) -> bool:
        """Whether a forced recovery may have kept a request, and would take its repeat for a new one."""
        return numbered is not None and numbered[1] <= self._forgetting_at

    def _bookmark(self) -> dict[str, str]:
        return {"Roundhouse-Bookmark": self.seen.bookmark} if self.seen.bookmark else {}

    def call(
        self,
        target: str,
        finish: Callable[[BaseHTTPResponse], T],
        *,
        method: str | None = None,
        headers: Mapping[str, str] | None = None,
        body: bytes | None = None,
        in_doubt: bool = False,
        numbered: tuple[int, float] | None = None,
        writes_to: str | None = None,
        is_repeatable: bool = True,
        on_repeat: Callable[[], None] = lambda: None,
        shows_bookmark: bool = False,
        timeout_s: float = FIRST_TIMEOUT_S,
        is_lengthy: bool = False,
    ) -> T:
        """Makes attempts until one succeeds, and `finish` has read what it needs of it. By default a `body` is posted.

        `in_doubt` says that an earlier call has sent the same request, with an unknown outcome.
        `on_repeat` is called before each attempt that follows one whose outcome is unknown.
        A producer's request is `numbered`, with its `seq` and the time at which it was first sent.
        The first that `writes_to` a graph voids all that is on its way there, since that may be a killed run's.
        One that `shows_bookmark` fails if the cluster has lost what this client has seen.
        One that `is_lengthy` may take all the patience, and is sent again only if its gateway fails or falls silent.
        """
        deadline, failures, last_word = time.monotonic() + self.patience_s, 0, "silence"
        early_deadline = time.monotonic() + _FIRST_CONTACT_PATIENCE_S
        ticket = {_TICKET: self._ticket} if (body is not None or method is not None) and is_repeatable else {}
        # The client's ticket may be from after an overdue request was forgotten, and have it applied again.
        if (
            writes_to not in self._taken_over
            or _is_overdue(numbered, self.clock)
            or self._precedes_forgetting(numbered)
        ):
            ticket[_TICKET] = "renew"
        bookmark = self._bookmark() if shows_bookmark else {}
        crowd_factors = _crowd_factors(len(self._urls))
        # How many attempts have got a proxy's own 404, and how many never left.
        pages, unsent, is_new = 0, 0, not in_doubt
        while (left_s := deadline - time.monotonic()) > 0:
            if in_doubt:
                on_repeat()
            pause_s = min(_BACKOFF_STEP_S * failures, _BACKOFF_MAX_S)
            failures += 1
            try:
                url = self._urls[self._turn % len(self._urls)]
                request = partial(
                    self._pool.request,
                    method or ("GET" if body is None else "POST"),
                    url + target,
                    body=body,
                    headers={**self._headers, **ticket, **bookmark, **(headers or {})},
                    timeout=min(timeout_s, left_s) if is_repeatable and not is_lengthy else left_s,
                    preload_content=False,
                )
                response = self._unless_silent(url, request) if is_lengthy and len(self._urls) > 1 else request()
                self._gives_up_early = False
                if response.status in (200, 201):
                    return finish(response)
                refusal, is_signed = _refusal(response.status, response.data)
                if not is_signed and refusal.status in (404, 410):
                    # A proxy may use a gateway's codes.
                    refusal = Refused(refusal.status, _FOREIGN, refusal.message)
                    headers = {**(headers or {}), **_AVOID_404}
            except HTTPError as error:
                # An attempt that had only a remnant of the time says less than the one before it.
                is_cut_short = failures > 1 and left_s < timeout_s and time.monotonic() >= deadline
                last_word = last_word if is_cut_short else str(error)
                in_doubt |= not isinstance(error, ConnectTimeoutError)  # A refused connection is one too.
                unsent += isinstance(error, ConnectTimeoutError)
                self._gives_up_early &= not in_doubt
                if self._gives_up_early and failures > len(self._urls) and time.monotonic() > early_deadline:
                    message = f"the cluster is not running, or not at these addresses, and nothing was sent: {error}"
                    raise Unreachable(message) from None
                timeout_s *= 2 if _has_run_out(error) else 1
                self.move_on()
                if type(error) is ConnectTimeoutError or _has_run_out(error):
                    self._move_to_one_that_answers(deadline)
            else:
                self.seen.check_refusal(refusal)
                if headers and _AFTER in headers and refusal.status == 409 and "forced recovery" in refusal.message:
                    self.seen.lost_batches.add(int(headers[_AFTER]))
                last_word = str(refusal)
                if (refusal.status, refusal.code) == (404, _FOREIGN) and (graph := _needed_graph(target, method)):
                    pages += 1
                    is_clear = (body is None and method is None) or (is_new and pages + unsent == failures)
                    if pages % _PAGES_MAX == 0 and is_clear and self._lacks(graph):
                        raise Refused(404, "not_found", f"there is no graph {graph}")
                if in_doubt and _may_be_forgotten(numbered, self.clock, refusal.status):
                    raise Forgotten("after over an hour the cluster cannot say whether the request was applied")
                if refusal.status == 412 and _TICKET in response.headers:
                    self._take_ticket(response.headers[_TICKET])
                    if in_doubt and self._precedes_forgetting(numbered):
                        raise Forgotten("after a forced recovery the cluster cannot say if the request was applied")
                    in_doubt &= ticket.get(_TICKET) != "renew"
                    ticket[_TICKET] = response.headers[_TICKET]
                    self._taken_over.add(writes_to)
                    pause_s = 0
                elif refusal.status == 429:
                    wait_s = response.headers.get("Retry-After", "")
                    pause_s = max(pause_s, int(wait_s) if wait_s.isdecimal() else 1)
                    if body is None and method is None:
                        # Only this gateway is out of streams, and the next may have one.
                        self.move_on()
                        pause_s *= next(crowd_factors)
                elif _is_final(refusal, is_signed, in_doubt and (body is not None or method is not None)):
                    raise refusal
                else:
                    if refusal.status == 507 and method is None:
                        # Once the earlier attempts are void, the next refusal is final. Only a write can ask for that.
                        ticket[_TICKET] = "renew"
                    in_doubt = True
                    self.move_on()
            if in_doubt and not is_repeatable:
                break
            time.sleep(min(pause_s, left_s))
        raise Unavailable(f"no gateway answered in time; the last attempt ended with: {last_word}")


def graph_path(graph: str) -> str:
    """Where a graph's routes are. A name is checked and not escaped, since `..` in it would lead to another graph."""
    if not re.fullmatch("[a-z0-9_-]{1,64}", graph):
        raise ValueError(f"a graph's name is 1 to 64 of a-z0-9_-, not {graph!r}")
    # Not by formatting, which gives the member's name for an enumeration of texts.
    return "/v1/graphs/" + graph


def _needed_graph(target: str, method: str | None) -> str | None:
    """The graph without which a gateway answers a request with 404."""
    found = re.match("/v1/graphs/([^/?]+)([^?]*)", target)
    if not found or found[2] in ("/undrop", "/purge") or (method, found[2]) == ("PUT", ""):
        return None
    return found[1]


def after_header(batch: int | None) -> dict[str, str]:
    """Has a request refused if a forced recovery has given up the batch of an earlier receipt."""
    return {_AFTER: str(batch)} if batch else {}


def _crowd_factors(gateway_count: int) -> Iterator[float]:
    """How many times `Retry-After` a read waits after each 429: not at all until every gateway has been asked.

    Then it is random and grows, so that a crowd does not come back in step.
    """
    for factor_max in itertools.chain([2], itertools.repeat(4)):
        yield from [0] * (gateway_count - 1)
        yield random.SystemRandom().uniform(1, factor_max)


def _has_run_out(error: HTTPError) -> bool:
    """Whether an attempt needed more time for its answer, or for its body, which urllib3 calls a broken connection."""
    return isinstance(error, ReadTimeoutError) or any(isinstance(cause, TimeoutError) for cause in error.args)


def _is_overdue(numbered: tuple[int, float] | None, clock: Clock) -> bool:
    """Whether the log may have applied a request, and forgotten that."""
    return numbered is not None and clock.now() - numbered[1] > _REMEMBERED_S


def _may_be_forgotten(numbered: tuple[int, float] | None, clock: Clock, status: int) -> bool:
    """Whether a log that has forgotten a request would answer with `status`. Only a first can pass for a new one."""
    return (
        numbered is not None and _is_overdue(numbered, clock) and (status == 409 or (status, numbered[0]) == (412, 1))
    )


def _shows_forgetting(old: str, new: str) -> bool:
    """Whether a forced recovery that has forgotten requests lies between two tickets."""
    if not (old.isdecimal() and new.isdecimal()):
        return False
    within = int(new) % _TICKETS_PER_RECOVERY
    return 0 < int(old) < int(new) - within and within >= _TICKETS_PER_RECOVERY // 2


def _is_final(refusal: Refused, is_signed: bool, is_write_in_doubt: bool) -> bool:
    status, is_foreign = refusal.status, refusal.code == _FOREIGN
    if status == 408 or (status >= 500 and status != 507):
        return False
    if is_foreign and status in (404, 410):
        # A proxy has lost its route. Callers would take that to mean that a graph or a batch is gone.
        return False
    if not is_signed or status in (401, 403, 507):
        # Unlike other refusals, these say nothing of an earlier attempt, which may be applied or still on its way.
        return not is_write_in_doubt
    return True


def _refusal(status: int, body: bytes) -> tuple[Refused, bool]:
    """The error in an answer's body, and whether it says that it is a gateway's."""
    with suppress(ValueError, LookupError, TypeError):
        error = json.loads(body)["error"]
        if error["code"] in _CODES:
            if (is_signed := error.get("from") == "roundhouse") and status == 400:
                status = _AVOIDED_STATUSES.get(error["code"], status)
            return Refused(status, error["code"], error["message"]), is_signed
    return Refused(status, _FOREIGN, body.decode(errors="replace")), False
