import http.server
import threading

import pytest

import tamp
from tamp import _nodes


def test_a_listing_whose_end_nothing_marks_is_refused() -> None:
    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b'{"result":{"runs":[]}}\n' if self.path.endswith("/files") else b'{"table":{}}')

    with http.server.HTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, args=[0.01], daemon=True).start()
        nodes = _nodes.Nodes([f"127.0.0.1:{proxy.server_port}"], None, None, 60)
        nodes._cluster = 1
        try:
            assert nodes.call("GET", "/v1/tables/t") == {"table": {}}
            with pytest.raises(tamp.Error, match="neither a length nor chunks"):
                nodes.stream("GET", "/v1/tables/t/files")
        finally:
            nodes.close()
            proxy.shutdown()
