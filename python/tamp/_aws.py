"""Makes clients of the AWS SDKs."""

import contextlib
import os
import threading
from collections.abc import Iterator
from typing import Any

import pyarrow as pa
import pyarrow.fs

_DISABLED = "AWS_EC2_METADATA_DISABLED"
# A flush uploads from many threads.
_CONNECTIONS = 64
_environment = threading.Lock()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=_environment.acquire, after_in_parent=_environment.release, after_in_child=_environment.release
    )


@contextlib.contextmanager
def metadata_only_if_configured() -> Iterator[None]:
    """The AWS SDK's only switch is a variable, which it reads while a client is made.

    It is put back afterwards, so that the program's other AWS clients keep their instance role.
    """
    with _environment:
        before = os.environ.get(_DISABLED)
        if not os.environ.get("AWS_EC2_METADATA_SERVICE_ENDPOINT"):
            os.environ[_DISABLED] = "true"
        try:
            yield
        finally:
            if before is None:
                os.environ.pop(_DISABLED, None)
            else:
                os.environ[_DISABLED] = before


def retries() -> "pa.fs.S3RetryStrategy":
    return pa.fs.AwsStandardS3RetryStrategy(max_attempts=5)


def s3_client(config: dict[str, Any], **arguments: Any) -> Any:
    """botocore is slow to load, so it does only what pyarrow cannot."""
    import botocore.config
    import botocore.session

    settings = botocore.config.Config(
        connect_timeout=10,
        read_timeout=30,
        retries={"mode": "standard", "total_max_attempts": 5},
        max_pool_connections=_CONNECTIONS,
        **config,
    )
    with metadata_only_if_configured():
        return botocore.session.get_session().create_client("s3", config=settings, **arguments)
