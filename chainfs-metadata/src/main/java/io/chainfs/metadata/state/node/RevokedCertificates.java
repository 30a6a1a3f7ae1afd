package io.chainfs.metadata.state.node;

import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.Empty;
import io.chainfs.transport.Revocations;
import java.util.List;

/** The IDs of the certificates that any leader's {@code crl.pem} has revoked. */
public record RevokedCertificates(RecordStore records) {
  private static final Table<Empty> TABLE = Table.REVOKED_CERTIFICATES;

  public void addIds(List<String> certificateIds) throws ChainFsException {
    List<Key> keys =
        certificateIds.stream()
            .distinct()
            .map(TABLE.prefix()::append)
            .filter(key -> records.get(TABLE, key) == null)
            .toList();
    Arguments.checkLimit(
        "the count of revoked certificates",
        records.getRowCount(TABLE, 0) + keys.size(),
        Revocations.MAX_SHARED_COUNT);
    keys.forEach(key -> records.put(TABLE, key, Empty.getDefaultInstance()));
    records.addRowCount(TABLE, 0, keys.size());
  }

  public List<String> listIds() {
    return records
        .scan(TABLE, TABLE.prefix(), TABLE.prefix().getPrefixEnd(), Integer.MAX_VALUE)
        .stream()
        .map(row -> row.key().getTextAfter(TABLE.prefix()))
        .toList();
  }
}
