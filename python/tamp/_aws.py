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


def aws_client(service: str, config: dict[str, Any], **arguments: Any) -> Any:
    """botocore is slow to load, so it does only what pyarrow cannot."""
    import botocore.config
    import botocore.exceptions
    import botocore.session

    settings = botocore.config.Config(
        connect_timeout=10,
        read_timeout=30,
        retries={"mode": "standard", "total_max_attempts": 5},
        max_pool_connections=_CONNECTIONS,
        **config,
    )
    session = botocore.session.get_session()
    try:
        session.get_scoped_config()
    except (botocore.exceptions.ProfileNotFound, botocore.exceptions.ConfigParseError):
        # pyarrow goes on without them, with the keys that it was given or finds in the environment.
        ignored = {"profile": None, "config_file": os.devnull, "credentials_file": os.devnull}
        session = botocore.session.Session({name: (None, None, value, None) for name, value in ignored.items()})
    with metadata_only_if_configured():
        return session.create_client(service, config=settings, **arguments)
