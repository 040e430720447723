"""What the cases of S3's errors share: a bucket whose answers a case can choose."""

from collections.abc import Callable

from bucket import Bucket, Handler

Answer = tuple[int, bytes]


def refusal(status: int, code: str, more: str = "") -> Answer:
    return status, f"<Error><Code>{code}</Code>{more}</Error>".encode()


class FaultyBucket(Bucket):
    def __init__(self) -> None:
        super().__init__()
        # An answer from `refuse` is given in place of the work, and one from `spoil` after the work is done.
        self.refuse: Callable[[Handler], Answer | None] = lambda _: None
        self.spoil: Callable[[Handler], Answer | None] = lambda _: None
        self.RequestHandlerClass = FaultyHandler


class FaultyHandler(Handler):
    server: FaultyBucket

    def serve(self) -> None:
        if answer := self.server.refuse(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            super().reply(*answer)
        else:
            super().serve()

    def reply(self, status: int, body: bytes = b"", **headers: str) -> None:
        if status == 200 and (answer := self.server.spoil(self)):
            super().reply(*answer)
        else:
            super().reply(status, body, **headers)

    do_GET = do_PUT = do_POST = do_DELETE = serve
