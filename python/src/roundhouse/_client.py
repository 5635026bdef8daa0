"""The client: writes, reads and subscriptions."""

from __future__ import annotations

import json
import operator
import os
import sys
import time
import warnings
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from contextlib import closing, contextmanager, suppress
from dataclasses import replace
from functools import partial, wraps
from pathlib import Path
from typing import Any, Concatenate, Literal, ParamSpec, Self, TypedDict, Unpack, get_args, overload
from urllib.parse import quote, urlencode

import pyarrow as pa
from urllib3 import BaseHTTPResponse
from urllib3.exceptions import HTTPError

from ._arrays import NameAmongNumbers
from ._edges import Explanation, VertexEdges
from ._errors import Refused, RoundhouseError
from ._events import changes_of, claims_of, prices_of, scores_of, whole_batches
from ._folders import gateways_in
from ._gateways import FIRST_TIMEOUT_S, Gateways, after_header, graph_path
from ._ids import Ids, Vertex, id_type, text_of
from ._matrices import is_surely_matrix
from ._producer import Claim, ClaimList, Producer
from ._requests import ARROW, bodies_of, media_type
from ._results import (
    Betweenness,
    Changes,
    ClaimOutcome,
    Claims,
    Definition,
    EdgeBetweenness,
    Matching,
    Objective,
    Pairs,
    Partner,
    Prices,
    Proposals,
    Receipt,
    Score,
    Scores,
    Status,
    WhatIf,
    with_exact_costs,
)
from ._tables import (
    Capacities,
    Edges,
    Graph,
    Ignored,
    Rows,
    Updates,
    capacity_updates,
    edge_updates,
    fitting_definition,
    is_network,
    read_demand,
    read_edges,
    read_matrix,
    read_mixed,
    release_update,
    vertex_updates,
)
from ._ticks import (
    ClaimOutcomes,
    ClaimTable,
    WeightedPairs,
    body_of,
    declines_of,
    outcomes_of,
    read_claims,
    weighted_pairs_of,
    without_ended,
)
from ._ways import ClosedWays, ensure_none_saved
from ._weights import Repeats

_SKIPPED_BATCHES_MAX = 256
"""How far the first result that shows a release is looked for. A forced recovery skips billions of numbers."""

_WAIT_MS = int(FIRST_TIMEOUT_S * 1000 / 2)
"""A healthy gateway then says "not yet" before it is taken for a paused one."""

_SILENCE_MAX_S = 15.0
"""A gateway sends a subscriber something every 10 s."""

_CATALOGUE_TIMEOUT_S = 10.0
"""Longer than a gateway works on a change of the catalogue."""

_RESUBSCRIBE_PAUSE_S = 0.1

_EXACT_PAUSE_S = 0.02


class At(TypedDict, total=False):
    """Which batch answers a read. Give at most one; with none, it is at least as new as any that anyone has seen."""

    after: Receipt
    """Waits until this write shows."""
    min_batch: int
    """The newest that a gateway has, stale or not, once that is this batch or a later one."""
    batch: int
    """This very batch. Only this can go back before one that the client has seen."""


_Arguments = ParamSpec("_Arguments")


def _write(
    call: Callable[Concatenate[Client, _Arguments], Receipt],
) -> Callable[Concatenate[Client, _Arguments], Receipt]:
    """Has an interrupt of a call say whether `resume` can finish it."""

    @wraps(call)
    def accounted(client: Client, /, *values: _Arguments.args, **named: _Arguments.kwargs) -> Receipt:
        with client._producer.writing():
            return call(client, *values, **named)

    return accounted


class Client:
    """A handle on a cluster. Threads may share it, but their writes take turns: to write in parallel, use several.

    Args:
        gateways: Each is a `host:port` or a URL. With several, the client carries on when one fails.
        token: From the cluster's operator. It implies https beyond loopback. By default, `ROUNDHOUSE_TOKEN`.
        ca_file: The certificate that signed the gateways', which implies https. By default, `ROUNDHOUSE_CA_FILE`.
        patience_s: How long a request is repeated before it raises `Unavailable`. By default a minute, or two seconds
            as long as no gateway has ever taken a connection from this client.
        producer: The name to write under, for a program that saves its place. By default, a random one.
        next_seq: The number of that producer's next request.
    """

    def __init__(
        self,
        gateways: str | Iterable[str],
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        patience_s: float | None = None,
        producer: str | None = None,
        next_seq: int = 1,
    ) -> None:
        addresses = gateways.split(",") if isinstance(gateways, str) else gateways
        token, ca_file = token or os.getenv("ROUNDHOUSE_TOKEN"), ca_file or os.getenv("ROUNDHOUSE_CA_FILE")
        self._gateways = Gateways(addresses, token, ca_file, patience_s)
        self._seen = self._gateways.seen
        self._created_without_ids: dict[Graph, dict[str, Any]] = {}
        self._producer = Producer(self._gateways, self._seen, producer, next_seq)

    @classmethod
    def from_dir(cls, folder: str | os.PathLike[str], **options: Any) -> Self:
        """A client of the cluster that `roundhouse up` started in this folder."""
        return cls(gateways_in(Path(folder).expanduser()), **options)

    def close(self) -> None:
        """Closes its connections."""
        self._gateways.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def graphs(self) -> dict[Graph, Definition]:
        """All graphs, by name."""
        listed = self._gateways.call("/v1/graphs", BaseHTTPResponse.json)["graphs"]
        return {graph["name"]: Definition._of(graph) for graph in listed}

    def create_graph(
        self,
        graph: Graph,
        measure: str = "matching",
        *,
        weighted: bool | None = None,
        decimals: int | None = None,
        ids: Ids | None = None,
        objective: Objective | None = None,
        unmatched_cost: float | None = None,
        switch_cost: float | None = None,
        directed: bool | None = None,
        demand: bool | None = None,
        refresh_ms: int | None = None,
        max_bytes: int | None = None,
    ) -> int:
        """Creates a graph, unless it exists with that definition, and returns the batch at which it was empty.

        Args:
            graph: Its name: 1 to 64 of `a-z0-9_-`.
            measure: `matching`, `betweenness`, or another that the cluster's program has.
            weighted: Whether a matching's edges have weights, whose total it then maximises.
            decimals: Gives it weights with fractions, which are rounded to this many places, from 0 to 6.
            ids: With `text`, its vertices are strings of 1 to 128 bytes, and not numbers. By default they are numbers,
                unless this client's first `insert` finds the graph unwritten and brings NetworkX's names.
            objective: With `min_cost`, each edge has a cost in place of a weight, and a matching minimises their total.
            unmatched_cost: What a left vertex without a pair adds to that. By default so much that pairs come first.
            switch_cost: The least gain for which a matching undoes an unclaimed pair.
            directed: For betweenness, whether an edge leads from `src` to `dst` only.
            demand: For betweenness, whether scores count the amounts of `set_demand`, and not all pairs alike.
            refresh_ms: For betweenness, how long a result may be put off to save work, while no reader waits for it.
            max_bytes: The most memory that it may take on all nodes together. Inserts beyond that are refused.
        """
        weighted = True if weighted is None and decimals is not None else weighted
        asked = {"measure": measure, "weighted": weighted, "decimals": decimals, "max_bytes": max_bytes}
        asked |= {"directed": directed, "refresh_ms": refresh_ms, "objective": objective, "ids": ids, "demand": demand}
        costs = {"unmatched_cost": unmatched_cost, "switch_cost": switch_cost}
        asked |= {name: str(cost) for name, cost in costs.items() if cost is not None}
        self._created_without_ids.pop(graph, None)
        try:
            batch = self._create(graph, asked)
        except Refused as refusal:
            # An earlier run of the same program may have brought names.
            if refusal.status != 409 or ids is not None or self._state(graph).get("ids") != "text":
                raise
            return self._create(graph, asked | {"ids": "text"})
        if ids is None:
            self._created_without_ids[graph] = asked
        return batch

    def set_quota(self, graph: Graph, max_bytes: int | None) -> None:
        """Changes the most memory that a graph may take. With `None` it may take any amount."""
        method, query = ("DELETE", "") if max_bytes is None else ("PUT", f"?max_bytes={operator.index(max_bytes)}")
        self._change_catalogue(method, graph, None, f"/quota{query}")

    def drop_graph(self, graph: Graph) -> None:
        """Drops a graph, if there is one of that name. For a day, `undrop_graph` brings it back."""
        try:
            # An attempt that a paused gateway serves much later must not drop the next graph of that name.
            state = self._state(graph)
            self._change_catalogue("DELETE", graph, None, f"?graph_id={state['id']}")
        except Refused as refusal:
            if refusal.status != 404:
                raise

    def undrop_graph(self, graph: Graph, new_name: Graph | None = None) -> int:
        """Brings back the last dropped graph of a name, whole, and returns the batch from which it has results."""
        target = f"{graph_path(graph)}/undrop?"
        kept = self._gateways.call("/v1/dropped", BaseHTTPResponse.json)["graphs"]
        ids = [each["id"] for each in kept if each["name"] == graph]
        if not ids:
            raise Refused(404, "not_found", f"no dropped graph {graph} is kept")
        name = graph_path(graph if new_name is None else new_name).rpartition("/")[2]
        target += urlencode({"graph_id": ids[0], "as": name})
        return int(
            self._gateways.call(target, BaseHTTPResponse.json, body=b"", timeout_s=_CATALOGUE_TIMEOUT_S)["batch"]
        )

    @_write
    def insert(
        self,
        graph: Graph,
        edges: Edges,
        *,
        src: str | None = None,
        dst: str | None = None,
        weight: str | Literal[False] | None = None,
        repeats: Repeats | None = None,
        ignore: Ignored = False,
        create: str | None = None,
        objective: Objective | None = None,
        one_way: str | None = None,
        reverse_weight: str | None = None,
        closed_ways: ClosedWays | None = None,
        verbatim_ids: bool = False,
        matrix: bool = False,
    ) -> Receipt:
        """Adds edges, or sets their weights, and returns once they are saved.

        Up to 20,000 rows are one atomic request, or 3,400 of the longest text ids.
        More are sent in order, and the receipt is the last request's.

        Args:
            graph: Which graph to change.
            edges: For a matching, a NetworkX graph's nodes have `bipartite` 0 (left) or 1 (right), or else its edges
                point from left to right.
            src: The column of left vertices, or of a route's one end. By default one with a name like `src`.
            dst: The column of the other ends.
            weight: The column or edge attribute of the weights. By default `weight`, or the only other numbers if their
                name is like `price` or `minutes`. With False, every weight is 1.
            repeats: Which weight counts if several rows have one edge. By default they must agree.
            ignore: Columns that do not matter, or True for all that have no other use. Any other with an unknown name
                raises, since it may mark rows as deleted.
            create: A measure, with which the graph is created if there is none of its name. It gets the ids, weights,
                decimals and directions that the edges need, and standard error is told which.
            objective: What the weights are, whatever their name. It must be the graph's, and `create` gives it to a new
                matching. Shortest paths have `min_cost`.
            one_way: For a directed graph, the column that is true for a one-way edge, and false for a two-way one.
            reverse_weight: For a directed graph, the column with the weight from `dst` back to `src`. A negative weight
                then stands for no edge that way.
            closed_ways: What becomes of an earlier edge in a direction that those two rule out, and no other row has.
                By default each is looked up, and one that the graph has raises before anything is saved.
            verbatim_ids: Lets names that look the same be two vertices, and `Total` be one.
            matrix: Whether `edges` is a dense matrix, with a row for each left vertex. That is assumed of a NumPy array
                with at least four rows, and at least as many columns.
        """
        if closed_ways and (closed_ways not in get_args(ClosedWays) or not (one_way or reverse_weight)):
            raise ValueError(f"closed_ways is one of {get_args(ClosedWays)}, and needs one_way or reverse_weight")
        if matrix or is_surely_matrix(edges):
            if any([src, dst, weight is not None, repeats, ignore, one_way, reverse_weight]):
                raise ValueError("a matrix has no columns to choose among")
            rows = read_matrix(edges, verbatim_ids)
        else:
            rows = read_edges("insert", edges, src, dst, weight, repeats, ignore, one_way, reverse_weight, verbatim_ids)
        rows = replace(rows, objective=objective, may_have_twins=verbatim_ids, closed_ways=closed_ways)
        return self._insert(graph, rows, create, is_network(edges))

    def _insert(self, graph: Graph, rows: Rows, create: str | None, is_of_network: bool) -> Receipt:
        if create is not None:
            self._producer.ensure_settled()
            with self._producer.owing(partial(self._insert, graph, rows, create, is_of_network)):
                if graph not in self.graphs():
                    chosen = fitting_definition(rows, create)
                    self.create_graph(graph, create, **chosen)
                    words = "".join(f", {name}={value!r}" for name, value in chosen.items())
                    print(f"Created the graph as by create_graph({graph!r}, {create!r}{words}).", file=sys.stderr)
        # In a table, a text among numbers is as likely a mistake.
        asked = self._created_without_ids.pop(graph, None) if is_of_network else None
        try:
            return self._send_rows(graph, rows)
        except NameAmongNumbers:
            if asked is None or not self._give_text_ids(graph, asked):
                raise
        return self._send_rows(graph, rows)

    @_write
    def delete(
        self,
        graph: Graph,
        edges: Edges,
        *,
        src: str | None = None,
        dst: str | None = None,
        ignore: Ignored = False,
        one_way: str | None = None,
    ) -> Receipt:
        """Removes edges, which are given as for `insert`."""
        return self._send_rows(graph, read_edges("delete", edges, src, dst, ignore=ignore, one_way=one_way))

    @_write
    def delete_vertices(
        self, kind: Literal["left", "right", "routes"], vertices: Iterable[Vertex], *, graph: Graph | None = None
    ) -> Receipt:
        """Removes every edge of these vertices: of one side of a matching's graph, or of an undirected one.

        The graph is `compat` or `routes`, unless another is named.
        """
        if kind not in ("left", "right", "routes"):
            raise ValueError(f'the kind is "left", "right" or "routes", not {kind!r}')
        usual, op = ("routes", "delete_vertex") if kind == "routes" else ("compat", f"delete_{kind}")
        graph = usual if graph is None else graph
        return self._send_rows(graph, vertex_updates(op, vertices))

    @_write
    def apply(self, graph: Graph, updates: Updates, *, ignore: Ignored = False) -> Receipt:
        """Saves a mix of updates, in order. Up to 20,000 are one atomic request.

        They are tuples like the lines of the HTTP API, such as `("clear_right", 40)`, `("insert", 12, 40, 950)` and
        `("retire_left", 12, 60_000)`. Or they are a table of `op`, `src` and, where needed, `dst`, `weight`,
        `capacity`, `owner` and `ttl_ms`. `ignore` is as for `insert`.
        """
        return self._send_rows(graph, read_mixed(updates, ignore))

    @_write
    def set_capacities(self, graph: Graph, capacities: Capacities) -> Receipt:
        """Sets how many pairs each of these right vertices may be in, from 0 to 1,000,000. It is 1 until it is set.

        A NetworkX graph gives those of its nodes that have the attribute `capacity`.
        """
        return self._send_rows(graph, capacity_updates(capacities))

    @_write
    def set_demand(
        self,
        graph: Graph,
        demand: Edges,
        *,
        src: str | None = None,
        dst: str | None = None,
        amount: str | None = None,
        repeats: Repeats | None = None,
        ignore: Ignored = False,
        verbatim_ids: bool = False,
    ) -> Receipt:
        """Sets what travels from origins to destinations, as `(origin, destination, amount)`. With 0, nothing does.

        The rows are read as for `insert`. By default the `amount` is the column `amount`, `demand` or `weight`.
        """
        return self._send_rows(graph, read_demand(demand, src, dst, amount, repeats, ignore, verbatim_ids))

    def claim(
        self,
        left: Vertex,
        right: Vertex,
        owner: int,
        *,
        graph: Graph = "compat",
        ttl_ms: int | None = None,
        renew: bool = False,
        if_unclaimed: bool = False,
    ) -> ClaimOutcome:
        """Books an edge for `owner`, and returns once the outcome is published: `if client.claim(12, 40, 7): ...`.

        A granted pair is in every result until it is released, or its edge is deleted. A claim that is only contended
        is made again, and one that gets no answer is repeated without being judged twice. If this raises `Unavailable`
        even so, the pair may be held: claim it again to find out, or release it.

        With `ttl_ms` it is an offer, which ends by itself after that long. With `renew` it is granted only if `owner`
        still holds the pair. So `renew` without `ttl_ms` confirms an offer, unless that has run out.
        With `if_unclaimed` it is refused if the left vertex has any claim, even that of `owner` on this pair.
        """
        terms = ({} if ttl_ms is None else {"ttl_ms": operator.index(ttl_ms)}) | ({"renew": True} if renew else {})
        terms |= {"if_unclaimed": True} if if_unclaimed else {}
        claim = replace(self._claim(graph, left, right, owner), terms=terms)
        outcome, may_be_repeat = self._producer.claim(claim)
        self._seen.note(graph, outcome.batch)
        # A repeat gets the first answer, and the pair may be another's by now.
        if (outcome or outcome.held) and may_be_repeat:
            with _unless_dropped():
                batch, is_held = self._look_up(claim, {})
                if not is_held:
                    return replace(outcome, batch=batch, granted=False, reason="not_held", held=False)
        return outcome

    def claim_many(
        self,
        claims: ClaimTable,
        owner: int | None = None,
        *,
        graph: Graph = "compat",
        ttl_ms: int | None = None,
        renew: bool = False,
        if_unclaimed: bool | None = None,
    ) -> ClaimOutcomes:
        """Books many edges in one request, which is judged in one batch, as single claims in this order would be.

        `owner`, `ttl_ms` and `renew` are as for `claim`, and hold for the rows that have none. Rows with the same
        `group`, at most eight, are granted all or none. A contended claim is not made again: the next tick can do that.
        A batch takes 1,000 claims on nodes of 256 MiB, and more than it takes raise `Refused` with the status 413.
        If this raises `Unavailable`, the pairs may be held: make the same call again to find out.

        `if_unclaimed` is as for `claim` too. It is the default for offers of what `pairs(claimed=False)` has returned,
        so that a pair which `owner` has booked since that read gets no duration.
        """
        if (
            if_unclaimed is None
            and ttl_ms is not None
            and not renew
            and isinstance(claims, Proposals)
            and claims.unclaimed
        ):
            try:
                return self.claim_many(claims, owner, graph=graph, ttl_ms=ttl_ms, if_unclaimed=True)
            except Refused as refusal:
                # A cluster knows that condition only once all its nodes have been upgraded.
                if refusal.status != 400 or "if_unclaimed" not in refusal.message:
                    raise
        listed = read_claims(claims, {"owner": owner, "ttl_ms": ttl_ms, "renew": renew, "if_unclaimed": if_unclaimed})
        if not listed:
            batch, _, ids = self._read(graph, "matching", {"min_batch": 0})
            return outcomes_of([], {"batch": batch, "outcomes": []}, ids)
        verdict = self._producer.judge(ClaimList(graph, body_of(listed)))
        self._seen.note(graph, verdict.answer["batch"])
        # A graph that has been dropped since does not say what ids it had.
        are_numbers = all(claim[end].isdecimal() for claim in listed for end in ("left", "right"))
        outcomes = outcomes_of(listed, verdict.answer, id_type(verdict.headers) if are_numbers else pa.string())
        # A repeat gets the first answer, and the pairs may be another's by now.
        if verdict.may_be_repeat and any(granted or held for *_, granted, _, held in outcomes):
            with _unless_dropped():
                return without_ended(outcomes, self.claims(graph=graph))
        return outcomes

    @_write
    def decline(self, claims: ClaimTable, owner: int | None = None, *, graph: Graph = "compat", ttl_ms: int) -> Receipt:
        """Ends offers, and keeps each pair apart for `ttl_ms`. It does nothing to a pair that another owner holds."""
        return self._decline(graph, declines_of(claims, owner, ttl_ms))

    def _decline(self, graph: Graph, updates: Updates) -> Receipt:
        with self._producer.turn:
            with self._producer.owing(partial(self._decline, graph, updates)):
                self._producer.settle()
            return self.apply(graph, updates)

    @_write
    def release(self, left: Vertex, right: Vertex, owner: int, *, graph: Graph = "compat") -> Receipt:
        """Ends a claim, if `owner` holds it. That includes one whose outcome this client never learned.

        It also includes one of another process that was killed, whether that claim is on its way or already saved.
        If the release's batch may have claims, this returns only once that batch is published.
        """
        return self._release(self._claim(graph, left, right, owner))

    def _release(self, claim: Claim, saved: Receipt | None = None) -> Receipt:
        """Makes a release, or goes on after one that is `saved`."""
        update = release_update(claim.left, claim.right, claim.owner)
        while True:
            if saved is None:
                go_on = partial(self._release, claim)
                with self._producer.turn, self._producer.despite_loss(go_on):
                    with self._producer.owing(go_on, claim):
                        self._producer.settle(claim)
                    saved = self._producer.send(claim.graph, update, takes_over=True, then=go_on)
            with self._producer.owing(partial(self._release, claim, saved), claim):
                if not self._outlasts(claim, saved):
                    return saved
            saved = None

    @contextmanager
    def booking(self, left: Vertex, right: Vertex, owner: int, *, graph: Graph = "compat") -> Iterator[ClaimOutcome]:
        """Claims a pair for a `with` block. If the block raises, a granted pair is released. If not, it stays held.

        If an outage breaks off that release, or a write before it, this raises `Unavailable`: `resume` finishes both.
        """
        outcome = self.claim(left, right, owner, graph=graph)
        process = os.getpid()
        try:
            yield outcome
        except BaseException:
            # A process that was forked within the block leaves it too when it exits, while its parent goes on.
            if outcome and process == os.getpid():
                claim = self._claim(graph, left, right, owner)
                with self._producer.turn:
                    self._producer.owe(partial(self._release, claim), claim)
                    self.resume()
            raise

    def resume(self) -> Receipt | None:
        """Finishes the write or claim that `Unavailable` or Ctrl-C broke off, if any, so that it is applied once.

        Call it within an hour. After that the cluster may have forgotten whether the last request was applied:
        this then raises `Forgotten`, and the client takes other writes again.
        A claim has no receipt: make it again, to learn how it stands.
        """
        return self._producer.resume()

    @property
    def next_seq(self) -> int:
        """The number of the first request that is not known to be saved."""
        return self._producer.place.next_seq

    def close_batch(self) -> int:
        """Closes the open batch of a cluster with manual batches. If the outcome is unknown, it does not try again."""
        return int(self._gateways.call("/v1/batches", BaseHTTPResponse.json, body=b"", is_repeatable=False)["batch"])

    def batch_time_ms(self, batch: int) -> int:
        """The time of a batch of the last minute, in milliseconds since 1970. Its durations count from that."""
        return int(self._gateways.call(f"/v1/batches/{operator.index(batch)}", BaseHTTPResponse.json)["time_ms"])

    def status(self) -> Status:
        """How the cluster is."""
        details = self._gateways.call("/v1/status", BaseHTTPResponse.json)
        return Status(details["healthy"], details["problems"], details)

    def matching(self, *, graph: Graph = "compat", **at: Unpack[At]) -> Matching:
        """The matching's summary."""
        return Matching._of(json.loads(self._read(graph, "matching", at)[1]))

    def exact_matching(
        self, *, graph: Graph = "compat", optimal: bool = False, timeout_s: float = 60, **at: Unpack[At]
    ) -> Matching:
        """Waits for a summary that is `exact`, from the one that `matching` would give on, or raises `TimeoutError`.

        With `optimal`, it waits until no matching that keeps the claims is better at all. A graph without a
        `switch_cost` of its own comes to that when it is left alone, unless it is too large to be solved exactly.
        """
        if "batch" in at:
            raise TypeError("one batch has one result, so give after or min_batch")
        deadline, summary = time.monotonic() + timeout_s, self.matching(graph=graph, **at)
        while not summary.exact or (optimal and summary.upper_bound > summary.weight):
            if time.monotonic() > deadline:
                wanted = "optimal" if optimal else "exact"
                raise TimeoutError(f"the matching of {graph} is not proved {wanted} after {timeout_s} s: {summary}")
            time.sleep(_EXACT_PAUSE_S)
            summary = self.matching(graph=graph, min_batch=summary.batch)
        return summary

    def prices(self, *, graph: Graph = "compat", **at: Unpack[At]) -> Prices:
        """The right vertices' prices, which prove the `upper_bound` of their batch. It takes no `batch`."""
        return prices_of(*self._read(graph, "matching/prices", at))

    def partner(
        self, side: Literal["left", "right"], vertex: Vertex, *, graph: Graph = "compat", **at: Unpack[At]
    ) -> Partner:
        """Whom one vertex is matched with."""
        if side not in ("left", "right"):
            raise ValueError(f'the side is "left" or "right", not {side!r}')
        return Partner._of(json.loads(self._read(graph, f"matching/{side}/{_segment(vertex)}", at)[1]))

    def explain(
        self, side: Literal["left", "right"], vertex: Vertex, *, graph: Graph = "compat", **at: Unpack[At]
    ) -> Explanation:
        """As `partner`, with the vertex's best edges and who holds their other ends. It takes no `batch`."""
        if side not in ("left", "right"):
            raise ValueError(f'the side is "left" or "right", not {side!r}')
        _, body, _ = self._read(graph, f"matching/{side}/{_segment(vertex)}", at, {"explain": "true"})
        return Explanation._of(json.loads(body))

    def edges(
        self,
        kind: Literal["left", "right", "routes"],
        vertex: Vertex,
        limit: int = 100,
        *,
        incoming: bool = False,
        open: bool = False,
        graph: Graph | None = None,
        **at: Unpack[At],
    ) -> VertexEdges:
        """Up to 10,000 of a vertex's edges, heaviest first. It takes no `batch`.

        The vertex is on one side of a matching's graph (by default `compat`), or in one without sides (`routes`).
        In a directed graph they are those that leave it, or with `incoming` those that reach it.
        With `open`, it lists and counts only those on which a new claim could be granted.
        """
        if kind not in ("left", "right", "routes"):
            raise ValueError(f'the kind is "left", "right" or "routes", not {kind!r}')
        usual, name = ("routes", "vertex") if kind == "routes" else ("compat", kind)
        graph = usual if graph is None else graph
        query: dict[str, int | str] = {name: text_of(vertex), "limit": limit}
        if incoming:
            query["incoming"] = "true"
        if open:
            query["open"] = "true"
        _, body, ids = self._read(graph, "edges", at, query)
        return VertexEdges._of(json.loads(body) | {"id_type": ids})

    @overload
    def pairs(
        self, *, graph: Graph = ..., weights: Literal[False] = ..., claimed: bool = ..., **at: Unpack[At]
    ) -> Pairs: ...

    @overload
    def pairs(
        self, *, graph: Graph = ..., weights: Literal[True], claimed: bool = ..., **at: Unpack[At]
    ) -> WeightedPairs: ...

    def pairs(
        self, *, graph: Graph = "compat", weights: bool = False, claimed: bool = True, **at: Unpack[At]
    ) -> Pairs | WeightedPairs:
        """The whole matching. A stream that is cut off is fetched again.

        With `weights`, each pair has its weight or cost. With `claimed=False`, the claimed pairs are left out.
        """
        query = {} if claimed else {"claimed": "false"}
        if weights:
            pairs = weighted_pairs_of(*self._read(graph, "matching/pairs", at, query | {"weights": "true"}))
            return replace(pairs, unclaimed=not claimed)
        batch, body, _ = self._read(graph, "matching/pairs", at, query, accept=ARROW)
        return Pairs(batch, pa.ipc.open_stream(body).read_all(), unclaimed=not claimed)

    def changes(self, since: int, *, graph: Graph = "compat", **at: Unpack[At]) -> Changes:
        """The net change from the published batch `since`, which stays readable for a minute after a newer one.

        It is a snapshot if the graph was created at that batch, since another of its name may have had pairs there.
        """
        answer, headers = self._read_with_headers(graph, "matching/changes", at, {"from": since})
        # A gateway gives no fingerprint for a batch that two graphs may share.
        may_be_first = "Roundhouse-History" in headers and "Roundhouse-From-Result" not in headers
        return changes_of(*answer, is_snapshot=may_be_first and not self.matching(graph=graph, batch=since).size)

    def claims(
        self, *, owner: int | None = None, timed: bool | None = None, graph: Graph = "compat", **at: Unpack[At]
    ) -> Claims:
        """All claims, or those of one `owner`. A program that starts again finds its own here.

        With `timed=True` they are only those that will run out, such as offers, and with `False` only the others.
        """
        query: dict[str, Any] = {} if owner is None else {"owner": _owner(owner)}
        query |= {} if timed is None else {"timed": "true" if timed else "false"}
        return claims_of(*self._read(graph, "matching/claims", at, query))

    def betweenness(self, k: int = 1000, *, graph: Graph = "routes", **at: Unpack[At]) -> Betweenness:
        """The `k` most central vertices, except for any with a score of zero. It warns if the result is `rough`."""
        return Betweenness._of(self._ranking(graph, "betweenness", k, at, ["vertex"]))

    def edge_betweenness(self, k: int = 1000, *, graph: Graph = "routes", **at: Unpack[At]) -> EdgeBetweenness:
        """The same for edges. In an undirected graph, `src` is the end with the lesser id."""
        return EdgeBetweenness._of(self._ranking(graph, "betweenness/edges", k, at, ["src", "dst"]))

    def score(self, vertex: Vertex, *, graph: Graph = "routes", **at: Unpack[At]) -> Score:
        """Any vertex's betweenness, whatever its rank."""
        return Score._of(json.loads(self._read(graph, f"betweenness/vertex/{_segment(vertex)}", at)[1]))

    def scores(self, *, edges: bool = False, graph: Graph = "routes", **at: Unpack[At]) -> Scores:
        """The betweenness of all vertices, or of all `edges`, except for any with a score of zero."""
        answer = self._read(graph, "betweenness/scores", at, {"edges": "true"} if edges else {})
        return scores_of(*answer, ["src", "dst"] if edges else ["vertex"])

    def what_if(
        self, updates: Updates, k: int = 100, *, graph: Graph = "routes", ignore: Ignored = False, **at: Unpack[At]
    ) -> WhatIf:
        """What up to 1,000 updates, given as for `apply`, would do to the edges' scores. It takes no `batch`."""
        table = edge_updates(read_mixed(updates, ignore), lambda: Definition._of(self._state(graph))).table
        bodies, _ = bodies_of(table)
        _, body, ids = self._read(graph, "betweenness/what-if", at, {"k": k}, body=bodies[0] if bodies else b"")
        return WhatIf._of(with_exact_costs(body), ids)

    def _ranking(self, graph: Graph, route: str, k: int, at: At, ends: list[str]) -> dict[str, Any]:
        _, body, ids = self._read(graph, route, at, {"k": k})
        answer, schema = with_exact_costs(body), pa.schema(dict.fromkeys(ends, ids) | {"score": pa.float64()})
        if answer["rough"]:
            warnings.warn(
                f"the betweenness of {graph} is rough: its error bound of {answer['error_bound']:.2g} is over half of "
                "the best score, so the ranking may say little. The cluster's status says what would help",
                RuntimeWarning,
                stacklevel=3,
            )
        margins = tuple(row.get("margin", answer["error_bound"]) for row in answer["top"])
        return {**answer, "margins": margins, "table": pa.Table.from_pylist(answer["top"], schema)}

    def subscribe(
        self,
        since: int | None = None,
        *,
        graph: Graph = "compat",
        claims: bool = False,
        left: Vertex | None = None,
        right: Vertex | None = None,
    ) -> Generator[Changes, None, None]:
        """Follows the matching for ever: a snapshot, unless you have batch `since`, and then each batch's changes.

        It resumes on another gateway when one fails. A reader that falls a minute behind gets a new snapshot, and so
        does one whose batch was lost in a forced recovery. If the cluster is restored, it raises `HistoryChanged`.
        With `claims`, it also says which claims have ended and begun. With `left` or `right`, it follows only that
        vertex, and leaves out the batches that do not change it.
        """
        last_summary = None
        followed = {} if left is None else {"left": text_of(left)}
        followed |= {} if right is None else {"right": text_of(right)}
        wanted = followed | ({"claims": "true"} if claims else {})
        while True:
            query = urlencode(({} if since is None else {"from": since}) | wanted)
            floor = self._seen.newest(graph) if since is None else 0
            try:
                stream = self._gateways.call(
                    f"{graph_path(graph)}/matching/subscribe?{query}".rstrip("?"),
                    lambda response: response,
                    headers={"Roundhouse-Events": "bookmark"},
                    shows_bookmark=True,
                    timeout_s=_SILENCE_MAX_S,
                )
            except Refused as refusal:
                is_lost = refusal.status == 404 and (last_summary is not None or "forced recovery" in refusal.message)
                if since is None or not (refusal.status == 410 or is_lost):
                    raise
                since = None
                continue
            with closing(stream), suppress(HTTPError):
                self._seen.check(graph, stream.headers, floor)
                for changes, summary, bookmark in whole_batches(stream, id_type(stream.headers)):
                    # Without the header, no leader has judged the bookmark that this client has.
                    self._seen.note_bookmark(bookmark if "Roundhouse-Bookmark" in stream.headers else "")
                    self._seen.check_event(graph, summary, changes.is_snapshot and not changes.added.table.num_rows)
                    is_news = changes.batch != since or (changes.is_snapshot and summary != last_summary)
                    since, last_summary = changes.batch, summary
                    parts = changes.added, changes.removed, changes.claims_begun, changes.claims_ended
                    if is_news and (not followed or changes.is_snapshot or any(part.table.num_rows for part in parts)):
                        yield changes
            # Also after mere quiet, which may be that of a gateway that is cut off.
            self._gateways.move_on()
            time.sleep(_RESUBSCRIBE_PAUSE_S)

    def result(self, graph: Graph, k: int = 1000, **at: Unpack[At]) -> dict[str, Any]:
        """The result of any graph's measure, as the cluster gives it, with up to `k` vertices if it ranks them."""
        measure = self._state(graph)["measure"]
        return dict(json.loads(self._read(graph, measure, at, {} if measure == "matching" else {"k": k})[1]))

    def _create(self, graph: Graph, asked: Mapping[str, Any]) -> int:
        body = json.dumps({name: value for name, value in asked.items() if value is not None}, default=operator.index)
        return int(self._change_catalogue("PUT", graph, body.encode())["batch"])

    def _give_text_ids(self, graph: Graph, asked: Mapping[str, Any]) -> bool:
        """Makes a graph anew with text ids, if it is still as it was `asked` for and nobody has written to it."""
        try:
            state = self._state(graph)
            self._create(graph, asked)
            # The cluster judges the condition with the drop, so no other client's write can be lost.
            self._change_catalogue("DELETE", graph, None, f"?graph_id={state['id']}&saved_updates=0&purge=true")
        except Refused as refusal:
            # Another client with the same names may have been first.
            if refusal.status != 404:
                return Definition._of(self._state(graph)).ids == "text"
            state = {}
        self._create(graph, {**asked, "ids": "text", "max_bytes": state.get("max_bytes", asked["max_bytes"])})
        print(f"Gave the empty graph {graph!r} text ids, as its first edges have names.", file=sys.stderr)
        return True

    def _change_catalogue(self, method: str, graph: Graph, body: bytes | None, query: str = "") -> Any:
        target = graph_path(graph) + query
        return self._gateways.call(
            target, BaseHTTPResponse.json, method=method, body=body, timeout_s=_CATALOGUE_TIMEOUT_S
        )

    def _state(self, graph: Graph) -> Any:
        """It is never kept: someone else may drop the graph at any time, and make another of its name."""
        return self._gateways.call(f"{graph_path(graph)}/state", BaseHTTPResponse.json)

    def _look_up(self, claim: Claim, at: At) -> tuple[int, bool]:
        """A batch, and whether it has the claim."""
        batch, body, _ = self._read(claim.graph, f"matching/left/{_segment(claim.left)}", at)
        shown = json.loads(body)
        right = int(claim.right) if isinstance(shown["right"], int) else claim.right
        return batch, (shown["right"], shown["owner"]) == (right, claim.owner)

    def _outlasts(self, claim: Claim, release: Receipt) -> bool:
        """Whether a pair is held after its release. A claim that is saved in the same batch is judged after it."""
        if release.batch > self._state(claim.graph).get("claims_through", release.batch):
            return False
        newest, is_held = self._look_up(claim, {"after": release})
        # Only the first result that shows the release counts. After that, the owner may have claimed the pair anew.
        earlier = range(release.batch, newest if is_held else 0)
        is_known = len(earlier) <= _SKIPPED_BATCHES_MAX
        for batch in earlier[:_SKIPPED_BATCHES_MAX]:
            try:
                return self._look_up(claim, {"batch": batch})[1]
            except Refused as refusal:
                if refusal.status == 410:
                    is_known = False
                    break
                if refusal.status != 404:
                    raise
        if not is_known:
            raise RoundhouseError(
                "the release is saved, but the pair is held, and it is too late to tell by which claim"
            )
        return is_held

    def _send_rows(self, graph: Graph, rows: Rows) -> Receipt:
        """If the graph's definition decides how the edges are read, they go to no other graph of its name."""
        state: dict[str, Any] = {}

        def definition() -> Definition:
            if not state:
                self._producer.ensure_settled()
                with self._producer.owing(partial(self._send_rows, graph, rows)):
                    state.update(self._state(graph))
            return Definition._of(state)

        def has_claims() -> bool:
            with self._producer.owing(partial(self._send_rows, graph, rows)):
                return self.matching(graph=graph).claimed > 0

        def look_up(closed: pa.Table) -> None:
            edges_from = partial(self.edges, "routes", limit=10_000, graph=graph)
            with self._producer.owing(partial(self._send_rows, graph, rows)):
                ensure_none_saved(closed, partial(self._state, graph), edges_from)

        updates, are_callers_rows, count = edge_updates(rows, definition, has_claims, look_up)
        return self._producer.send(graph, updates, state.get("id"), are_callers_rows=are_callers_rows, row_count=count)

    def _read(
        self,
        graph: Graph,
        route: str,
        at: At,
        query: Mapping[str, int | str] | None = None,
        accept: str = "*/*",
        body: bytes | None = None,
    ) -> tuple[int, bytes, pa.DataType]:
        """The answer's batch, its body, and the type of its ids."""
        return self._read_with_headers(graph, route, at, query, accept, body)[0]

    def _read_with_headers(
        self,
        graph: Graph,
        route: str,
        at: At,
        query: Mapping[str, int | str] | None,
        accept: str = "*/*",
        body: bytes | None = None,
    ) -> tuple[tuple[int, bytes, pa.DataType], Mapping[str, str]]:
        if len(at) > 1 or not at.keys() <= At.__annotations__.keys():
            raise TypeError(f"give at most one of after, min_batch and batch, not {list(at)}")
        if "after" in at and not isinstance(at["after"], Receipt):
            raise TypeError("after takes a write's receipt; a batch's number goes in min_batch")
        query = dict(query or {})
        if "batch" in at:
            query["batch"] = at["batch"]
        elif at:
            wanted = at["after"].batch if "after" in at else at["min_batch"]
            query |= {"min_batch": max(wanted, self._seen.newest(graph)), "wait_ms": _WAIT_MS}
        # Before the request, since another thread may see a later batch while the answer is on its way.
        floor = 0 if at else self._seen.newest(graph)
        asked = {"Accept": accept} | ({} if body is None else {"Content-Type": media_type(body)})
        headers, body = self._gateways.call(
            f"{graph_path(graph)}/{route}?{urlencode(query)}".rstrip("?"),
            lambda response: (response.headers, response.data),
            headers=asked | after_header(at["after"].batch if "after" in at else None),
            body=body,
            shows_bookmark=True,
            is_lengthy=body is not None,
        )
        batch = self._seen.check(graph, headers, floor, int(query["from"]) if "from" in query else None)
        return (batch, body, id_type(headers)), headers

    def _claim(self, graph: Graph, left: Vertex, right: Vertex, owner: int) -> Claim:
        return Claim(graph, text_of(left), text_of(right), _owner(owner))


@contextmanager
def _unless_dropped() -> Iterator[None]:
    """For the look-up of a grant. That of a dropped graph stands, as an undrop would bring it back."""
    try:
        yield
    except Exception as error:
        if not (isinstance(error, Refused) and error.status == 404):
            error.add_note("This was granted, but may have ended since. Read the claims to find out.")
            raise


def _segment(vertex: Vertex) -> str:
    return quote(text_of(vertex), safe="").replace(".", "%2E")  # Or `..` would be taken for a step up.


def _owner(owner: int) -> int:
    if not 0 <= operator.index(owner) < 2**64:
        raise ValueError("an owner is a whole number from 0 to 2**64 - 1")
    return int(owner)
