package io.chainfs.metadata.state.object;

import io.chainfs.metadata.state.store.Arguments;
import io.chainfs.metadata.state.store.Key;
import io.chainfs.metadata.state.store.RecordStore;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.AccessKey;
import io.chainfs.protocol.message.ErrorCode;
import io.chainfs.protocol.message.ListAccessKeysResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The S3 access keys, with their secrets. */
public record AccessKeyTable(RecordStore records) {
  private static final int MAX_GROUP_COUNT = 64;
  private static final int PAGE_SIZE = 100;

  public void addKey(AccessKey key, long timeMillis) throws ChainFsException {
    Arguments.checkLabel("accessKeyId", key.getAccessKeyId());
    Arguments.checkLabel("user", key.getUser());
    Arguments.checkRange("secretBytes", key.getSecret().size(), 16, Arguments.MAX_LABEL_BYTES);
    Arguments.checkLimit("group count", key.getGroupsCount(), MAX_GROUP_COUNT);
    for (String group : key.getGroupsList()) {
      Arguments.checkLabel("group", group);
    }
    if (findKey(key.getAccessKeyId()) != null) {
      throw new ChainFsException(
          ErrorCode.FILE_ALREADY_EXISTS, "accessKeyId=" + key.getAccessKeyId() + " already exists");
    }
    records.put(
        Table.ACCESS_KEYS,
        createKey(key.getAccessKeyId()),
        key.toBuilder().setCreationTimeMillis(timeMillis).build());
  }

  public void removeKey(String accessKeyId) throws ChainFsException {
    // The message omits the argument, which may be the secret by mistake.
    if (findKey(accessKeyId) == null) {
      throw new ChainFsException(ErrorCode.FILE_NOT_FOUND, "no access key has this ID");
    }
    records.delete(createKey(accessKeyId));
  }

  public void removeAllKeys() {
    listAllKeys().forEach(key -> records.delete(createKey(key.getAccessKeyId())));
  }

  /** Includes the secrets. */
  public List<AccessKey> listAllKeys() {
    Key prefix = Table.ACCESS_KEYS.prefix();
    return records
        .scan(Table.ACCESS_KEYS, prefix, prefix.getPrefixEnd(), Integer.MAX_VALUE)
        .stream()
        .map(RecordStore.Row::value)
        .toList();
  }

  public @Nullable AccessKey findKey(String accessKeyId) {
    return records.get(Table.ACCESS_KEYS, createKey(accessKeyId));
  }

  /** Omits the secrets. */
  public ListAccessKeysResponse listKeys(String startAfter) {
    List<RecordStore.Row<AccessKey>> rows =
        records.scan(
            Table.ACCESS_KEYS,
            createKey(startAfter).getSuccessor(),
            Table.ACCESS_KEYS.prefix().getPrefixEnd(),
            PAGE_SIZE + 1);
    ListAccessKeysResponse.Builder page =
        ListAccessKeysResponse.newBuilder().setHasMore(rows.size() > PAGE_SIZE);
    rows.stream()
        .limit(PAGE_SIZE)
        .forEach(row -> page.addKeys(row.value().toBuilder().clearSecret()));
    return page.build();
  }

  private static Key createKey(String accessKeyId) {
    return Table.ACCESS_KEYS.prefix().append(accessKeyId);
  }
}
