package io.chainfs.metadata.status;

import io.chainfs.protocol.message.FlushSummary;
import io.chainfs.protocol.message.MemberStatus;
import io.chainfs.protocol.message.StatusReport;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What one member knows about the cluster.
 *
 * @param members by address; empty for a member that did not answer the last poll
 * @param report the last one from any leader
 * @param current whether {@code report} is recent
 * @param flushHistory by Unix time in milliseconds
 */
record ClusterView(
    long timeMillis,
    Map<String, Optional<MemberStatus>> members,
    @Nullable StatusReport report,
    Duration reportAge,
    boolean current,
    NavigableMap<Long, FlushSummary> flushHistory) {}
