class Error(Exception):
    """The base of Tamp's errors. An append that raises one added nothing, unless it is a NoVerdictError."""


class NoVerdictError(Error):
    """The cluster's answer did not arrive. The call may have taken effect, or may yet."""


class BadDataError(Error):
    """The rows or their schema do not fit the table."""


class ConflictError(Error):
    """A cell was written to after it was read, so it was not replaced. Read it again, and start over."""


class SequenceUsedError(Error):
    """The producer has committed this sequence before, and Tamp cannot tell whether it did so with these rows.

    A writer that knows that it is replaying goes on to its next sequence. With offsets, it means that earlier commits
    have covered all of them.
    """


class WrongOffsetError(Error):
    """The offsets do not begin at the one that the table has stored for the producer, so nothing was added.

    Client.sequence gives that offset. Append the log's records from there on.
    read_again means that they do begin there, but the table may lack records from before read_from, after a recovery
    or a restore. Read the log again from the stored offset.
    """

    def __init__(self, message: str, read_again: bool = False) -> None:
        super().__init__(message)
        self.read_again = read_again


class RefusedError(Error):
    """The cluster did not carry out the call. code is the API's, such as NOT_FOUND, EXISTS or DENIED."""

    def __init__(self, code: str, reason: str, dropped_id: int = 0) -> None:
        super().__init__(code, reason)
        self._dropped_id = dropped_id
        self.code = code
        self.reason = reason

    def __str__(self) -> str:
        return self.reason


class LateRowsError(RefusedError):
    """Some rows' windows have expired, or have been downsampled in a newest-wins table, so nothing was added.

    cutoff is the first window that the table still takes. Leave out the rows of earlier ones, and append the rest.
    """

    def __init__(self, code: str, reason: str, cutoff: int = 0) -> None:
        super().__init__(code, reason)
        self.cutoff = cutoff
