package io.chainfs.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.chainfs.metadata.message.Command;
import io.chainfs.metadata.state.store.Table;
import io.chainfs.protocol.message.AccessKey;
import io.chainfs.protocol.message.ChangeObjectRequest;
import io.chainfs.protocol.message.ObjectName;
import org.junit.jupiter.api.Test;

/** What a restore does with the state of the S3 endpoint. */
class RestoredObjectStateTest {
  private static final long FLOOR = 1_000_000;

  private final StateFixture fixture = new StateFixture();

  @Test
  void restoreDeletesEveryAccessKey() {
    for (int index = 0; index < 150; index++) {
      fixture.applyCommand(
          Command.newBuilder()
              .setCreateAccessKey(
                  AccessKey.newBuilder()
                      .setAccessKeyId("KEY" + index)
                      .setUser("user" + index % 2)
                      .setSecret(ByteString.copyFrom(new byte[16]))));
    }
    assertThat(RestorePreparation.listAccessKeyUsers(fixture.store))
        .containsExactly("user0", "user1");

    fixture.restoreState(FLOOR);

    assertThat(fixture.loadTable(Table.ACCESS_KEYS)).isEmpty();
  }

  @Test
  void restoreAbortsEveryUpload() {
    fixture.applyCommand(Commands.createDirectories("/bucket"));
    for (int index = 0; index < 150; index++) {
      fixture.applyCommand(
          Command.newBuilder()
              .setChangeObject(
                  ChangeObjectRequest.newBuilder()
                      .setChange(ChangeObjectRequest.Change.START_UPLOAD)
                      .setName(
                          ObjectName.newBuilder().setBucket("/bucket").setKey("key" + index))));
    }
    assertThat(fixture.loadTable(Table.UPLOADS)).hasSize(150);

    fixture.restoreState(FLOOR);
    fixture.finishReclaim();

    assertThat(fixture.loadTable(Table.UPLOADS)).isEmpty();
    assertThat(fixture.loadTable(Table.UPLOAD_INDEX)).isEmpty();
    assertThat(fixture.state.getSummary().getDirectoryCount()).isOne();
  }
}
