"""An fsspec file system whose readers never mix two versions of a file.

fsspec's own class reads each range in a request without a condition. With this one, a read of a file that
has changed since it was opened raises OSError. Requires the packages fsspec and requests.

    files = ConsistentWebHDFS(host="127.0.0.1", port=9870)
"""

from typing import Any

from fsspec.implementations.webhdfs import WebHDFS
from fsspec.spec import AbstractBufferedFile


class ConsistentFile(AbstractBufferedFile):
    def __init__(self, file_system: WebHDFS, path: str, **options: Any) -> None:
        file_system.info(path)  # Raises fsspec's usual errors; a response to HEAD has no body to name them.
        self.version = file_system._call("OPEN", "HEAD", path)
        super().__init__(file_system, path, size=int(self.version.headers["Content-Length"]), **options)

    def _fetch_range(self, start: int, end: int) -> bytes:
        response = self.fs.session.get(
            self.version.url,
            params={"offset": start, "length": end - start},
            headers={"If-Match": self.version.headers["ETag"]},
        )
        response.raise_for_status()
        return response.content


class ConsistentWebHDFS(WebHDFS):
    def _open(self, path: str, mode: str = "rb", **options: Any) -> AbstractBufferedFile:
        return ConsistentFile(self, path, **options) if mode == "rb" else super()._open(path, mode, **options)
