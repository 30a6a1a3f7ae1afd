"""Uses a gateway through the package hdfs. Usage: check_hdfs.py PORT"""

import pathlib
import sys
import tempfile

from hdfs import InsecureClient


def check_client(client: InsecureClient, directory: pathlib.Path) -> None:
    (directory / "source").write_bytes(b"first,")
    client.upload("/hdfs-package/file", str(directory / "source"))
    client.write("/hdfs-package/file", b"second", append=True)
    client.download("/hdfs-package/file", str(directory / "copy"))
    assert (directory / "copy").read_bytes() == b"first,second"
    assert [names for _, _, names in client.walk("/hdfs-package")] == [["file"]]
    assert client.acl_status("/hdfs-package/file")["entries"] == []
    assert client.delete("/hdfs-package/file", skip_trash=False)
    assert client.status("/hdfs-package/file", strict=False) is None


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        check_client(InsecureClient(f"http://127.0.0.1:{sys.argv[1]}"), pathlib.Path(name))
