"""Shows that the recorder measures each kind of its own lag."""

import pathlib
import signal
import socket
import subprocess
import sys
import tempfile
import time
import unittest

from bench_output import read_lines
from recording import TranscriptWriter, open_connection
from transcript import TRANSCRIPT_DIRECTORY_NAME

DELAY_S = 0.5
WRITER_PROGRAM = """
import pathlib, sys, recording
writer = recording.TranscriptWriter(pathlib.Path(sys.argv[1]), "h0", 0)
print(flush=True)
sys.stdin.read()
writer.close()
"""


class LagTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.directory / TRANSCRIPT_DIRECTORY_NAME).mkdir()

    def read_max_lag_s(self) -> float:
        return max(entry.get("lag_us", 0) for entry in read_lines(self.directory.glob("*/*.jsonl"))) / 1e6

    def test_unread_response_is_lag(self) -> None:
        writer = TranscriptWriter(self.directory, "h0", 0)
        with socket.create_server(("127.0.0.1", 0)) as server:
            connection = open_connection("%s:%d" % server.getsockname(), 30, writer)
            connection.request("GET", "/")
            time.sleep(DELAY_S)  # the kernel enables timestamps asynchronously
            with server.accept()[0] as accepted:
                accepted.sendall(b"HTTP/1.1 204 No Content\r\n\r\n")
                time.sleep(DELAY_S)
                self.assertEqual(connection.getresponse().status, 204)
            connection.close()
        writer.close()
        self.assertGreater(self.read_max_lag_s(), 0.9 * DELAY_S)

    def test_stopped_process_is_lag(self) -> None:
        command = [sys.executable, "-B", "-c", WRITER_PROGRAM, self.directory]
        with subprocess.Popen(command, cwd=pathlib.Path(__file__).parent, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            process.stdout.readline()
            process.send_signal(signal.SIGSTOP)
            time.sleep(DELAY_S)
            process.send_signal(signal.SIGCONT)
        self.assertGreater(self.read_max_lag_s(), DELAY_S / 2)
