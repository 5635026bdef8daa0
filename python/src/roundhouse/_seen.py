"""What a client has been shown, by which it notices a cluster that has gone back or been replaced."""

import json
import threading
from collections import defaultdict
from collections.abc import Mapping

from ._errors import HistoryChanged, Refused

_RESULTS_MAX = 4096
"""How many of a graph's results are remembered. A cluster keeps no more readable."""


class Seen:
    """A contradiction is kept, or a caller that tried again would get through once the cluster had caught up."""

    def __init__(self) -> None:
        self.bookmark = ""
        """The latest that an answer has had. It goes back with requests, and the cluster says if it has lost that."""
        self.lost_batches: set[int] = set()
        """Those of receipts whose loss in a forced recovery a call has reported."""
        self._history: str | None = None
        self._newest: defaultdict[str, int] = defaultdict(int)
        self._results: defaultdict[str, dict[int, int]] = defaultdict(dict)
        self._contradiction: str | None = None
        self._lock = threading.RLock()

    def after_fork(self) -> None:
        """Frees the lock, which a thread of the parent may have held."""
        self._lock = threading.RLock()

    def newest(self, graph: str) -> int:
        """The newest batch that a graph has shown."""
        return self._newest[graph]

    def note(self, graph: str, batch: int) -> None:
        """Notes that a graph has published a batch."""
        with self._lock:
            self._newest[graph] = max(self._newest[graph], batch)

    def note_bookmark(self, bookmark: str) -> None:
        """Keeps it if it is the latest."""
        with self._lock:
            self.bookmark = max(self.bookmark, bookmark)

    def check(self, graph: str, headers: Mapping[str, str], floor: int, since: int | None = None) -> int:
        """Returns the batch of an answer, which must be `floor` or later. It may have the changes `since` a batch."""
        batch = int(headers["Roundhouse-Batch"])
        with self._lock:
            self._compare_place(graph, batch, headers, floor)
            if since is not None:
                self._compare(graph, since, headers.get("Roundhouse-From-Result"))
            self._compare(graph, batch, headers.get("Roundhouse-Result"))
        return batch

    def check_write(self, graph: str, batch: int, headers: Mapping[str, str], floor: int) -> None:
        """The same for the answer to a write. A receipt's batch is not noted, as it may not be published yet."""
        with self._lock:
            self._compare_place(graph, batch, headers, floor)
            if fingerprint := headers.get("Roundhouse-Result"):
                self._compare(graph, batch, fingerprint)

    def check_event(self, graph: str, summary: bytes, is_empty_snapshot: bool) -> None:
        """The same for a batch of a subscription. A new graph may be empty at its namesake's last batch."""
        said = json.loads(summary)
        fingerprint = ",".join(str(said.get(name)) for name in ("graph_digest", "matching_digest", "claimed"))
        with self._lock:
            self._compare(graph, said["batch"], None if is_empty_snapshot else fingerprint)

    def check_refusal(self, refusal: Refused) -> None:
        """The same for a refusal, which may be that of the bookmark."""
        if refusal.code == "history_changed":
            with self._lock:
                self._require(False, str(refusal))

    def _compare_place(self, graph: str, batch: int, headers: Mapping[str, str], floor: int) -> None:
        history = headers.get("Roundhouse-History")
        self._history = self._history or history
        self._require(history in (None, self._history), "another cluster answers at these addresses")
        self._require(batch >= floor, f"{graph} has gone back from batch {floor} to {batch}")
        self.note_bookmark(headers.get("Roundhouse-Bookmark", ""))

    def _compare(self, graph: str, batch: int, fingerprint: str | None) -> None:
        results = self._results[graph]
        is_same = fingerprint is None or results.setdefault(batch, hash(fingerprint)) == hash(fingerprint)
        self._require(is_same, f"batch {batch} of {graph} now has another result")
        if len(results) > _RESULTS_MAX:
            del results[next(iter(results))]
        self.note(graph, batch)

    def _require(self, holds: bool, otherwise: str) -> None:
        self._contradiction = self._contradiction or (None if holds else otherwise)
        self.ensure_same()

    def ensure_same(self) -> None:
        """Raises if any answer has contradicted those before it."""
        if self._contradiction:
            raise HistoryChanged(
                f"the cluster's history has changed, as after a restore: {self._contradiction}. "
                "Discard what was read before, and make a new client"
            )
