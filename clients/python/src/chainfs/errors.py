"""The exceptions of this package."""


class ChainFsError(OSError):
    """A failed operation. `code` is the name of the ChainFS error code."""

    code = "INTERNAL"


class UnavailableError(ChainFsError):
    """No gateway could serve the stream within `retry_timeout`."""

    code = "UNAVAILABLE"


class PathNotFoundError(ChainFsError, FileNotFoundError):
    code = "FILE_NOT_FOUND"


class PermissionDeniedError(ChainFsError, PermissionError):
    code = "PERMISSION_DENIED"


class LeaseHeldError(ChainFsError):
    """Another writer has the file open."""

    code = "LEASE_HELD"


class LeaseLostError(ChainFsError):
    """The writer was fenced. The file has all flushed bytes and a prefix of the others."""

    code = "LEASE_LOST"


class FileTruncatedError(ChainFsError):
    """A followed file was truncated, deleted or replaced, so bytes may be missing."""

    code = "FILE_TRUNCATED"


class CursorExpiredError(ChainFsError):
    """The events after the cursor are no longer stored, or the cluster was restored."""

    code = "CURSOR_EXPIRED"


_CLASSES_BY_CODE = {error_class.code: error_class for error_class in ChainFsError.__subclasses__()}


def create_error(code: str, message: str) -> ChainFsError:
    error = _CLASSES_BY_CODE.get(code, ChainFsError)(f"{code}: {message}")
    error.code = code
    return error
