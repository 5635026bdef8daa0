"""Writing: each request is applied exactly once, however often it has to be sent."""

import json
import os
import re
import secrets
import threading
import weakref
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass, field, replace
from typing import Any
from urllib.parse import quote

import pyarrow as pa
from urllib3 import BaseHTTPResponse

from ._errors import Forgotten, HistoryChanged, Refused, RoundhouseError, Unavailable, Unreachable
from ._gateways import Gateways, after_header, graph_path
from ._requests import REQUEST_ROWS_MAX, bodies_of, media_type
from ._results import ClaimOutcome, Receipt
from ._seen import Seen

_IDLE_MAX_S = 30 * 60
"""A cluster may forget a producer after an hour, and then refuses its next `seq`."""

_OVERLAP_PAUSE = 32
"""So many requests go singly after one that was sent early in vain, as the cluster or the link is then the limit."""

_JUDGEMENTS_MAX = 20
"""How often a claim is judged if it is always contended. Each time, an earlier one has had its turn."""


@dataclass(frozen=True)
class Claim:
    """A pair of one graph, and who wants it."""

    graph: str
    left: str
    right: str
    owner: int
    terms: dict[str, int] = field(default_factory=dict, compare=False)
    """Its `ttl_ms` and `renew`, if it has them. One release ends it whatever they are."""

    @property
    def body(self) -> bytes:
        return json.dumps({"left": self.left, "right": self.right, "owner": self.owner} | self.terms).encode()


@dataclass(frozen=True)
class ClaimList:
    """A request for many pairs of one graph."""

    graph: str
    body: bytes


@dataclass(frozen=True)
class Verdict:
    """The answer to a request for pairs."""

    answer: Any
    headers: Mapping[str, str]
    may_be_repeat: bool
    """Whether it may be that of an earlier attempt, so that its pairs may be another's by now."""


@dataclass(frozen=True)
class _Owed:
    """A call that was broken off while no request of its own was under way."""

    go_on: Callable[[], Receipt]
    releases: Claim | None


@dataclass(frozen=True)
class _Place:
    """It is replaced whole, so that a KeyboardInterrupt cannot part a `seq` from its rows."""

    name: str
    next_seq: int
    used_at: float
    graph: str = ""
    # The bodies of the requests. As bytes, they share no memory with what the caller may refill.
    unsaved: tuple[bytes, ...] | None = None
    request_rows: int = REQUEST_ROWS_MAX
    saved_rows: int = 0
    are_callers_rows: bool = True
    # What the call has left to do once `unsaved` is saved.
    then: Callable[..., Receipt] | None = None
    unanswered: Claim | ClaimList | None = None
    graph_id: int | None = None
    # No attempt of the request with `next_seq` is older.
    sent_at: float = 0
    # The last request that was sent before the one ahead of it had its answer, and when.
    early_seq: int = 0
    early_at: float = 0
    # The batch of the last answer, also if that was to an earlier name.
    last_batch: int | None = None

    def headers(self, media_type: str) -> dict[str, str]:
        """Under a new name, no gap in `seq` can show that the last request was lost."""
        return {"Content-Type": media_type} | after_header(self.last_batch if self.next_seq == 1 else None)


@dataclass
class _Overlap:
    """A large write sends each request while the one before it is being saved. The cluster keeps their order."""

    from_seq: int
    attempt: Future[BaseHTTPResponse | None] | None = None


class _Call(threading.local):
    """What has become of this thread's latest write."""

    is_taken = False
    """Whether the producer has it, so that `resume` can finish it."""
    is_lost = False
    """Whether it was interrupted before that."""


def _latest_seq(error: BaseException) -> int | None:
    """The producer's last request that the cluster has, if it has refused another for its number."""
    is_conflict = isinstance(error, Refused) and error.status == 409
    found = re.search(r"latest seq is (\d+):", str(error)) if is_conflict else None
    return int(found[1]) if found else None


def _receipt_in(response: BaseHTTPResponse) -> tuple[Receipt, Mapping[str, str]]:
    return Receipt._of(response.json()), response.headers


class Producer:
    """A sender of numbered requests, in order."""

    def __init__(self, gateways: Gateways, seen: Seen, name: str | None, next_seq: int) -> None:
        self._gateways = gateways
        self._now = gateways.clock.now
        self._seen = seen
        # The oldest batch that may answer the call that is under way.
        self._floor = 0
        self._is_anonymous = name is None
        self._process = os.getpid()
        # `resume` holds it while it makes calls that take it too.
        self.turn = threading.RLock()
        self._sending = threading.Lock()
        self._owed: list[_Owed] = []
        # The last refusal that made it take a new name.
        self._loss: BaseException | None = None
        # A read after a write of no rows must show the earlier writes.
        self._last_receipts: dict[str, Receipt] = {}
        self.place = self._fresh() if name is None else _Place(name, next_seq, self._now())
        self._call = _Call()
        _PRODUCERS.add(self)

    def after_fork(self) -> None:
        """In the child, the parent's other threads are gone. Their locks are freed, and their write stays theirs."""
        self._seen.after_fork()
        if self.turn.acquire(blocking=False):
            self.turn.release()
            return
        self.turn, self._sending = threading.RLock(), threading.Lock()
        # A user's name cannot be changed, and its next number must not be given to a second request.
        if self._is_anonymous:
            self.place, self._owed = self._fresh(), []

    @contextmanager
    def writing(self) -> Iterator[None]:
        """For all of a user's write. If Ctrl-C comes while its rows are still being read, `resume` says so."""
        self._call.is_taken = False
        try:
            yield
        except BaseException as error:
            if not isinstance(error, Exception) and not self._call.is_taken:
                self._call.is_lost = True
                error.add_note("Nothing of this write was sent. Make the call again.")
            raise

    def send(
        self,
        graph: str,
        updates: pa.Table,
        graph_id: int | None = None,
        takes_over: bool = False,
        then: Callable[..., Receipt] | None = None,
        are_callers_rows: bool = True,
        row_count: int | None = None,
    ) -> Receipt:
        """Saves the updates in order, and returns the last request's receipt. `graph_id` rules out a namesake.

        If it `takes_over`, no request that a killed process has on its way to the graph is applied after these.
        If it is broken off, `resume` hands the receipt to `then`, which without one begins anew.
        """
        graph_path(graph)  # A bad name must not leave a write to be resumed.
        bodies, rows = bodies_of(updates, row_count)
        with self.turn, self._alone():
            self._begin(graph)
            if not bodies:
                last = self._last_receipts.get(graph)
                return Receipt(0, 0) if last is None or last.batch in self._seen.lost_batches else last
            if takes_over:
                self._gateways.take_over(graph)
            before = self.place
            try:
                self._call.is_taken, self._call.is_lost = True, False
                self.place = replace(
                    before,
                    graph=graph,
                    graph_id=graph_id,
                    unsaved=bodies,
                    request_rows=rows,
                    saved_rows=0,
                    then=then,
                    are_callers_rows=are_callers_rows,
                )
            except BaseException:
                self._call.is_taken = self.place is not before
                raise
            return self._finish(in_doubt=False)

    def claim(self, claim: Claim) -> tuple[ClaimOutcome, bool]:
        """Has a claim judged until it is not contended. With the outcome comes whether that may be a repeat's."""
        with self.turn:
            for _ in range(_JUDGEMENTS_MAX):
                verdict = self.judge(claim)
                if (outcome := ClaimOutcome._of(verdict.answer)).reason != "contended":
                    break
            return outcome, verdict.may_be_repeat

    def judge(self, claim: Claim | ClaimList) -> Verdict:
        """Has a request for pairs judged once. If its outcome was left unknown, this learns it."""
        graph_path(claim.graph)
        with self.turn, self._alone():
            earlier = None if self._owed else self.place.unanswered
            # An offer whose outcome was left unknown must not answer for its confirmation.
            if earlier is not None and (earlier.graph, earlier.body) == (claim.graph, claim.body):
                return self._post_claim(in_doubt=True)
            if earlier is not None:
                self._finish_claim()
            self._begin(claim.graph)
            self.place = replace(self.place, unanswered=claim)
            return self._post_claim(in_doubt=False)

    def settle(self, released: Claim | None = None) -> None:
        """Makes sure that no claim is still on its way. A release that overtook it would release nothing."""
        with self.turn, self._alone():
            # This release takes the place of one that was broken off, unless it will be turned away.
            if released and self.place.unsaved is None and all(owed.releases == released for owed in self._owed):
                self._owed = []
            if self.place.unanswered is not None:
                self._finish_claim()

    def _finish_claim(self) -> None:
        """Ends the doubt about the last claim for another call, which is told only of what concerns it too."""
        try:
            self._post_claim(in_doubt=True)
        except (Refused, Forgotten) as error:
            if error is self._loss:
                raise

    def owe(self, go_on: Callable[[], Receipt], releases: Claim | None = None) -> None:
        """Has `resume` call `go_on`, after all that it has to do already."""
        with self.turn:
            self._owed.append(_Owed(go_on, releases))
            self._call.is_taken, self._call.is_lost = True, False

    @contextmanager
    def owing(self, go_on: Callable[[], Receipt], releases: Claim | None = None) -> Iterator[None]:
        """For a step before or after a write's requests. If that is broken off, `resume` calls `go_on`."""
        try:
            yield
        except BaseException as error:
            is_broken_off = isinstance(error, Unavailable) or not isinstance(error, Exception)
            if is_broken_off and not isinstance(error, Unreachable):
                self.owe(go_on, releases)
                error.add_note("Call resume() to finish the write.")
            raise

    @contextmanager
    def despite_loss(self, release: Callable[[], Receipt] | None) -> Iterator[None]:
        """If a request only finds that a forced recovery has lost earlier ones, `release` is still made."""
        try:
            yield
        except Refused as error:
            if release and error is self._loss:
                self._loss = None
                release()
                error.add_note("The release itself has been made.")
            raise

    def resume(self) -> Receipt | None:
        """Finishes all that was broken off, in order, and returns the last receipt."""
        with self.turn:
            self._alone()
            try:
                receipt = self._resume_first()
            except Exception as error:
                # A write that has failed for good must not leave a pair booked whose release waits behind it.
                is_over = self.place.unsaved is None and self.place.unanswered is None
                if is_over and self._owed and not isinstance(error, Unavailable):
                    try:
                        self.resume()
                    except Exception as later:
                        error.add_note(f"The call after it failed too, so call resume() again: {later!r}")
                raise
            if self._owed:
                return self.resume()
            if self._call.is_lost:
                self._call.is_lost = False
                raise RoundhouseError("the last write was interrupted before any of it was sent: make the call again")
            return receipt

    def _resume_first(self) -> Receipt | None:
        # What comes later must not stand in its way. No other thread sees the list until it is put back.
        place, waiting, self._owed = self.place, self._owed, []
        try:
            if place.unanswered is not None:
                if isinstance(place.unanswered, Claim) and any(owed.releases == place.unanswered for owed in waiting):
                    self.settle(place.unanswered)
                else:
                    with self._alone():
                        self._post_claim(in_doubt=True)
            if place.unsaved is not None:
                with self.despite_loss(place.then), self._alone():
                    receipt = self._finish(in_doubt=True)
                return receipt if place.then is None else place.then(receipt)
            if not waiting:
                return None
            first = waiting.pop(0)
            try:
                return first.go_on()
            except KeyboardInterrupt:
                if not self._is_unsettled():
                    self._owed.append(first)
                raise
        finally:
            self._owed += waiting

    def ensure_settled(self) -> None:
        """Waits for its turn, and raises if a write is still to be resumed."""
        with self.turn:
            if self._is_unsettled():
                raise RoundhouseError("the outcome of the last write is unknown; call resume() first")

    def _fresh(self) -> _Place:
        return _Place(f"python-{secrets.token_hex(8)}", 1, self._now())

    def _alone(self) -> AbstractContextManager[bool]:
        """The lock to hold while sending. It raises in a signal's handler, which has the turn of the call under it."""
        if self._sending.locked():
            raise RoundhouseError("a write of this thread is under way; a signal's handler needs a client of its own")
        return self._sending

    def _is_unsettled(self) -> bool:
        return self.place.unsaved is not None or self.place.unanswered is not None or bool(self._owed)

    def _begin(self, graph: str) -> None:
        self.ensure_settled()
        self._seen.ensure_same()
        # Under the user's name it may repeat another run's request, and rightly get an old answer.
        self._floor = self._seen.newest(graph) if self._is_anonymous else 0
        # A fork is a new run, perhaps in place of a killed one. The name and its numbers stay the parent's.
        if is_forked := self._process != os.getpid():
            self._process = os.getpid()
            self._gateways.begin_run()
        # A request that was sent behind a refused one would be applied after whichever got that one's number.
        is_spoilt = self.place.early_seq > self.place.next_seq
        if self._is_anonymous and (is_forked or is_spoilt or self._now() - self.place.used_at > _IDLE_MAX_S):
            self.place = replace(self._fresh(), last_batch=None if is_forked else self.place.last_batch)
        self.place = replace(self.place, sent_at=self._now())

    def _has_lost_its_place(self, error: BaseException) -> bool:
        """Whether a forced recovery has lost its last request, so that it needs a new name. A user's is kept."""
        if not (self._is_anonymous and isinstance(error, Refused) and error.status == 409):
            return False
        latest = _latest_seq(error)
        return "forced recovery" in error.message if latest is None else latest + 1 < self.place.next_seq

    def _target(self, graph: str, route: str, ahead: int = 0) -> str:
        return f"{graph_path(graph)}/{route}?producer={quote(self.place.name)}&seq={self.place.next_seq + ahead}"

    def _post_claim(self, in_doubt: bool) -> Verdict:
        place, claim, started_at = self.place, self.place.unanswered, self._now()
        assert claim is not None
        # Under the user's name, the first request may be an earlier run's last.
        may_be_inherited, repeated = not self._is_anonymous and place.last_batch is None, threading.Event()
        try:
            answer, headers = self._gateways.call(
                self._target(claim.graph, "matching/claims"),
                lambda response: (response.json(), response.headers),
                headers=place.headers("application/json"),
                body=claim.body,
                in_doubt=in_doubt,
                numbered=(place.next_seq, place.sent_at),
                writes_to=claim.graph,
                shows_bookmark=True,
                on_repeat=repeated.set,
            )
        except (Refused, Unreachable, Forgotten, HistoryChanged) as error:
            if self._has_lost_its_place(error):
                self.place, self._loss = self._fresh(), error
                error.add_note("A forced recovery has lost earlier writes or claims. Send those that matter again.")
                raise
            self.place = replace(place, unanswered=None)
            raise
        except BaseException as error:
            error.add_note(
                "The pair may be held. Claim it again to find out, or release it."
                if isinstance(claim, Claim)
                else "The pairs may be held. Make the same call again to find out, or call resume()."
            )
            raise
        self.place = _Place(place.name, place.next_seq + 1, started_at, last_batch=answer["batch"])
        self._seen.check_write(claim.graph, answer["batch"], headers, self._floor)
        return Verdict(answer, headers, may_be_inherited or repeated.is_set())

    def _finish(self, in_doubt: bool) -> Receipt:
        try:
            # The first request may bring a new ticket.
            overlap = _Overlap(self.place.next_seq + 1)
            receipt = self._post(in_doubt, overlap)
            while self.place.unsaved is not None:
                receipt = self._post(False, overlap)
            return receipt
        except BaseException as error:
            saved_rows = self.place.saved_rows
            if self._has_lost_its_place(error):
                self.place, self._loss = self._fresh(), error
                error.add_note("A forced recovery has lost earlier writes. Send those, and the whole table again.")
                raise
            rows_in_doubt = self.place.request_rows * (1 + (self.place.early_seq > self.place.next_seq))
            is_countable = self.place.are_callers_rows or not saved_rows
            if isinstance(error, RoundhouseError):
                error.saved_rows = saved_rows if is_countable else None
            if not is_countable:
                error.add_note("Rows were merged, left out or doubled, so the count below is no place in your table.")
            if isinstance(error, Unreachable):
                self.place = replace(self.place, unsaved=None)
            elif isinstance(error, HistoryChanged):
                self.place = replace(self.place, unsaved=None)
                error.add_note(f"The cluster has acknowledged the first {saved_rows} rows, and no others were sent.")
            elif isinstance(error, Forgotten):
                self.place = replace(self.place, unsaved=None)
                error.add_note(f"The first {saved_rows} rows are saved, and up to {rows_in_doubt} more may be.")
            elif isinstance(error, Refused) and (latest := _latest_seq(error) or 0) > self.place.next_seq:
                rows = saved_rows + (latest + 1 - self.place.next_seq) * self.place.request_rows
                self.place, error.saved_rows = replace(self.place, unsaved=None), None
                error.add_note(
                    f"Another run has written under this name. If it made this very call, the first {rows} rows are "
                    f"saved, or all if there are fewer. Send the rest with next_seq={latest + 1}."
                )
            elif isinstance(error, Refused):
                self.place = replace(self.place, unsaved=None)
                error.add_note(f"The first {saved_rows} rows are saved, and no others. The message counts from there.")
                # The same rows would have got that request's receipt.
                if _latest_seq(error) == (seq := self.place.next_seq):
                    error.add_note(f"Another run has sent other rows under this name. Go on with next_seq={seq + 1}.")
            else:
                error.add_note(f"At least the first {saved_rows} rows are saved. Call resume() to finish the write.")
            raise

    def _updates_target(self, ahead: int) -> str:
        place = self.place
        graph_id = "" if place.graph_id is None else f"&graph_id={place.graph_id}"
        return self._target(place.graph, "updates", ahead) + graph_id

    def _ask(self, ahead: int, in_doubt: bool) -> tuple[Receipt, Mapping[str, str]]:
        """Sends the first of the unsaved requests, or the one `ahead` of it, until it is answered."""
        place = self.place
        assert place.unsaved is not None
        try:
            return self._gateways.call(
                self._updates_target(ahead),
                _receipt_in,
                headers=place.headers(media_type(place.unsaved[ahead])),
                body=place.unsaved[ahead],
                in_doubt=in_doubt,
                numbered=(place.next_seq + ahead, place.sent_at),
                writes_to=place.graph,
                shows_bookmark=True,
            )
        except Refused as refusal:
            if refusal.status != 409 or place.early_seq <= place.next_seq + ahead:
                raise
        # A repeat is refused if the next request has been applied. That one's receipt then stands for both.
        return self._ask(ahead + 1, in_doubt=True)

    def _post(self, in_doubt: bool, overlap: _Overlap) -> Receipt:
        place, started_at = self.place, self._now()
        assert place.unsaved is not None
        in_doubt |= place.early_seq >= place.next_seq
        attempt, overlap.attempt = overlap.attempt, None
        if self._is_anonymous and len(place.unsaved) > 1 and place.next_seq >= overlap.from_seq:
            self.place = replace(place, early_seq=place.next_seq + 1, early_at=started_at)
            overlap.attempt = self._gateways.post_meanwhile(self._updates_target(1), place.unsaved[1])
        response = None if attempt is None else attempt.result()
        if attempt is not None and response is None:
            overlap.from_seq = place.next_seq + _OVERLAP_PAUSE
        receipt, headers = self._ask(0, in_doubt) if response is None else _receipt_in(response)
        self.place = replace(
            self.place,
            next_seq=place.next_seq + 1,
            used_at=started_at,
            last_batch=receipt.batch,
            sent_at=self.place.early_at if self.place.early_seq > place.next_seq else self._now(),
            unsaved=place.unsaved[1:] or None,
            saved_rows=place.saved_rows + place.request_rows,
        )
        try:
            self._seen.check_write(place.graph, receipt.batch, headers, self._floor)
        except HistoryChanged:
            rows = pa.ipc.open_stream(place.unsaved[0]).read_all().num_rows
            self.place = replace(self.place, unsaved=None, saved_rows=place.saved_rows + rows)
            raise
        self._last_receipts[place.graph] = receipt
        return receipt


_PRODUCERS = weakref.WeakSet[Producer]()


def _after_fork() -> None:
    for producer in _PRODUCERS:
        producer.after_fork()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_after_fork)
