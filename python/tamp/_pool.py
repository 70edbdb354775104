"""Threads for requests to the store."""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

# pyarrow's client has 25 connections.
REQUESTS_AT_ONCE = 24

_Result = TypeVar("_Result")


class Pool(ThreadPoolExecutor):
    """Python closes every pool when the main thread ends. Other threads and exit handlers then do their own work."""

    def submit(self, fn: Callable[..., _Result], /, *args: Any, **kwargs: Any) -> Future[_Result]:
        try:
            return super().submit(fn, *args, **kwargs)
        except RuntimeError as error:
            if "cannot schedule new futures" not in str(error):
                raise
        done: Future[_Result] = Future()
        done.set_result(fn(*args, **kwargs))
        return done
