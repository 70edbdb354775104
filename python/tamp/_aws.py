"""Makes clients of the AWS SDKs."""

import configparser
import contextlib
import os
import socket
import ssl
import threading
from collections.abc import Iterator, Mapping
from typing import Any
from urllib.parse import quote

import pyarrow as pa
import pyarrow.fs

from ._retrying import REQUEST_SECONDS, retried

_DISABLED = "AWS_EC2_METADATA_DISABLED"
# pyarrow's client reads these for each request, and the other variables when it is made.
_KEYS = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN")
# A flush uploads from many threads.
_CONNECTIONS = 64
_CONNECT_SECONDS = 10
# An MD5 in a header is a checksum that every server checks. The SDKs' default is a trailer, which some refuse.
NO_TRAILERS = {"request_checksum_calculation": "when_required"}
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


def s3_client(settings: dict[str, Any], variables: dict[str, str]) -> Any:
    """Takes the arguments of pyarrow's S3FileSystem. Returns a client of botocore's with its keys, trust and proxy."""
    from botocore import UNSIGNED

    addressing = "virtual" if settings.get("force_virtual_addressing") else "path"
    config = NO_TRAILERS | {
        "signature_version": UNSIGNED if settings.get("anonymous") else None,
        "s3": {"addressing_style": addressing, "payload_signing_enabled": False, "use_accelerate_endpoint": False},
        "ignore_configured_endpoint_urls": True,
    }
    client = _aws_client(
        "s3",
        config,
        variables,
        region_name=settings["region"] or None,
        endpoint_url=endpoint_of(settings) or None,
        **_given_keys(settings, variables),
    )
    connections = connections_of(settings)
    client.meta.events.register("before-send", lambda request, **_: connections.send(request))
    return client


def endpoint_of(settings: dict[str, Any]) -> str:
    endpoint: str = settings["endpoint_override"]
    return f"{settings['scheme']}://{endpoint}" if endpoint and "://" not in endpoint else endpoint


def credentials_of(settings: dict[str, Any], variables: dict[str, str]) -> Any:
    """Returns the credentials that s3_client would sign with, or None if it would not sign."""
    from botocore.credentials import Credentials

    if settings.get("anonymous"):
        return None
    if not (keys := _given_keys(settings, variables) or _keys_in_environment()):
        session, keys = _session(variables)
        if not keys:
            with metadata_only_if_configured():
                return session.get_credentials()
    return Credentials(*(keys[name.lower()] for name in _KEYS))


def _given_keys(settings: dict[str, Any], variables: dict[str, str]) -> dict[str, str | None]:
    keys = _keys_of_role(settings, variables) if settings.get("role_arn") else settings
    values = (keys.get(name) or "" for name in ("access_key", "secret_key", "session_token"))
    return _keys_among(dict(zip(map(str.lower, _KEYS), values, strict=True)))


def connections_of(settings: dict[str, Any]) -> Any:
    """pyarrow trusts a file of authorities and a folder of them, and ignores HTTP_PROXY. botocore takes no folder."""
    from botocore.httpsession import URLLib3Session

    system = ssl.get_default_verify_paths()
    folder = system.capath

    class Connections(URLLib3Session):  # type: ignore[misc]
        def _get_ssl_context(self) -> Any:
            context = super()._get_ssl_context()
            if folder:
                context.load_verify_locations(capath=folder)
            return context

    proxy, proxies = settings.get("proxy_options"), {}
    if proxy and proxy["host"]:
        user = f"{quote(proxy['username'], '')}:{quote(proxy['password'], '')}@" if proxy["username"] else ""
        proxies = dict.fromkeys(("http", "https"), f"{proxy['scheme']}://{user}{proxy['host']}:{proxy['port']}")
    return Connections(
        verify=settings.get("tls_ca_file_path") or system.cafile or True,
        proxies=proxies,
        timeout=(_CONNECT_SECONDS, REQUEST_SECONDS),
        max_pool_connections=_CONNECTIONS,
        # Otherwise a small body waits about 40 ms, until the store's system has acknowledged the headers before it.
        socket_options=[(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)],
    )


def _keys_of_role(settings: dict[str, Any], variables: dict[str, str]) -> dict[str, Any]:
    role = {"RoleArn": settings["role_arn"], "RoleSessionName": settings["session_name"] or "tamp"}
    if settings["external_id"]:
        role["ExternalId"] = settings["external_id"]
    sts = _aws_client("sts", {}, variables, region_name=settings["region"] or None)
    keys = retried(lambda: sts.assume_role(**role))["Credentials"]
    return {
        "access_key": keys["AccessKeyId"],
        "secret_key": keys["SecretAccessKey"],
        "session_token": keys["SessionToken"],
    }


def _aws_client(service: str, config: dict[str, Any], variables: dict[str, str], **arguments: Any) -> Any:
    """botocore is slow to load, so that waits for its first use."""
    import botocore.config

    settings = botocore.config.Config(
        connect_timeout=_CONNECT_SECONDS,
        read_timeout=REQUEST_SECONDS,
        retries={"mode": "standard", "total_max_attempts": 1},
        **config,
    )
    session, keys = _session(variables)
    arguments = keys | arguments
    with metadata_only_if_configured():
        if service == "s3" and not arguments.get("aws_access_key_id") and not session.get_credentials():
            # With no keys, pyarrow too asks unsigned, and so uses a bucket that is open to all.
            settings = settings.merge(botocore.config.Config(signature_version=botocore.UNSIGNED))
        trust = ssl.get_default_verify_paths().cafile or True  # It is pyarrow's, whatever AWS_CA_BUNDLE says.
        return session.create_client(service, config=settings, verify=trust, **arguments)


def _session(variables: dict[str, str]) -> tuple[Any, dict[str, str | None]]:
    """The variables choose the profile. Also returns the keys, if any, to use in place of the session's own."""
    import botocore.exceptions
    import botocore.session

    def session_of(**chosen: str | None) -> Any:
        return botocore.session.Session({name: (None, None, value, None) for name, value in chosen.items()})

    profile = variables.get("AWS_DEFAULT_PROFILE") or variables.get("AWS_PROFILE") or None
    credentials = variables.get("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials")
    session = session_of(
        profile=profile, config_file=variables.get("AWS_CONFIG_FILE", "~/.aws/config"), credentials_file=credentials
    )
    keys = _keys_in_environment()
    try:
        session.get_scoped_config()
    except (botocore.exceptions.ProfileNotFound, botocore.exceptions.ConfigParseError):
        # pyarrow goes on with the keys that it can find.
        session = session_of(profile=None, config_file=os.devnull, credentials_file=os.devnull)
        keys = keys or _keys_in_file(credentials, profile or "default")
    return session, keys


def _keys_in_environment() -> dict[str, str | None]:
    """pyarrow reads only three variables. botocore would also heed a stale token or time of expiry."""
    return _keys_among({name.lower(): value for name, value in aws_keys().items()})


def _keys_among(entries: Mapping[str, str]) -> dict[str, str | None]:
    """Returns the arguments for a client, or none if a key is missing."""
    keys = {name.lower(): entries.get(name.lower()) or None for name in _KEYS}
    return keys if keys["aws_access_key_id"] and keys["aws_secret_access_key"] else {}


def _keys_in_file(path: str, profile: str) -> dict[str, str | None]:
    """Like pyarrow, and unlike botocore, this bears a repeated profile or key, and lines that mean nothing."""
    profiles = configparser.RawConfigParser(strict=False, allow_no_value=True)
    with contextlib.suppress(configparser.Error, UnicodeError):
        profiles.read(os.path.expanduser(path))
        return _keys_among(profiles[profile] if profiles.has_section(profile) else {})
    return {}
