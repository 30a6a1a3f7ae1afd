"""Writes and reads Parquet through fsspec's WebHDFS file system. The argument is the port."""

import sys

import fsspec
import pyarrow
import pyarrow.parquet

sys.dont_write_bytecode = True
sys.path.append("../chainfs-examples/src/main/python")
from consistent_webhdfs import ConsistentWebHDFS  # noqa: E402

file_system = fsspec.filesystem("webhdfs", host="127.0.0.1", port=int(sys.argv[1]), user="analyst")
row_count = 1_500_000
table = pyarrow.table({"id": range(row_count), "sensor": [index % 3 for index in range(row_count)]})

file_system.mkdir("/python")
pyarrow.parquet.write_table(table, "/python/all rows.parquet", filesystem=file_system, row_group_size=200_000)
assert pyarrow.parquet.read_table("/python/all rows.parquet", filesystem=file_system).equals(table)
assert file_system.info("/python/all rows.parquet")["owner"] == "analyst"

pyarrow.parquet.write_to_dataset(table, "/python/dataset", partition_cols=["sensor"], filesystem=file_system)
selected = pyarrow.parquet.read_table("/python/dataset", filesystem=file_system, filters=[("sensor", "=", 1)])
assert sorted(selected["id"].to_pylist()) == list(range(1, row_count, 3))
assert len(file_system.glob("/python/dataset/*/*.parquet")) == 3
assert file_system.content_summary("/python")["fileCount"] == 4

consistent = ConsistentWebHDFS(host="127.0.0.1", port=int(sys.argv[1]), user="analyst")
assert pyarrow.parquet.read_table("/python/all rows.parquet", filesystem=consistent).equals(table)
consistent.pipe_file("/replaced", b"a" * (12 << 20))
with consistent.open("/replaced") as reader:
    assert reader.read(1 << 20) == b"a" * (1 << 20)
    consistent.pipe_file("/replaced", b"b" * (12 << 20))
    try:
        reader.read()
        sys.exit("a read of a replaced file succeeded")
    except OSError as error:
        assert "412" in str(error), error
assert consistent.cat_file("/replaced") == b"b" * (12 << 20)

file_system.mv("/python/dataset", "/python/moved")
assert file_system.ls("/python", detail=False) == ["/python/all rows.parquet", "/python/moved"]
file_system.rm("/python", recursive=True)
assert not file_system.exists("/python")
