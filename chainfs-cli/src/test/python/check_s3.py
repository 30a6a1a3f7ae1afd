"""Usage: check_s3.py CHECK BUCKET. The environment has the endpoint and the credentials."""

import concurrent.futures
import filecmp
import io
import os
import pathlib
import random
import subprocess
import sys
import tempfile

ENDPOINT = os.environ["AWS_ENDPOINT_URL"]
STORAGE_OPTIONS = {
    "aws_endpoint_url": ENDPOINT,
    "aws_access_key_id": os.environ["AWS_ACCESS_KEY_ID"],
    "aws_secret_access_key": os.environ["AWS_SECRET_ACCESS_KEY"],
    "aws_region": "us-east-1",
    "aws_allow_http": "true",
}


def run_program(name, *arguments):
    program = pathlib.Path(sys.executable).with_name(name)
    return subprocess.run([program, *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout


def create_tree(directory):
    """Returns the relative paths, whose order as names differs from their order as keys."""
    lengths = {"a.b": 0, "a/x y+z": 100, "a-1/\u00e9%41": 70_000, "large": 20 << 20}
    for name, length in lengths.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(random.Random(length).randbytes(length))
    return list(lengths)


def check_aws(bucket, directory):
    def run_aws(*arguments):
        return run_program("aws", "--endpoint-url", ENDPOINT, "s3", *arguments)

    names = create_tree(directory / "source")
    run_aws("sync", directory / "source", f"s3://{bucket}/first")
    run_aws("mv", "--recursive", f"s3://{bucket}/first", f"s3://{bucket}/second")
    run_aws("sync", f"s3://{bucket}/second", directory / "copy")
    assert filecmp.cmpfiles(directory / "source", directory / "copy", names, False)[0] == names
    assert run_aws("sync", "--size-only", directory / "source", f"s3://{bucket}/second") == ""
    run_aws("rm", "--recursive", f"s3://{bucket}")
    assert run_aws("ls", f"s3://{bucket}") == ""


def check_rclone(bucket, directory):
    def run_rclone(*arguments):
        options = ["--config=/dev/null", "--s3-provider=Other", f"--s3-endpoint={ENDPOINT}"]
        options += ["--s3-env-auth", "--s3-upload-cutoff=8M", "--low-level-retries=30"]
        return run_program("rclone", *options, *arguments)

    create_tree(directory)
    run_rclone("sync", directory, f":s3:{bucket}/first")
    os.utime(directory / "large", (1e9, 1e9))
    run_rclone("sync", directory, f":s3:{bucket}/first")
    run_rclone("move", f":s3:{bucket}/first", f":s3:{bucket}/second")
    run_rclone("check", "--download", directory, f":s3:{bucket}/second")
    run_rclone("delete", f":s3:{bucket}")
    assert run_rclone("lsf", f":s3:{bucket}") == ""


def check_boto3(bucket, directory):
    import boto3
    import botocore.config

    configuration = botocore.config.Config(signature_version="s3v4")
    client = boto3.client("s3", endpoint_url=ENDPOINT, config=configuration)
    content = random.Random(1).randbytes(20 << 20)
    client.upload_fileobj(io.BytesIO(content), bucket, "large", {"Metadata": {"name": "value"}})
    client.copy({"Bucket": bucket, "Key": "large"}, bucket, "copy")
    client.download_file(bucket, "copy", str(directory / "copy"))
    assert (directory / "copy").read_bytes() == content
    assert client.head_object(Bucket=bucket, Key="large")["Metadata"] == {"name": "value"}
    client.put_object(Bucket=bucket, Key="empty", Body=b"")
    keys = [{"Key": entry["Key"]} for entry in client.list_objects_v2(Bucket=bucket)["Contents"]]
    assert len(client.delete_objects(Bucket=bucket, Delete={"Objects": keys})["Deleted"]) == 3


def check_polars(bucket, _directory):
    import polars

    frame = polars.DataFrame({"id": range(2_000_000)}).with_columns(hash=polars.col("id").hash())
    for day in range(2):
        path = f"s3://{bucket}/table/day={day}/0.parquet"
        frame.write_parquet(path, storage_options=STORAGE_OPTIONS)
    table = polars.scan_parquet(f"s3://{bucket}/table/", storage_options=STORAGE_OPTIONS)
    assert table.filter(day=1).drop("day").collect().equals(frame)


def check_pyarrow(bucket, _directory):
    import pyarrow.fs
    import pyarrow.parquet

    files = pyarrow.fs.S3FileSystem(
        endpoint_override=ENDPOINT,
        access_key=STORAGE_OPTIONS["aws_access_key_id"],
        secret_key=STORAGE_OPTIONS["aws_secret_access_key"],
        region="us-east-1",
        retry_strategy=pyarrow.fs.AwsDefaultS3RetryStrategy(max_attempts=20),
    )
    table = pyarrow.table({"id": range(3_000_000), "day": ["a", "b", "c"] * 1_000_000})
    pyarrow.parquet.write_to_dataset(table, f"{bucket}/table", ["day"], filesystem=files)
    copy = pyarrow.parquet.read_table(f"{bucket}/table", filesystem=files)
    assert copy.sort_by("id")["id"].equals(table["id"])
    files.delete_dir(f"{bucket}/table")
    assert files.get_file_info(pyarrow.fs.FileSelector(bucket, recursive=True)) == []


def check_deltalake(bucket, _directory):
    """A commit whose response is lost looks like a conflict, and the client commits its file again."""
    import deltalake
    import pyarrow

    uri = f"s3://{bucket}/table"
    options = {**STORAGE_OPTIONS, "max_retries": "30"}

    def append_row(row_id):
        deltalake.write_deltalake(
            uri,
            pyarrow.table({"id": [row_id]}),
            mode="append",
            storage_options=options,
            commit_properties=deltalake.CommitProperties(max_commit_retries=200),
        )

    append_row(0)
    with concurrent.futures.ThreadPoolExecutor(6) as executor:
        list(executor.map(append_row, range(1, 31)))
    table = deltalake.DeltaTable(uri, storage_options=options)
    rows = deltalake.QueryBuilder().register("events", table).execute("select id from events")
    assert sorted(pyarrow.table(rows.read_all())["id"].to_pylist()) == list(range(31))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        globals()["check_" + sys.argv[1]](sys.argv[2], pathlib.Path(temporary_directory))
