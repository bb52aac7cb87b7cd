"""A client of the text protocol that leaves pipelining, reading and closing to the test."""

import socket
import ssl

from support.fleet import TIMEOUT_SECONDS


def format_store(key: bytes, value: bytes, suffix: bytes = b"", command: bytes = b"set") -> bytes:
    return b"%s %s 0 0 %d%s\r\n%s\r\n" % (command, key, len(value), suffix, value)


class TextConnection:
    def __init__(self, endpoint: tuple[str, int] | str, max_segment_bytes: int = 0,
                 tls: ssl.SSLContext | None = None, tls_session: ssl.SSLSession | None = None) -> None:
        """A string is the path of a Unix socket."""
        self.socket = socket.socket(socket.AF_UNIX if isinstance(endpoint, str) else socket.AF_INET)
        self.socket.settimeout(TIMEOUT_SECONDS)
        if self.socket.family == socket.AF_INET:
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, max_segment_bytes)
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.connect(endpoint)
        if tls is not None:
            self.socket = tls.wrap_socket(self.socket, server_hostname=endpoint[0], session=tls_session)
        self._reader = self.socket.makefile("rb")

    def close(self) -> None:
        self._reader.close()
        self.socket.close()

    def send_bytes(self, request: bytes | memoryview) -> None:
        self.socket.sendall(request)

    def read_line(self) -> bytes:
        """Returns the next line without its end, or b"" at the end of the stream."""
        return self._reader.readline().removesuffix(b"\r\n")

    def read_bytes(self, byte_count: int) -> bytes:
        return self._reader.read(byte_count)

    def is_closed(self) -> bool:
        """Sends a request, and returns whether the connection ends instead of a reply."""
        try:
            return self.send_request(b"version\r\n") == b""
        except (ConnectionError, ssl.SSLError):
            return True

    def read_value(self, byte_count: int) -> bytes:
        value = self._reader.read(byte_count)
        if self._reader.read(2) != b"\r\n":
            raise ConnectionResetError
        return value

    def send_request(self, request: bytes | memoryview) -> bytes:
        """Returns the first line of the reply."""
        self.send_bytes(request)
        return self.read_line()

    def read_meta_value(self) -> bytes | None:
        """Reads the reply to `mg v`."""
        line = self.read_line()
        return None if line == b"EN" else self.read_value(int(line.split()[1]))

    def get_value(self, key: bytes) -> bytes | None:
        self.send_bytes(b"mg %s v\r\n" % key)
        return self.read_meta_value()

    def peek_value(self, key: bytes) -> bytes | None:
        return self.peek_values([key])[0]

    def peek_values(self, keys: list[bytes]) -> list[bytes | None]:
        """Records no access and no hit, so remote items stay remote however often they are read."""
        self.send_bytes(b"".join(b"mg %s v u\r\n" % key for key in keys))
        return [self.read_meta_value() for _ in keys]

    def get_statistic(self, name: str) -> int:
        self.send_bytes(b"stats\r\n")
        rows = [line.split() for line in iter(self.read_line, b"END")]
        return next(int(row[2]) for row in rows if row[1] == name.encode())
