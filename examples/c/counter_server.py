#!/usr/bin/env python3
"""Answers each stream with the number of bytes that its client has sent, through ctypes.

Usage: counter_server.py node --config FILE [--take-over]
"""

import ctypes
import signal
import sys
from ctypes import byref, c_bool, c_char_p, c_size_t, c_uint32, c_uint64, c_void_p

CONNECTED, CLOSED, STREAM_DATA, STREAM_END = 1, 2, 4, 5
SAVE_CONNECTION, RESTORE_CONNECTION, STOPPED = 14, 16, 18
POLL_TIMEOUT_US = 100_000


class Options(ctypes.Structure):
    _fields_ = (
        ("config_path", c_char_p),
        ("name", c_char_p),
        ("protocol", c_char_p),
        ("state_version", c_uint32),
        ("min_state_version", c_uint32),
        ("max_state_version", c_uint32),
        ("uses_groups", c_bool),
        ("takes_over", c_bool),
        ("uses_webtransport", c_bool),
        ("allowed_origins", c_char_p),
    )


class Event(ctypes.Structure):
    _fields_ = (
        ("type", c_uint32),
        ("connection", c_uint64),
        ("group", c_uint64),
        ("stream", c_uint64),
        ("code", c_uint64),
        ("data", c_void_p),
        ("length", c_size_t),
    )


def load_library() -> ctypes.CDLL:
    library = ctypes.CDLL("libquic_handoff_c.so.0")
    library.qh_get_last_error.restype = c_char_p
    library.qh_poll.argtypes = (c_void_p, c_uint64, c_void_p)
    library.qh_write_stream.argtypes = (
        c_void_p,
        c_uint64,
        c_uint64,
        c_char_p,
        c_size_t,
        c_bool,
    )
    library.qh_save_connection.argtypes = (c_void_p, c_uint64, c_char_p, c_size_t)
    return library


def run_node(config_path: str, takes_over: bool) -> int:
    library, node, event = load_library(), c_void_p(), Event()
    options = Options(
        config_path.encode(), b"counter", b"counter/1", 1, 1, 1, False, takes_over
    )
    if library.qh_start_node(byref(options), byref(node)) != 0:
        sys.exit(library.qh_get_last_error().decode())
    signal.signal(signal.SIGTERM, lambda *_: library.qh_shut_down_node(node))
    byte_counts: dict[int, int] = {}
    while event.type != STOPPED:
        library.qh_poll(node, POLL_TIMEOUT_US, byref(event))
        connection = event.connection
        if event.type == CONNECTED:
            byte_counts[connection] = 0
        elif event.type == CLOSED:
            del byte_counts[connection]
        elif event.type == STREAM_DATA:
            byte_counts[connection] += event.length
        elif event.type == STREAM_END:
            reply = b"%d" % byte_counts[connection]
            library.qh_write_stream(
                node, connection, event.stream, reply, len(reply), True
            )
        elif event.type == SAVE_CONNECTION:
            state = b"%d" % byte_counts[connection]
            if library.qh_save_connection(node, connection, state, len(state)) == 0:
                del byte_counts[connection]
        elif event.type == RESTORE_CONNECTION:
            byte_counts[connection] = int(ctypes.string_at(event.data, event.length))
    library.qh_destroy_node(node)
    return int(event.code)


if __name__ == "__main__":
    sys.exit(run_node(sys.argv[3], "--take-over" in sys.argv))
