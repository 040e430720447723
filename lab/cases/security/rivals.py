"""What the cases here share: tokens, a bare HTTP/2 client, and a node's memory."""
import collections, socket, struct, threading, time, urllib.parse

DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
END_STREAM, END_HEADERS, ACK = 1, 4, 1


def ok(answer):
    assert answer[0] == 200, answer
    return answer[1]


def token(cluster, name, role="member"):
    return ok(cluster.ask("POST", "/v1/tokens", {"role": role, "names": [name]}))["tokens"][0]["token"]


def megabytes(node, field="VmRSS"):
    """Zero if the process is gone."""
    try:
        return next(int(line.split()[1]) >> 10 for line in open(f"/proc/{node['pid']}/status") if line.startswith(field))
    except (OSError, StopIteration):
        return 0


def frame(sort, flags, stream, payload=b""):
    return struct.pack(">I", len(payload))[1:] + struct.pack(">BBI", sort, flags, stream) + payload


def reset(stream):
    return frame(RST_STREAM, 0, stream, struct.pack(">I", 8))


def head(method, path, token, more={}):
    def text(words):
        length, rest = bytearray([min(len(words), 127)]), len(words) - 127
        while rest >= 0:
            length.append(rest % 128 + (128 if rest >= 128 else 0))
            rest = rest // 128 if rest >= 128 else -1
        return bytes(length) + words.encode()

    fields = {":method": method, ":scheme": "http", ":path": path, ":authority": "x", "authorization": f"Bearer {token}", **more}
    return b"".join(b"\0" + text(name) + text(value) for name, value in fields.items())


class Http2:
    """Reads all that it is sent, and counts the answers by their `code`."""

    def __init__(self, node, wrap=lambda plain: plain, reads=True):
        url = urllib.parse.urlparse(node["url"])
        self.socket = wrap(socket.create_connection((url.hostname, url.port), timeout=30))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.answers, self.stream, self.is_open, self.lock = collections.Counter(), -1, True, threading.Lock()
        room = struct.pack(">I", 2**31 - 2**16)
        self.write(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0, b"\0\4" + room) + frame(WINDOW_UPDATE, 0, 0, room))
        if reads:
            threading.Thread(target=self.read, daemon=True).start()

    def request(self, head, body=None):
        """The frames of one more request, whose stream is then `self.stream`."""
        self.stream += 2
        if body is None:
            return frame(HEADERS, END_HEADERS | END_STREAM, self.stream, head)
        return frame(HEADERS, END_HEADERS, self.stream, head) + frame(DATA, END_STREAM, self.stream, body)

    def write(self, frames):
        try:
            with self.lock:
                self.socket.sendall(frames)
        except OSError:
            self.is_open = False

    def read(self):
        try:
            source = self.socket.makefile("rb")
            while len(start := source.read(9)) == 9:
                sort, flags, payload = start[3], start[4], source.read(int.from_bytes(start[:3], "big"))
                if sort == DATA and flags & END_STREAM:
                    code = payload.partition(b'"code":"')[2].partition(b'"')[0] if payload.startswith(b'{"outcome"') else b""
                    self.answers[code.decode() or "ok"] += 1
                elif sort in (SETTINGS, PING) and not flags & ACK:
                    threading.Thread(target=self.write, args=(frame(sort, ACK, 0, payload if sort == PING else b""),), daemon=True).start()
        except (OSError, ValueError):
            pass
        self.is_open = False

    def close(self):
        try:
            self.socket.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
        self.socket.close()


def flood(nodes, request, seconds, open_max=None, batch=100, pause=0.002, until=lambda: False):
    """One connection to each node. With `open_max` it keeps that many requests open on each. Without, it
    cancels each batch as it sends the next. `request(connection)` gives the frames of one. Returns (sent, answers)."""
    links, end, counts = [Http2(node) for node in nodes], time.time() + seconds, []

    def work(link):
        sent, last = 0, []
        while time.time() < end and link.is_open and not until():
            if open_max is None or sent - sum(link.answers.values()) + batch <= open_max:
                requests = [(request(link), link.stream) for _ in range(batch)]
                link.write(b"".join(map(reset, last)) + b"".join(frames for frames, _ in requests))
                sent, last = sent + batch, [] if open_max else [stream for _, stream in requests]
            time.sleep(pause)
        counts.append(sent)

    workers = [threading.Thread(target=work, args=(link,), daemon=True) for link in links]
    [worker.start() for worker in workers]
    [worker.join(max(0, end + 1 - time.time())) for worker in workers]
    [link.close() for link in links]
    [worker.join() for worker in workers]
    return sum(counts), dict(sum((link.answers for link in links), collections.Counter()))
