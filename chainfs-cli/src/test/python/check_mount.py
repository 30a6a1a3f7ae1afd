"""System calls on three mounts of one directory. MountProgramsIT runs this.

$FIRST and $SECOND have the default options, and $CACHED has --allow-page-cache.
"""

# These tests need only the standard library.
# ruff: noqa: PT009, PT027

import contextlib
import errno
import fcntl
import functools
import mmap
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

APPEND = os.O_WRONLY | os.O_CREAT | os.O_APPEND


class MountTest(unittest.TestCase):
    def setUp(self) -> None:
        self.first = Path(os.environ["FIRST"], self.id())
        self.second = Path(os.environ["SECOND"], self.id())
        self.cached = Path(os.environ["CACHED"], self.id())
        self.first.mkdir()
        self.file = self.first / "file"
        self.remote_file = self.second / "file"

    def open_file(self, path: Path, flags: int) -> int:
        descriptor = os.open(path, flags, 0o644)
        self.addCleanup(os.close, descriptor)
        return descriptor

    @contextlib.contextmanager
    def expect_errno(self, expected: int) -> Iterator[None]:
        with self.assertRaises(OSError) as context:
            yield
        self.assertEqual(context.exception.errno, expected, context.exception)

    def test_reads_at_any_offset(self) -> None:
        generator = random.Random(1)
        content = generator.randbytes(5_000_003)
        self.file.write_bytes(content)
        descriptor = self.open_file(self.remote_file, os.O_RDONLY)

        def check_range(bounds: tuple[int, int]) -> None:
            offset, size = bounds
            self.assertTrue(os.pread(descriptor, size, offset) == content[offset : offset + size])

        ranges = [
            (generator.randrange(5_200_000), 2 ** generator.randrange(22)) for _ in range(200)
        ]
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(check_range, ranges))
        self.assertTrue(self.remote_file.read_bytes() == content)

    def test_no_cache_hides_a_flush(self) -> None:
        self.assertFalse(self.remote_file.exists())
        writer = self.open_file(self.file, APPEND)
        reader = self.open_file(self.remote_file, os.O_RDONLY)
        content = b""
        for index in range(50):
            record = b"record %d\n" % index
            self.assertEqual(os.read(reader, 100), b"")
            os.write(writer, record)
            os.fdatasync(writer)
            content += record
            self.assertEqual(os.read(reader, 100), record)
            self.assertEqual(os.fstat(reader).st_size, len(content))
            self.assertEqual(self.remote_file.stat().st_size, len(content))
            self.assertEqual(self.remote_file.read_bytes(), content)

    def read_by_sendfile(self, descriptor: int, offset: int) -> bytes:
        """Falls back to read after a refusal, like shutil and cp. O_DIRECT permits no refusal."""
        # Into a file, a direct sendfile repeats its read for as long as the source grows.
        read_end, write_end = os.pipe()
        with open(read_end, "rb") as pipe_input, open(write_end, "wb") as pipe_output:
            fcntl.fcntl(pipe_output, fcntl.F_SETPIPE_SZ, 1 << 20)
            try:
                byte_count = os.sendfile(write_end, descriptor, offset, 1 << 20)
            except OSError as error:
                self.assertFalse(fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT, error)
                # Kernels that read pages through iomap replace the error number with EIO.
                self.assertIn(error.errno, (errno.EINVAL, errno.EIO))
                return os.pread(descriptor, 1 << 20, offset)
            return pipe_input.read(byte_count)

    @contextlib.contextmanager
    def repeat_calls(self, *calls: Callable[[], object]) -> Iterator[None]:
        """Repeats each of `calls` in its own thread until the context ends."""
        stopped = threading.Event()

        def repeat_call(call: Callable[[], object]) -> None:
            while not stopped.is_set():
                call()

        with ThreadPoolExecutor(len(calls)) as pool:
            results = [pool.submit(repeat_call, call) for call in calls]
            try:
                yield
            finally:
                stopped.set()
        for result in results:
            result.result()

    def test_sendfile_sees_a_flush_after_stat(self) -> None:
        """The kernel splices only up to the length that it knows."""
        writer = self.open_file(self.file, APPEND | os.O_SYNC)
        paths = (self.file, self.remote_file, self.cached / "file")
        readers = [self.open_file(path, os.O_RDONLY) for path in paths]
        offset = 0
        for record in (b"one", b"two", b"three"):
            os.write(writer, record)
            for reader in readers:
                os.fstat(reader)
                self.assertEqual(self.read_by_sendfile(reader, offset), record)
            offset += len(record)

    def test_sendfile_sees_a_remote_rewrite_of_equal_length(self) -> None:
        self.file.write_bytes(b"00")
        reader = self.open_file(self.remote_file, os.O_RDONLY)
        for index in range(20):
            self.assertEqual(self.read_by_sendfile(reader, 0), b"%02d" % index)
            self.file.write_bytes(b"%02d" % (index + 1))
            os.fstat(reader)

    def test_sendfile_leaves_no_page_in_the_cache(self) -> None:
        self.file.write_bytes(b"old")
        reader = self.open_file(self.remote_file, os.O_RDONLY)
        self.assertEqual(self.read_by_sendfile(reader, 0), b"old")
        self.file.write_bytes(b"new")
        self.assertEqual(self.read_by_sendfile(reader, 0), b"new")

    def test_direct_sendfile_sees_every_change_without_stat(self) -> None:
        """On every kernel, O_DIRECT selects the path that a fixed kernel always takes."""
        writer = self.open_file(self.file, APPEND | os.O_SYNC)
        paths = (self.file, self.remote_file, self.cached / "file")
        readers = [self.open_file(path, os.O_RDONLY | os.O_DIRECT) for path in paths]
        offset = 0
        for record in (b"one", b"two", b"three"):
            os.write(writer, record)
            for reader in readers:
                self.assertEqual(self.read_by_sendfile(reader, offset), record)
            offset += len(record)
        for index in range(20):
            os.ftruncate(writer, 0)
            os.write(writer, b"%02d" % index)
            for reader in readers:
                self.assertEqual(self.read_by_sendfile(reader, 0), b"%02d" % index)

    def test_direct_sendfile_of_a_growing_log_has_every_flush_and_no_zeros(self) -> None:
        writer = self.open_file(self.file, APPEND | os.O_DSYNC)
        paths = (self.file, self.remote_file)
        readers = [self.open_file(path, os.O_RDONLY | os.O_DIRECT) for path in paths]
        calls = (lambda: os.write(writer, b"x" * 7), self.remote_file.stat, self.file.stat)
        with self.repeat_calls(*calls):
            for reader in readers * 50:
                flushed_length = self.remote_file.stat().st_size
                content = self.read_by_sendfile(reader, 0)
                self.assertEqual(content.strip(b"x"), b"")
                self.assertGreaterEqual(len(content), min(flushed_length, 1 << 20))

    def test_copy_of_a_growing_log_has_no_zeros(self) -> None:
        writer = self.open_file(self.file, APPEND | os.O_DSYNC)
        calls = (lambda: os.write(writer, b"x" * 7), self.remote_file.stat, self.file.stat)
        with self.repeat_calls(*calls):
            for path in (self.remote_file, self.file) * 150:
                with open(path, "rb") as reader:
                    content = self.read_by_sendfile(reader.fileno(), 0)
                self.assertEqual(content.strip(b"x"), b"")

    def test_copy_beside_a_sendfile_reader_has_every_flush(self) -> None:
        writer = self.open_file(self.file, APPEND | os.O_DSYNC)
        reader = self.open_file(self.remote_file, os.O_RDONLY)
        with (
            tempfile.NamedTemporaryFile() as copy,
            self.repeat_calls(lambda: (os.fstat(reader), self.read_by_sendfile(reader, 0))),
        ):
            for length in range(1, 101):
                os.write(writer, b"x")
                shutil.copyfile(self.remote_file, copy.name)
                self.assertEqual(Path(copy.name).read_bytes(), b"x" * length)

    def test_end_of_file_beside_stat_calls_has_every_flush(self) -> None:
        """The kernel ignores the length in a reply that another reply has overtaken."""
        writer = self.open_file(self.file, APPEND | os.O_DSYNC)
        reader = self.open_file(self.remote_file, os.O_RDONLY)
        with self.repeat_calls(self.remote_file.stat, *[lambda: os.fstat(reader)] * 3):
            for length in range(1, 501):
                os.write(writer, b"x")
                self.assertEqual(os.lseek(reader, 0, os.SEEK_END), length)

    def test_stat_calls_never_restore_the_length_from_before_a_local_truncation(self) -> None:
        writer = self.open_file(self.file, APPEND)
        with self.repeat_calls(*[self.file.stat] * 3):
            for _ in range(50):
                os.write(writer, b"abc")
                os.ftruncate(writer, 1)
                self.assertEqual(os.lseek(writer, 0, os.SEEK_END), 1)

    def test_end_of_file_beside_stat_calls_follows_truncations_and_flushes(self) -> None:
        writer = self.open_file(self.file, APPEND | os.O_DSYNC)
        for path in (self.remote_file, self.cached / "file"):
            reader = self.open_file(path, os.O_RDONLY)
            with self.repeat_calls(path.stat, *[functools.partial(os.fstat, reader)] * 3):
                for index in range(30):
                    os.write(writer, b"x" * 10)
                    os.fstat(reader)
                    os.ftruncate(writer, 1)
                    for length in range(2, 2 + index % 3):
                        os.write(writer, b"x")
                        self.assertEqual(os.lseek(reader, 0, os.SEEK_END), length)
                    self.assertEqual(os.lseek(reader, 0, os.SEEK_END), 1 + index % 3)

    def test_end_of_file_after_a_remote_truncation_needs_no_path(self) -> None:
        self.file.write_bytes(b"0123456789")
        reader = self.open_file(self.remote_file, os.O_RDONLY)
        os.truncate(self.file, 4)
        rotated = self.file.rename(self.first / "rotated")
        self.assertEqual(os.lseek(reader, 0, os.SEEK_END), 4)
        os.truncate(rotated, 2)
        self.assertEqual(os.fstat(reader).st_size, 2)
        rotated.unlink()
        self.assertEqual(os.lseek(reader, 0, os.SEEK_END), 2)

    def test_copies_fall_back_to_read(self) -> None:
        content = random.Random(1).randbytes(5_000_003)
        self.file.write_bytes(content)
        shutil.copyfile(self.remote_file, self.first / "sendfile")
        subprocess.run(["cp", self.remote_file, self.second / "copy_file_range"], check=True)
        for name in ("sendfile", "copy_file_range"):
            self.assertTrue((self.first / name).read_bytes() == content)

    def test_private_mapping_gets_no_page(self) -> None:
        self.file.write_bytes(b"abc")
        script = (
            "import mmap, resource; resource.setrlimit(resource.RLIMIT_CORE, (0, 0));"
            "mmap.mmap(0, 3, access=mmap.ACCESS_COPY)[0]"
        )
        reader = self.open_file(self.remote_file, os.O_RDONLY)
        process = subprocess.run([sys.executable, "-c", script], stdin=reader, check=False)
        self.assertEqual(process.returncode, -signal.SIGBUS)

    def test_copies_and_mappings_through_the_page_cache(self) -> None:
        content = random.Random(1).randbytes(5_000_003)
        self.file.write_bytes(content)
        shutil.copyfile(self.cached / "file", self.first / "sendfile")
        subprocess.run(["cp", self.cached / "file", self.cached / "copy_file_range"], check=True)
        for name in ("sendfile", "copy_file_range"):
            self.assertTrue((self.first / name).read_bytes() == content)
        reader = self.open_file(self.cached / "file", os.O_RDONLY)
        with mmap.mmap(reader, 0, flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ) as mapping:
            self.assertTrue(mapping[:] == content)
        shutil.copy("/bin/echo", self.first)
        self.assertEqual(subprocess.check_output([self.cached / "echo", "text"]), b"text\n")

    def test_local_reader_sees_unsynced_writes(self) -> None:
        descriptor = self.open_file(self.file, os.O_RDWR | os.O_CREAT)
        os.write(descriptor, b"abc")
        self.assertEqual(self.file.stat().st_size, 3)
        self.assertEqual(os.lseek(descriptor, 0, os.SEEK_END), 3)
        self.assertEqual(self.file.read_bytes(), b"abc")
        os.write(descriptor, b"def")
        self.assertEqual(os.pread(descriptor, 10, 1), b"bcdef")

    def test_unsynced_writes_are_written_back(self) -> None:
        os.write(self.open_file(self.file, APPEND), b"abc")
        while self.remote_file.read_bytes() != b"abc":
            time.sleep(0.05)

    def test_write_at_another_offset_changes_nothing(self) -> None:
        self.file.write_bytes(b"abcdef")
        os.utime(self.file, (1000, 2000))
        descriptor = os.open(self.file, os.O_WRONLY)
        for offset in (0, 5, 7):
            with self.expect_errno(errno.EOPNOTSUPP):
                os.pwrite(descriptor, b"x", offset)
        os.close(descriptor)
        descriptor = self.open_file(self.file, os.O_WRONLY)
        self.assertEqual(self.remote_file.stat().st_mtime, 2000)
        os.pwrite(descriptor, b"g", 6)
        os.fsync(descriptor)
        self.assertEqual(self.remote_file.read_bytes(), b"abcdefg")

    def test_unsupported_calls_change_nothing(self) -> None:
        descriptor = self.open_file(self.file, os.O_RDWR | os.O_CREAT)
        os.write(descriptor, b"abc")
        with self.expect_errno(errno.ENODEV):
            mmap.mmap(descriptor, 3)
        with self.expect_errno(errno.EPERM):
            os.link(self.file, self.first / "link")
        with self.expect_errno(errno.EPERM):
            os.symlink("file", self.first / "link")
        with self.expect_errno(errno.EPERM):
            os.mkfifo(self.first / "fifo")
        with self.expect_errno(errno.EPERM):
            os.ftruncate(descriptor, 4)
        with self.expect_errno(errno.EPERM):
            os.chown(self.file, os.getuid() + 1, -1)
        with self.expect_errno(errno.EOPNOTSUPP):
            os.setxattr(self.file, "user.key", b"value")
        os.fsync(descriptor)
        self.assertEqual(os.listdir(self.second), ["file"])
        self.assertEqual(self.remote_file.read_bytes(), b"abc")

    def test_mappings_change_nothing(self) -> None:
        with open(self.cached / "file", "w+b", buffering=0) as output:
            output.write(b"abc")
            with self.expect_errno(errno.ENODEV):
                mmap.mmap(output.fileno(), 3)
        descriptor = self.open_file(self.cached / "file", os.O_RDONLY)
        with mmap.mmap(descriptor, 3, access=mmap.ACCESS_COPY) as mapping:
            self.assertEqual(mapping[:], b"abc")
            mapping[0] = 0
        os.fsync(descriptor)
        self.assertEqual(self.remote_file.read_bytes(), b"abc")

    def test_second_writer_changes_nothing(self) -> None:
        descriptor = self.open_file(self.file, APPEND)
        os.write(descriptor, b"abc")
        (self.first / "other").write_bytes(b"other")
        for path in (self.file, self.remote_file):
            with self.expect_errno(errno.EBUSY):
                os.open(path, os.O_WRONLY | os.O_TRUNC)
            with self.expect_errno(errno.EBUSY):
                os.truncate(path, 0)
            with self.expect_errno(errno.EBUSY):
                os.rename(path.with_name("other"), path)
        os.write(descriptor, b"def")
        os.fsync(descriptor)
        self.assertEqual(self.remote_file.read_bytes(), b"abcdef")

    def test_lease_ends_with_the_last_descriptor(self) -> None:
        descriptor = os.open(self.file, APPEND)
        duplicate = os.dup(descriptor)
        os.close(descriptor)
        with subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=duplicate) as child:
            os.write(duplicate, b"a")
            os.close(duplicate)
            self.assertEqual(self.remote_file.read_bytes(), b"a")
            with self.expect_errno(errno.EBUSY):
                os.open(self.remote_file, APPEND)
            child.communicate(b"b")
        for index in range(60):
            with open(self.remote_file if index % 20 == 19 else self.file, "ab") as output:
                output.write(b"c")
        self.assertEqual(self.file.read_bytes(), b"ab" + b"c" * 60)

    def test_truncation(self) -> None:
        self.file.write_bytes(b"0123456789")
        inode_number = self.file.stat().st_ino
        local_reader = self.open_file(self.file, os.O_RDONLY)
        remote_reader = self.open_file(self.remote_file, os.O_RDONLY)
        self.assertEqual(os.pread(local_reader, 2, 0), b"01")
        os.truncate(self.file, 4)
        self.assertEqual(os.pread(remote_reader, 100, 0), b"0123")
        self.file.write_bytes(b"abc")
        self.assertEqual(os.pread(local_reader, 2, 0), b"ab")
        descriptor = self.open_file(self.file, APPEND)
        os.write(descriptor, b"def")
        os.ftruncate(descriptor, 5)
        os.write(descriptor, b"!")
        os.fsync(descriptor)
        self.assertEqual(os.pread(remote_reader, 100, 0), b"abcde!")
        self.assertEqual(self.remote_file.stat().st_ino, inode_number)

    def test_descriptor_never_reads_content_from_before_a_remote_truncation(self) -> None:
        self.file.write_bytes(b"00" * 100)
        reader = self.open_file(self.file, os.O_RDONLY)
        for index in range(20):
            self.assertEqual(os.pread(reader, 2, 0), b"%02d" % index)
            self.remote_file.write_bytes(b"%02d" % (index + 1) * 100)
        self.assertEqual(os.pread(reader, 2, 0), b"20")
        os.truncate(self.remote_file, 0)
        self.assertEqual(os.pread(reader, 2, 0), b"")

    def replace_during_calls(self, name: str, call: Callable[[int], None]) -> None:
        """Repeats `call` on a descriptor of `name` while the other mount replaces that entry."""
        descriptor = self.open_file(self.first / name, os.O_RDONLY)
        started = threading.Event()

        def repeat_call() -> None:
            with self.expect_errno(errno.ESTALE):
                while True:
                    started.set()
                    call(descriptor)

        with ThreadPoolExecutor(1) as pool:
            result = pool.submit(repeat_call)
            started.wait()
            while True:
                try:
                    (self.second / "replacement").rename(self.second / name)
                    break
                except OSError as error:
                    self.assertEqual(error.errno, errno.ENOTEMPTY)
            result.result()

    def test_attribute_changes_spare_a_concurrent_replacement(self) -> None:
        calls = (lambda file: os.fchmod(file, 0o600), lambda file: os.utime(file, (1000, 2000)))
        self.file.touch()
        for call in calls * 15:
            (self.second / "replacement").touch(0o640)
            self.replace_during_calls("file", call)
            self.assertEqual(self.file.stat().st_mode, 0o100640)
            self.assertNotEqual(self.file.stat().st_mtime, 2000)

    def test_entry_changes_spare_a_concurrent_replacement(self) -> None:
        def create_and_delete(directory: int) -> None:
            os.mkdir("child", dir_fd=directory)
            os.rmdir("child", dir_fd=directory)

        def move_in_and_out(directory: int) -> None:
            os.rename(self.file, "child", dst_dir_fd=directory)
            os.rename("child", self.file, src_dir_fd=directory)

        self.file.touch()
        (self.first / "directory").mkdir()
        for call in (create_and_delete, move_in_and_out) * 15:
            (self.second / "replacement").mkdir()
            self.replace_during_calls("directory", call)
            self.assertEqual(os.listdir(self.first / "directory"), [])

    def test_end_of_file_after_truncating_open(self) -> None:
        self.file.write_bytes(b"0123456789")
        descriptor = self.open_file(self.file, os.O_WRONLY | os.O_TRUNC)
        os.write(descriptor, b"abc")
        self.assertEqual(os.lseek(descriptor, 0, os.SEEK_END), 3)

    def test_descriptors_keep_their_file_across_a_remote_rotation(self) -> None:
        writer = self.open_file(self.file, APPEND | os.O_DSYNC)
        reader = self.open_file(self.file, os.O_RDONLY)
        inode_number = os.fstat(reader).st_ino
        self.remote_file.rename(self.second / "rotated")
        self.remote_file.write_bytes(b"new")
        os.write(writer, b"old content")
        self.assertEqual((os.fstat(reader).st_ino, os.fstat(reader).st_size), (inode_number, 11))
        self.assertEqual(os.read(reader, 100), b"old content")
        os.ftruncate(writer, 3)
        self.assertEqual((self.second / "rotated").read_bytes(), b"old")
        with self.expect_errno(errno.ESTALE):
            os.fchmod(writer, 0o600)
        self.assertEqual(self.file.read_bytes(), b"new")

    def test_directory_descriptor_never_names_a_replacement(self) -> None:
        (self.first / "old").mkdir()
        directory = self.open_file(self.first / "old", os.O_RDONLY)
        (self.first / "old").rename(self.first / "directory")
        os.mkdir("child", dir_fd=directory)
        (self.second / "directory").rename(self.second / "moved")
        (self.second / "directory").mkdir()
        (self.second / "directory/file").write_bytes(b"abc")
        with self.expect_errno(errno.ESTALE):
            os.unlink("file", dir_fd=directory)
        with self.expect_errno(errno.ESTALE):
            os.listdir(directory)
        self.assertEqual(os.listdir(self.first / "directory"), ["file"])

    def test_deletion_fences_the_writer(self) -> None:
        descriptor = os.open(self.file, APPEND | os.O_SYNC)
        os.write(descriptor, b"abc")
        self.remote_file.unlink()
        self.assertEqual(os.fstat(descriptor).st_nlink, 0)
        with self.expect_errno(errno.ESTALE):
            os.write(descriptor, b"def")
        with self.expect_errno(errno.ESTALE):
            os.fsync(descriptor)
        with self.expect_errno(errno.ESTALE):
            os.close(descriptor)

    def test_remote_flush_advances_the_modification_time(self) -> None:
        self.file.write_bytes(b"abc")
        os.utime(self.file, (1000, 2000))
        writer = self.open_file(self.file, APPEND | os.O_DSYNC)
        for _ in range(3):
            time.sleep(0.01)
            start_millis = time.time_ns() // 1_000_000
            os.write(writer, b"def")
            modification_nanos = self.remote_file.stat().st_mtime_ns
            self.assertGreaterEqual(modification_nanos // 1_000_000, start_millis)
            self.assertEqual(self.remote_file.stat().st_mtime_ns, modification_nanos)

    def test_write_fails_after_a_failed_fsync(self) -> None:
        descriptor = os.open(self.file, APPEND)
        os.write(descriptor, b"abc")
        self.remote_file.unlink()
        with self.expect_errno(errno.ESTALE):
            while True:
                os.fsync(descriptor)
                os.write(descriptor, b"def")
        with self.expect_errno(errno.ESTALE):
            os.write(descriptor, b"ghi")
        with self.expect_errno(errno.ESTALE):
            os.close(descriptor)

    def test_time_set_before_or_after_close_remains(self) -> None:
        for index in range(20):
            path = self.first / str(index)
            with open(path, "wb", buffering=0) as output:
                output.write(b"abc")
                if index % 2:
                    os.utime(output.fileno(), (1000, 2000))
            if not index % 2:
                os.utime(path, (1000, 2000))
            path.rename(self.file)
            self.assertEqual(self.file.stat().st_mtime, 2000)
        os.truncate(self.file, 3)

    def test_readers_continue_after_a_deletion_or_replacement(self) -> None:
        for path in (self.file, self.remote_file):
            for remove in (path.unlink, functools.partial(path.with_name("new").rename, path)):
                self.file.write_bytes(b"old")
                (self.first / "new").write_bytes(b"new")
                reader = self.open_file(self.file, os.O_RDONLY)
                with open(self.remote_file, "ab") as output:
                    output.write(b" end")
                remove()
                status = os.fstat(reader)
                self.assertEqual((status.st_nlink, status.st_size), (0, 7))
                self.assertEqual([os.read(reader, 100) for _ in range(2)], [b"old end", b""])

    def test_ftruncate_keeps_the_lease_and_needs_no_path(self) -> None:
        directory = self.first / "directory"
        directory.mkdir()
        writer = self.open_file(self.file, APPEND)
        os.write(writer, b"x" * 100)

        def open_second_writer() -> None:
            with self.expect_errno(errno.EBUSY):
                os.open(self.remote_file, APPEND)

        with self.repeat_calls(*[open_second_writer] * 8):
            for length in range(99, 79, -1):
                os.ftruncate(writer, length)
        self.remote_file.rename(self.second / "directory/file")
        os.ftruncate(writer, 1)
        os.write(writer, b"y")
        self.assertEqual((directory / "file").read_bytes(), b"xy")

    def test_open_that_waits_for_a_writer_gets_its_length(self) -> None:
        def finish_file(descriptor: int, length: int) -> None:
            time.sleep(0.1)
            os.write(descriptor, b"x" * 10)
            os.ftruncate(descriptor, length)
            os.close(descriptor)

        for length in (10, 2):
            with ThreadPoolExecutor(1) as pool:
                pool.submit(finish_file, os.open(self.file, APPEND), length)
                descriptor = None
                while descriptor is None:
                    with contextlib.suppress(OSError):
                        descriptor = os.open(self.remote_file, APPEND)
            os.write(descriptor, b"y")
            self.assertEqual(os.lseek(descriptor, 0, os.SEEK_CUR), length + 1)
            os.close(descriptor)

    def test_kernel_copy_sees_a_flush_without_stat(self) -> None:
        self.file.touch()
        paths = (self.remote_file, self.cached / "file")
        readers = [self.open_file(path, os.O_RDONLY) for path in paths]
        self.file.write_bytes(b"abc")
        for reader in readers:
            deadline = time.monotonic() + 30
            output = self.open_file(self.second / str(reader), os.O_WRONLY | os.O_CREAT)
            # A refusal of the page is no false end of file.
            with contextlib.suppress(OSError):
                while os.copy_file_range(reader, output, 100, 0) == 0:
                    self.assertLess(time.monotonic(), deadline)
                    time.sleep(0.05)

    def test_cached_pages_end_with_their_content(self) -> None:
        self.file.write_bytes(b"old")
        reader = self.open_file(self.cached / "file", os.O_RDONLY)
        for content in (b"new", b"longer", b"x"):
            self.read_by_sendfile(reader, 0)
            self.file.write_bytes(content)
            os.fstat(reader)
            self.assertEqual(self.read_by_sendfile(reader, 0), content)

    def test_file_with_a_writer_gets_no_cached_page(self) -> None:
        writer = self.open_file(self.file, APPEND | os.O_DSYNC)
        os.write(writer, b"old")
        reader = self.open_file(self.cached / "file", os.O_RDONLY)
        self.assertEqual(self.read_by_sendfile(reader, 0), b"old")
        os.ftruncate(writer, 0)
        os.write(writer, b"new")
        self.assertEqual(self.read_by_sendfile(reader, 0), b"new")

    def test_close_keeps_the_time_of_the_last_write(self) -> None:
        with open(self.file, "wb", buffering=0) as output:
            output.write(b"abc")
            expected_nanos = os.fstat(output.fileno()).st_mtime_ns
            time.sleep(0.02)
        with open(self.remote_file, "ab"):
            pass
        for path in (self.remote_file, self.file):
            self.assertEqual(path.stat().st_mtime_ns, expected_nanos)

    def test_close_without_a_write_keeps_a_remotely_set_time(self) -> None:
        self.file.write_bytes(b"abc")
        with open(self.file, "ab"):
            os.utime(self.remote_file, (1000, 2000))
        self.open_file(self.file, APPEND)
        self.assertEqual(self.remote_file.stat().st_mtime, 2000)

    def test_changes_of_name_and_attributes_advance_the_change_time(self) -> None:
        self.file.touch()
        changes: list[Callable[[], object]] = [
            lambda: os.utime(self.file, (1000, 2000)),
            lambda: self.file.chmod(0o600),
            lambda: self.file.rename(self.first / "other").rename(self.file),
        ]
        for change in changes:
            previous_nanos = self.file.stat().st_ctime_ns
            time.sleep(0.005)
            change()
            self.assertGreater(self.remote_file.stat().st_ctime_ns, previous_nanos)
        self.assertEqual(self.remote_file.stat().st_mtime, 2000)

    def test_locked_file_can_be_replaced(self) -> None:
        self.file.write_bytes(b"old")
        fcntl.flock(self.open_file(self.file, os.O_RDWR), fcntl.LOCK_EX)
        (self.first / "new").write_bytes(b"new")
        (self.first / "new").rename(self.file)
        self.assertEqual(self.remote_file.read_bytes(), b"new")

    def test_end_of_file_beside_a_rename_in_the_root(self) -> None:
        for index in range(6):
            name = f"renamed-in-root-{index}"
            path, remote_path = (mount.parents[1] / name for mount in (self.first, self.second))
            remote_path.write_bytes(b"0123456789")
            reader = self.open_file(path, os.O_RDONLY)
            os.truncate(remote_path, 4)
            renamer = threading.Timer(0.0003 * index, path.rename, (f"{path}.old",))
            renamer.start()
            self.assertEqual(os.lseek(reader, 0, os.SEEK_END), 4)
            renamer.join()

    def test_namespace(self) -> None:
        os.close(os.open(self.file, os.O_CREAT | os.O_EXCL, 0o600))
        self.assertEqual(self.remote_file.stat().st_mode, 0o100600)
        self.assertFalse(os.access(self.file, os.X_OK))
        self.file.chmod(0o750)
        self.assertEqual(self.remote_file.stat().st_mode, 0o100750)
        with self.expect_errno(errno.EEXIST):
            os.open(self.remote_file, os.O_CREAT | os.O_EXCL)
        with self.expect_errno(errno.ENOTEMPTY):
            self.first.rmdir()
        with self.expect_errno(errno.ENOENT):
            (self.first / "absent/file").touch()
        with self.expect_errno(errno.EILSEQ):
            os.mkdir(bytes(self.first) + b"/\xff")
        with self.expect_errno(errno.ENAMETOOLONG):
            (self.first / ("x" * 1025)).mkdir()
        names = ["a b\n%s\\", "é€😀", "x" * 1023]
        for name in names:
            (self.first / name).mkdir(0o700)
        self.file.unlink()
        self.assertCountEqual(os.listdir(self.second), names)
        capacity = os.statvfs(self.first)
        self.assertTrue(0 < capacity.f_bavail <= capacity.f_blocks)


unittest.main()
