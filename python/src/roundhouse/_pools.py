"""Pools of connections without a lock. A Ctrl-C within that of `queue.Queue` would leave it held for ever."""

import queue
from typing import Any

import urllib3


class _Stack(queue.LifoQueue[Any]):
    """It never waits, and a list's own steps are atomic. Threads that race may leave it a connection too many."""

    def put(self, item: Any, block: bool = True, timeout: float | None = None) -> None:
        if len(self.queue) >= self.maxsize:
            raise queue.Full
        self.queue.append(item)

    def get(self, block: bool = True, timeout: float | None = None) -> Any:
        try:
            return self.queue.pop()
        except IndexError:
            raise queue.Empty from None

    def qsize(self) -> int:
        return len(self.queue)


class _Plain(urllib3.HTTPConnectionPool):
    QueueCls = _Stack


class _Secure(urllib3.HTTPSConnectionPool):
    QueueCls = _Stack


def pools(count: int, ca_file: str | None) -> urllib3.PoolManager:
    """Those for so many gateways."""
    manager = urllib3.PoolManager(count, ca_certs=ca_file, maxsize=4, retries=False)
    manager.pool_classes_by_scheme = {"http": _Plain, "https": _Secure}
    return manager
