"""The four ways in which a call can fail. A send that raises none of them is saved."""


class HopwireError(Exception):
    """`code` is stable, for programs; `message` is for people."""

    #: The idempotency key, if the call had one.
    key: str | None = None
    #: The HTTP status, if a node answered.
    status: int | None = None
    #: The object at fault, where one is known.
    object: str | None = None
    #: The controller at fault, where one is known.
    controller: int | None = None
    #: With `overloaded`: `disk_space`, `split`, or a quota such as `fuel_quota`.
    limit: str | None = None

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.message} ({self.code})" if self.message else self.code


class Refused(HopwireError):
    """The program said no, or trapped. It changed nothing, and a resend gets this answer."""

    #: The place in the serial order at which the refusal is right.
    history_id: str


class Rejected(HopwireError):
    """Bad input. Nothing was applied, and sending it again will not help."""


class Aborted(HopwireError):
    """Patience ran out, and none of this call's sends applied anything."""


class Unknown(HopwireError):
    """It may or may not be applied. Send it again with the same `key` to find out."""
