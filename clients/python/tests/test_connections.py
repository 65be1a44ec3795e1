"""A call leaves the node and the connection that let it down, and no other."""

import json
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from headwater import Client, Saved, Unreachable
from headwater.nodes import Nodes, Request
from test_retries import TRANSFER, answer


@contextmanager
def node(reply_on):
    """`reply_on` is given the number of the connection."""
    ports = []

    class Member(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            ports.append(self.client_address)
            status, reply = reply_on(ports.index(self.client_address))
            body = json.dumps(reply).encode()
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Member) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_one_url_is_tried_on_a_new_connection():
    def balancer(connection):
        return answer("saved", snapshot=7) if connection else answer("unknown")

    with node(balancer) as url, Client(url, "token", own_member=True) as client:
        assert client.deliver(TRANSFER) == Saved(TRANSFER.id, 7)


def test_two_threads_that_leave_one_node_do_not_go_round_to_it_again():
    def ask():
        request = Request("POST", "/", {}, b"x", 600, float("inf"))
        return nodes.request(request, lambda _, body: json.loads(body), [])

    with node(lambda _: (200, "cut off")) as bad, node(lambda _: (200, "sound")) as good:
        nodes = Nodes([bad, good], "token", None, 600)
        with ThreadPoolExecutor(1) as other:
            assert [ask(), other.submit(ask).result()] == ["cut off"] * 2
            nodes.move_on()
            other.submit(nodes.move_on).result()
        assert ask() == "sound"
        nodes.close()


def test_a_request_that_is_still_being_sent_counts_as_slow(monkeypatch):
    monkeypatch.setattr("headwater.nodes._SLOW_BYTES_PER_S", float("inf"))
    with socket.create_server(("127.0.0.1", 0)) as unread:
        url, misses = f"http://127.0.0.1:{unread.getsockname()[1]}", []
        request = Request("POST", "/", {}, bytes(64 << 20), 0, float("inf"))
        with pytest.raises(Unreachable):
            Nodes([url, url], "token", None, 6).request(request, lambda *_: None, misses)
    assert len(misses) > 2


def test_a_cut_off_node_that_is_quick_does_not_hide_a_sound_one_that_is_slow():
    def slowly(_):
        time.sleep(0.6)
        return answer("saved", snapshot=7)

    with (
        node(slowly) as sound,
        node(lambda _: answer("unknown")) as cut_off,
        Client([sound, cut_off], "token", own_member=True) as client,
    ):
        assert client.deliver(TRANSFER, 30) == Saved(TRANSFER.id, 7)
