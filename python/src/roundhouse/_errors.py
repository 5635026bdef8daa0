"""What can go wrong. Input that cannot be sent at all raises ValueError or TypeError, before anything is saved."""


class RoundhouseError(Exception):
    """A call failed."""

    saved_rows: int | None = 0
    """For a write, how many rows are saved. They are the table's first.

    It is None if some are saved, but the count is no place in the table: it is a matrix, its rows were merged, left
    out or doubled before they were sent, or an earlier run has written under the same producer's name.
    """


class Refused(RoundhouseError):
    """The cluster said no, and asking again would not help. A refused request was not applied."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(status, code, message)
        self.status = status
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.message} ({self.status} {self.code})"


class Unavailable(RoundhouseError):
    """No gateway gave an answer in time. A write may yet be applied: finish it with `Client.resume`."""


class Unreachable(Unavailable):
    """No gateway has ever taken a connection from this client, so nothing was sent."""


class Forgotten(RoundhouseError):
    """The cluster cannot say if a write was applied, after an hour or a forced recovery. It will not be from now."""


class HistoryChanged(RoundhouseError):
    """The cluster contradicts what it has shown this client, whose reads and writes all fail from now on.

    Make a new one. The write or claim whose answer first shows that has been applied.
    """
