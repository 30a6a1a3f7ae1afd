"""Real clusters and gateways. CHAINFS overrides the command, and BASE_PORT the first port."""

import itertools
import json
import os
import socket
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

COMMAND = os.environ.get("CHAINFS", str(Path(__file__).parents[3] / "bin" / "chainfs"))
TIMEOUT = 60
# Below the ephemeral range, so that no connection takes the port of a killed gateway.
_port_ranges = itertools.count(int(os.environ.get("BASE_PORT", "19000")), 20)


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT
    while not condition():
        assert time.monotonic() < deadline, f"the condition is still false after {TIMEOUT} s"
        time.sleep(0.02)


def run_command(*arguments: object, input_bytes: bytes = b"") -> bytes:
    command = [COMMAND, *map(str, arguments)]
    return subprocess.run(command, input=input_bytes, stdout=subprocess.PIPE, check=True).stdout


class Gateway:
    def __init__(self, port: int, scheme: str, arguments: list[str]) -> None:
        self.port = port
        self.url = f"{scheme}://127.0.0.1:{port}"
        self._arguments = [COMMAND, "gateway", "--listen", f"127.0.0.1:{port}", *arguments]
        self.process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        if self.process is None:
            environment = os.environ | {"CHAINFS_OPTS": "-Xmx256m -XX:TieredStopAtLevel=1"}
            self.process = subprocess.Popen(self._arguments, env=environment)
            wait_until(self._is_listening)

    def kill(self) -> None:
        if self.process is not None:
            self.process.kill()
            self.process.wait()
            self.process = None

    def _is_listening(self) -> bool:
        assert self.process.poll() is None, "the gateway has exited"
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0


class Cluster:
    def __init__(self, directory: Path, base_port: int, tls: bool) -> None:
        self.directory = directory
        self.uri = f"chainfs://127.0.0.1:{base_port}"
        arguments = ["--uri", self.uri]
        if tls:
            arguments += ["--set", f"tls.directory={self.issue_certificate('node', '127.0.0.1')}"]
        scheme = "https" if tls else "http"
        self.gateways = [Gateway(base_port + offset, scheme, arguments) for offset in (18, 19)]
        self.urls = [gateway.url for gateway in self.gateways]

    def run(self, *arguments: object, input_bytes: bytes = b"") -> bytes:
        return run_command(*arguments, "--uri", self.uri, input_bytes=input_bytes)

    def read_file(self, path: str) -> bytes:
        return self.run("cat", path)

    def is_open(self, path: str) -> bool:
        return json.loads(self.run("stat", "--json", path))["open"]

    def issue_certificate(self, role: str, name: str) -> Path:
        run_command("certs", role, name, "-d", self.directory / "tls")
        return self.directory / "tls" / role / name

    def start_gateways(self) -> None:
        for gateway in self.gateways:
            gateway.start()

    def kill_gateways(self) -> None:
        for gateway in self.gateways:
            gateway.kill()


@contextmanager
def start_cluster(tls: bool) -> Iterator[Cluster]:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="chainfs-")))
        base_port = next(_port_ranges)
        stack.callback(run_command, "cluster", "stop", "-d", directory)
        options = f"--metadata-nodes 1 --storage-nodes 3 --base-port {base_port}".split()
        run_command("cluster", "start", "-d", directory, *options, *(["--tls"] if tls else []))
        cluster = Cluster(directory, base_port, tls)
        stack.callback(cluster.kill_gateways)
        yield cluster


@pytest.fixture(scope="session")
def shared_cluster() -> Iterator[Cluster]:
    with start_cluster(tls=False) as cluster:
        yield cluster


@pytest.fixture
def cluster(shared_cluster: Cluster) -> Cluster:
    shared_cluster.start_gateways()
    return shared_cluster


@pytest.fixture
def path() -> str:
    return f"/{uuid.uuid4()}"
