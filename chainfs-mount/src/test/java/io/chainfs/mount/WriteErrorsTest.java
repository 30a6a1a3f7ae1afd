package io.chainfs.mount;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class WriteErrorsTest {
  @Test
  void errorReachesEachDescriptorFromBeforeItsFirstReportOnce() {
    WriteErrors errors = new WriteErrors();
    IOException error = new IOException("quota");
    WriteErrors.Cursor openedBeforeError = errors.createCursor();
    errors.recordError(error, /* reported= */ false);
    WriteErrors.Cursor openedBeforeReport = errors.createCursor();

    assertThat(errors.hasUnreportedError()).isTrue();
    assertThat(openedBeforeReport.takeError()).isSameAs(error);
    assertThat(errors.hasUnreportedError()).isFalse();
    assertThat(errors.createCursor().takeError()).isNull();
    assertThat(openedBeforeError.takeError()).isSameAs(error);
    assertThat(openedBeforeError.takeError()).isNull();
  }

  @Test
  void failedWriteReachesOnlyOpenDescriptorsAndHidesNoEarlierError() {
    WriteErrors errors = new WriteErrors();
    IOException error = new IOException("quota");
    WriteErrors.Cursor openedBeforeError = errors.createCursor();

    errors.recordError(error, /* reported= */ true);
    assertThat(errors.createCursor().takeError()).isNull();
    assertThat(openedBeforeError.takeError()).isSameAs(error);

    errors.recordError(error, /* reported= */ false);
    errors.recordError(error, /* reported= */ true);
    assertThat(errors.createCursor().takeError()).isSameAs(error);
  }
}
