"""Repeats requests to the store by the rules of Go's package s3store. Its testdata/refusals.json holds both to them."""

import itertools
import random
import re
import time
from collections.abc import Callable
from typing import NamedTuple, TypeVar

REQUEST_SECONDS = 30
# Throttled tries do not count. They end when the patience does.
_TRIES = 8
_HANGS = 2
_PATIENCE_SECONDS = 120
_FIRST_PAUSE_SECONDS = 0.04
_DOUBLINGS = 6
_BROKEN = "NetworkConnection"
_PASSING = {
    _BROKEN,
    "InternalError",
    "InternalFailure",
    "ServiceUnavailable",
    "RequestTimeout",
    "OperationAborted",
    "IncompleteBody",
    "BadDigest",
    "ExistingObjectIsDirectory",
    "XAmzContentChecksumMismatch",
}
# pyarrow tells only in words. It has its own names for the codes that it knows, and gives the status of the others.
_PYARROWS = re.compile(
    r"AWS Error (\w+)(?: \(HTTP status (-?\d+)\))? during (\w+) operation"
    r"(?:: Unable to parse ExceptionName: ([\w.]+)|(: No response body|: $))?"
)

_Result = TypeVar("_Result")


class _Refusal(NamedTuple):
    code: str
    status: int = 0
    operation: str = ""

    @property
    def is_throttling(self) -> bool:
        """An answer to a HEAD has no code. Some stores' 429 says ServiceUnavailable, whose status pyarrow hides."""
        says_so = self.code.startswith("SlowDown") or "Throttling" in self.code
        may_be = (self.code, self.status) == ("ServiceUnavailable", 0)
        return says_so or may_be or self.status == 429 or (self.status, self.operation) == (503, "HeadObject")

    def may_pass(self, *, changes: bool) -> bool:
        if self.code == "AccessDenied":
            return changes
        return self.code in _PASSING or self.status == 408 or (self.status >= 500 and self.status != 501)


def retried(request: Callable[[], _Result], *, changes: bool = False) -> _Result:
    """The package's own clients try once, and leave the rest to this."""
    began, failures, hangs = time.monotonic(), 0, 0
    pauses = (_FIRST_PAUSE_SECONDS * 2 ** min(tries, _DOUBLINGS) for tries in itertools.count())
    while True:
        asked = time.monotonic()
        try:
            return request()
        except Exception as error:
            if not (refusal := _refusal_in(error)):
                raise
            if refusal.is_throttling:
                is_last = time.monotonic() - began > _PATIENCE_SECONDS
            else:
                failures, hangs = failures + 1, hangs + (time.monotonic() - asked >= REQUEST_SECONDS)
                is_last = failures == _TRIES or hangs == _HANGS or not refusal.may_pass(changes=changes)
            if is_last:
                raise
        time.sleep(next(pauses) * random.SystemRandom().uniform(0.5, 1))


def is_botocores(error: Exception) -> bool:
    return type(error).__module__.startswith("botocore.")


def status_of(error: Exception) -> int:
    """Returns 0 unless the error is botocore's, and of an answer."""
    return int((getattr(error, "response", None) or {}).get("ResponseMetadata", {}).get("HTTPStatusCode", 0))


def server_of(error: Exception) -> str:
    """Returns the name that the server gave itself, if the error is botocore's and of an answer."""
    answer = (getattr(error, "response", None) or {}).get("ResponseMetadata", {})
    return str(answer.get("HTTPHeaders", {}).get("server", ""))


def _refusal_in(error: Exception) -> _Refusal | None:
    """Returns None for an error that is not of a request by pyarrow or botocore."""
    if is_botocores(error):
        from botocore import exceptions

        if isinstance(error, exceptions.ClientError):
            status = error.response.get("ResponseMetadata", {}).get("HTTPStatusCode", 0)
            return _Refusal(error.response.get("Error", {}).get("Code", ""), status, error.operation_name)
        is_broken = isinstance(error, exceptions.ConnectionError | exceptions.HTTPClientError)
        return _Refusal(_BROKEN) if is_broken else None
    if isinstance(error, OSError) and (told := _PYARROWS.search(str(error))):
        status = 503 if told[1] == "SERVICE_UNAVAILABLE" and told[5] else int(told[2] or 0)
        return _Refusal(told[4] or told[1].title().replace("_", ""), status, told[3])
    return None
