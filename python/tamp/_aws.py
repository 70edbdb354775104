"""Makes clients of the AWS SDKs."""

import contextlib
import os
import threading
from collections.abc import Iterator
from typing import Any

import pyarrow as pa
import pyarrow.fs

from ._retrying import REQUEST_SECONDS

_DISABLED = "AWS_EC2_METADATA_DISABLED"
# pyarrow's client reads these for each request, and the other variables when it is made.
_KEYS = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN")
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


def aws_keys() -> dict[str, str]:
    return {name: value for name in _KEYS if (value := os.environ.get(name)) is not None}


def aws_variables() -> dict[str, str]:
    """Leaves out the keys."""
    with _environment:
        names = [name for name in list(os.environ) if name.startswith("AWS_") and name not in _KEYS]
        return {name: os.environ.get(name, "") for name in names}


def retries(tries: int = 5) -> "pa.fs.S3RetryStrategy":
    return pa.fs.AwsStandardS3RetryStrategy(max_attempts=tries)


def without_subtrees(filesystem: pa.fs.FileSystem) -> tuple[pa.fs.FileSystem, str]:
    """Returns the filesystem that does the work, and what comes before each path there."""
    prefix = ""
    while isinstance(filesystem, pa.fs.SubTreeFileSystem):
        filesystem, prefix = filesystem.base_fs, filesystem.base_path + prefix
    return filesystem, prefix


def s3fs_in(filesystem: pa.fs.FileSystem) -> Any:
    """Returns the s3fs that a filesystem wraps, or None."""
    wrapped = getattr(filesystem.handler, "fs", None) if isinstance(filesystem, pa.fs.PyFileSystem) else None
    return wrapped if hasattr(wrapped, "call_s3") else None


def aws_client(service: str, config: dict[str, Any], variables: dict[str, str], **arguments: Any) -> Any:
    """botocore is slow to load, so it does only what pyarrow cannot. The variables choose the profile."""
    import botocore.config
    import botocore.exceptions
    import botocore.session

    settings = botocore.config.Config(
        connect_timeout=10,
        read_timeout=REQUEST_SECONDS,
        retries={"mode": "standard", "total_max_attempts": 1},
        max_pool_connections=_CONNECTIONS,
        **config,
    )

    def session_of(**chosen: str | None) -> Any:
        return botocore.session.Session({name: (None, None, value, None) for name, value in chosen.items()})

    session = session_of(
        profile=variables.get("AWS_DEFAULT_PROFILE") or variables.get("AWS_PROFILE") or None,
        config_file=variables.get("AWS_CONFIG_FILE", "~/.aws/config"),
        credentials_file=variables.get("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials"),
    )
    try:
        session.get_scoped_config()
    except (botocore.exceptions.ProfileNotFound, botocore.exceptions.ConfigParseError):
        # pyarrow goes on without them, with the keys that it was given or finds in the environment.
        session = session_of(profile=None, config_file=os.devnull, credentials_file=os.devnull)
    with metadata_only_if_configured():
        return session.create_client(service, config=settings, **arguments)
