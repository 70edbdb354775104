"""Requests to the store are repeated as Go repeats them."""

import json
import re
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.fs
import pytest
from test_ranges import Gateway, serving

import tamp
from tamp import _retrying, _store

CASES = json.loads((Path(__file__).parents[2] / "s3store/testdata/refusals.json").read_text())
REFUSALS = 10
TRIES_IF = {"waits": REFUSALS + 1, "repeats": 8, "fails": 1}


def skip_body(gateway: Gateway) -> None:
    if gateway.headers["Transfer-Encoding"] != "chunked":
        gateway.rfile.read(int(gateway.headers["Content-Length"] or 0))
        return
    while count := int(gateway.rfile.readline(), 16):
        gateway.rfile.read(count + 2)
    gateway.rfile.readline()


@pytest.mark.parametrize("client", ["own", "encrypting", "given"])
@pytest.mark.parametrize("fault", ["lost", "gateway"])
def test_an_upload_that_got_no_answer_is_repeated_under_another_key(
    client: str, fault: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    written: list[str] = []

    def put(gateway: Gateway) -> None:
        skip_body(gateway)
        written.append(gateway.path)
        gateway.server.objects[gateway.path] = b"a"
        gateway.close_connection = len(written) < 3 and fault == "lost"
        if not gateway.close_connection:
            gateway.send_response(504 if len(written) < 3 else 200)
            gateway.send_header("Content-Length", "0")
            gateway.end_headers()

    monkeypatch.setattr(Gateway, "protocol_version", "HTTP/1.1")
    monkeypatch.setattr(Gateway, "do_PUT", put, raising=False)
    with serving() as served:
        place = {"endpoint": f"http://127.0.0.1:{served.server_port}", "bucket": "b", "region": ""}
        given = pa.fs.S3FileSystem(**served.filesystem.__reduce__()[1][0] | {"allow_delayed_open": True})
        store = _store.Store(
            place | {"encryption": "AES256" if client == "encrypting" else ""}, given if client == "given" else None
        )
        key = store.put("t/a7-0.parquet", pa.py_buffer(b"a"))
    assert len(set(written)) == len(written) == 3
    assert written[-1] == f"/b/{key}"
    assert re.fullmatch(r"t/a7-[\w-]+0\.parquet", key)


@pytest.mark.parametrize("call", ["read", "write", "encrypted write"])
@pytest.mark.parametrize("case", CASES, ids=lambda case: f"{case['status']}-{case.get('code')}")
def test_each_refusal_is_waited_out_repeated_or_final(
    case: dict[str, Any], call: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    tries: list[str] = []

    def refuse(gateway: Gateway) -> None:
        skip_body(gateway)
        tries.append(gateway.command)
        status, code = (400, "Enough") if len(tries) > REFUSALS else (case["status"], case.get("code"))
        body = f"<Error><Code>{code}</Code><Message>no</Message></Error>".encode() if code else b""
        gateway.send_response(status)
        gateway.send_header("Content-Length", str(len(body)))
        gateway.end_headers()
        gateway.wfile.write(body)

    monkeypatch.setattr(_retrying, "_FIRST_PAUSE_SECONDS", 0)
    monkeypatch.setattr(Gateway, "protocol_version", "HTTP/1.1")
    monkeypatch.setattr(Gateway, "disable_nagle_algorithm", True)
    monkeypatch.setattr(Gateway, "do_GET", refuse)
    monkeypatch.setattr(Gateway, "do_PUT", refuse, raising=False)
    with serving() as served:
        place = {"endpoint": f"http://127.0.0.1:{served.server_port}", "bucket": "b", "region": ""}
        store = _store.Store(place | {"encryption": "AES256" if call == "encrypted write" else ""})
        with pytest.raises((OSError, tamp.Error)):
            if call == "read":
                store.opener.open(served.add("k", pa.table({"k": [1]})), ds.ParquetFileFormat())
            else:
                store.put("k", pa.py_buffer(b"a"))
    wanted = TRIES_IF[case[call.split()[-1]]]
    if call == "read" and "pyarrow" in case:
        wanted = TRIES_IF[case["pyarrow"]]
    if call != "read" and (case["status"] in (400, 403) or wanted > REFUSALS):
        # The last refusal may be about the keys, so a new client of botocore's tries too.
        wanted += min(wanted, max(REFUSALS + 1 - wanted, 1))
    assert len(tries) == wanted
