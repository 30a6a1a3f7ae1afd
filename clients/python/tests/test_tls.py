import shutil
import ssl
from contextlib import closing
from http.client import HTTPSConnection

import pytest
from conftest import TIMEOUT, run_command, start_cluster, wait_until

import chainfs


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(tls=True) as secure_cluster:
        secure_cluster.start_gateways()
        yield secure_cluster


def test_acts_as_the_user_of_its_certificate(cluster, path):
    administrator = cluster.issue_certificate("admin", "operator")
    with (
        chainfs.LogWriter(cluster.urls, path, tls_directory=administrator) as writer,
        chainfs.follow(cluster.urls, path, tls_directory=administrator) as stream,
    ):
        for gateway in cluster.gateways:
            gateway.kill()
            writer.write(b"x")
            assert stream.poll(TIMEOUT) == b"x"
            gateway.start()
    with pytest.raises(PermissionError, match="user=guest"):
        chainfs.LogWriter(
            cluster.urls, path, tls_directory=cluster.issue_certificate("user", "guest")
        )


def test_gateway_exports_the_expiry_of_its_certificate(cluster):
    directory = cluster.issue_certificate("user", "monitoring")
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
    with closing(HTTPSConnection("127.0.0.1", cluster.gateways[0].port, context=context)) as http:
        http.request("GET", "/metrics")
        assert b"\nchainfs_certificate_expiry_seconds " in http.getresponse().read()


def test_refuses_a_gateway_of_another_authority(cluster, path, tmp_path):
    run_command("certs", "ca", "-d", tmp_path)
    run_command("certs", "user", "guest", "-d", tmp_path)
    with pytest.raises(chainfs.UnavailableError, match="certificate verify failed"):
        chainfs.LogWriter(cluster.urls, path, tls_directory=tmp_path / "user" / "guest")


def test_leaves_and_refuses_a_revoked_gateway(cluster, path, tmp_path):
    # Only the client learns of the revocations, which a copy of the CA issues.
    client = shutil.copytree(cluster.issue_certificate("admin", "revoker"), tmp_path / "client")
    authority = shutil.copytree(cluster.directory / "tls", tmp_path / "ca")

    def revoke_certificate(holder):
        run_command("certs", "revoke", authority / holder / "certificate.pem", "-d", authority)
        return (authority / "crl.pem").read_bytes()

    older_list = revoke_certificate("admin/revoker")
    newer_list = revoke_certificate("node/127.0.0.1")
    (client / "crl.pem").write_bytes(older_list)
    writer = chainfs.LogWriter(cluster.urls, path, tls_directory=client, retry_timeout=0)
    writer.write(b"accepted")
    writer.flush()

    (client / "crl.pem").write_bytes(newer_list)
    wait_until(lambda: writer._get_file()._error)
    with pytest.raises(chainfs.UnavailableError, match="revoked"):
        writer.close()
    for content in (newer_list, older_list, newer_list[:100]):
        (client / "crl.pem").write_bytes(content)
        with pytest.raises(chainfs.UnavailableError, match="revoked"):
            chainfs.follow(cluster.urls, path, tls_directory=client)

    unused_client = shutil.copytree(client, tmp_path / "unused")
    with pytest.raises(chainfs.ChainFsError, match=r"cannot load .*crl\.pem"):
        chainfs.follow(cluster.urls, path, tls_directory=unused_client)


def test_keeps_its_certificate_during_a_renewal(cluster, path, tmp_path):
    client = shutil.copytree(cluster.issue_certificate("admin", "renewer"), tmp_path / "client")
    with chainfs.LogWriter(cluster.urls, f"{path}/0", tls_directory=client) as writer:
        shutil.copy(cluster.issue_certificate("admin", "successor") / "certificate.pem", client)
        writer.roll(f"{path}/1")


def test_names_a_directory_without_certificates(cluster, path, tmp_path):
    with pytest.raises(chainfs.ChainFsError, match=f"tls_directory={tmp_path}"):
        chainfs.LogWriter(cluster.urls, path, tls_directory=tmp_path)


def test_watch_refuses_the_cursor_of_another_cluster(cluster, shared_cluster):
    shared_cluster.start_gateways()
    with chainfs.watch(shared_cluster.urls, "/") as stream:
        cursor = stream.position
    tls_directory = cluster.issue_certificate("admin", "watcher")
    with pytest.raises(chainfs.CursorExpiredError):
        chainfs.watch(cluster.urls, "/", cursor=cursor, tls_directory=tls_directory)
