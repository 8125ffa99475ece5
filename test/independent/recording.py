"""Writes one process's part of a transcript, and measures how far that process lags behind what it records."""

import collections.abc
import http.client
import json
import pathlib
import socket
import struct
import threading
import time
from typing import Any

from transcript import TRANSCRIPT_DIRECTORY_NAME

PROBE_INTERVAL_S = 0.02
LAG_ENTRY_INTERVAL_S = 1
SO_TIMESTAMPNS = 35  # Linux; the socket module lacks the constant
TIMESPEC = struct.Struct("ll")


def start_thread(function: collections.abc.Callable[..., Any], *arguments: Any) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


class TranscriptWriter:
    """Writes a `start` entry, the caller's entries, a `lag` entry each second, and an `end` entry.

    The lag is the larger of two delays, neither of which a slow server can cause: how late a sleeping thread
    wakes up, and how long received bytes wait in the kernel before a thread has read them.
    """

    def __init__(self, output_directory: pathlib.Path, process_name: str, origin_s: float) -> None:
        """origin_s is the time.monotonic() at which the transcript's time is 0. Processes share that clock."""
        self.process_name, self.origin_s, self.lock, self.max_lag_s = process_name, origin_s, threading.Lock(), 0.0
        self.file = open(output_directory / TRANSCRIPT_DIRECTORY_NAME / f"{process_name}.jsonl", "w", encoding="utf-8")
        self.write_entry("start", process=process_name, unix_time_us=time.time_ns() // 1000)
        self.probed_at_s = time.monotonic()
        start_thread(self._probe_lag)

    def get_time(self) -> int:
        return round((time.monotonic() - self.origin_s) * 1e6)

    def write_entry(self, kind: str, **fields: Any) -> None:
        with self.lock:
            if not self.file.closed:
                print(json.dumps({"entry": kind, "time_us": self.get_time(), **fields}), file=self.file)

    def record_lag(self, lag_s: float) -> None:
        with self.lock:
            self.max_lag_s = max(self.max_lag_s, lag_s)

    def close(self) -> None:
        self._record_probe_lag()
        self._write_lag_entry()
        self.write_entry("end", process=self.process_name)
        with self.lock:
            self.file.close()

    def _record_probe_lag(self) -> None:
        self.record_lag(time.monotonic() - self.probed_at_s - PROBE_INTERVAL_S)

    def _write_lag_entry(self) -> None:
        with self.lock:
            lag_s, self.max_lag_s = self.max_lag_s, 0.0
        self.write_entry("lag", process=self.process_name, lag_us=round(lag_s * 1e6))

    def _probe_lag(self) -> None:
        while not self.file.closed:
            for _ in range(round(LAG_ENTRY_INTERVAL_S / PROBE_INTERVAL_S)):
                time.sleep(PROBE_INTERVAL_S)
                self._record_probe_lag()
                self.probed_at_s = time.monotonic()
            self._write_lag_entry()


class TimestampingSocket(socket.socket):
    """Reports the age of the bytes of each read, from the kernel's receive timestamp."""

    def __init__(self, connected: socket.socket, writer: TranscriptWriter) -> None:
        timeout_s = connected.gettimeout()
        super().__init__(fileno=connected.detach())
        self.writer = writer
        self.settimeout(timeout_s)
        self.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)

    def recv_into(self, buffer: memoryview) -> int:
        byte_count, control_messages, _, _ = self.recvmsg_into([buffer], socket.CMSG_SPACE(TIMESPEC.size))
        for _, _, data in control_messages:
            seconds, nanoseconds = TIMESPEC.unpack(data)
            self.writer.record_lag(time.time() - seconds - nanoseconds / 1e9)
        return byte_count


def open_connection(address: str, timeout_s: float, writer: TranscriptWriter) -> http.client.HTTPConnection:
    connection = http.client.HTTPConnection(address, timeout=timeout_s)
    connection.connect()
    connection.sock = TimestampingSocket(connection.sock, writer)
    return connection
