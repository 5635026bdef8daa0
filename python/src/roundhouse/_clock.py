"""The time by which a request's age is told."""

import time


class Clock:
    """Follows the wall clock forward, as that goes on while a laptop sleeps, and the steady one if that is set back."""

    def __init__(self) -> None:
        self._last = (0.0, time.time(), time.monotonic())

    def now(self) -> float:
        """The seconds since it was made, or more."""
        (passed, last_wall, last_steady), wall, steady = self._last, time.time(), time.monotonic()
        passed += max(wall - last_wall, steady - last_steady)
        self._last = (passed, wall, steady)
        return passed
