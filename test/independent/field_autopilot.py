"""A mock ArduCopter in loiter mode that sends MAVLink 1 telemetry to a drone's `udpin` endpoint."""

import socket
import struct
import time

from field_swarm import convert_to_position, get_node_index

BASE_PORT = 14500
HEARTBEAT, SYS_STATUS, GPS_RAW_INT, GLOBAL_POSITION_INT = (0, 50), (1, 124), (24, 24), (33, 104)  # message ID and CRC_EXTRA


def compute_checksum(data: bytes) -> int:
    """CRC-16/MCRF4XX."""
    checksum = 0xFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x8408 if checksum & 1 else 0)
    return checksum


class MockAutopilot:
    def __init__(self, drone: str, system_id: int = 1) -> None:
        self.address, self.system_id, self.frame_count = ("127.0.0.1", BASE_PORT + get_node_index(drone)), system_id, 0
        self.socket, self.booted_s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), time.monotonic()

    def get_settings(self) -> dict:
        return {"autopilot": {"endpoint": "udpin:%s:%d" % self.address}}

    def send_frame(self, message: tuple[int, int], payload: bytes) -> None:
        body = bytes([len(payload), self.frame_count % 256, self.system_id, 1, message[0]]) + payload
        self.socket.sendto(b"\xfe" + body + struct.pack("<H", compute_checksum(body + bytes([message[1]]))), self.address)
        self.frame_count += 1

    def send_telemetry(self, east_m: float, east_speed_mps: float = 0, battery_percent: int = 90) -> None:
        latitude, longitude = (round(degrees * 1e7) for degrees in convert_to_position(east_m).values())
        uptime_ms, speed_cmps = round((time.monotonic() - self.booted_s) * 1000), round(east_speed_mps * 100)
        self.send_frame(HEARTBEAT, struct.pack("<IBBBBB", 5, 2, 3, 0x81, 4, 3))  # loiter, quadrotor, ArduPilot, armed, active
        self.send_frame(SYS_STATUS, struct.pack("<3I2Hh6Hb", 0, 0, 0, 0, 16_000, -1, 0, 0, 0, 0, 0, 0, battery_percent))
        self.send_frame(GPS_RAW_INT, struct.pack("<Q3i4H2B", uptime_ms * 1000, latitude, longitude, 100_000, 100, 100, abs(speed_cmps), 0, 3, 12))  # 3D fix
        self.send_frame(GLOBAL_POSITION_INT, struct.pack("<I4i3hH", uptime_ms, latitude, longitude, 100_000, 100_000, 0, speed_cmps, 0, 0))
