package io.chainfs.cli.admin;

import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.support.ErrorReporter;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.cli.support.Table;
import io.chainfs.client.ChainFsAdmin;
import io.chainfs.client.error.UnavailableException;
import io.chainfs.protocol.message.MemberStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code admin members} command. */
@Command(
    name = "members",
    description = "List metadata members. Works without a quorum.",
    footer = "  chainfs admin members")
final class MembersCommand extends ClientCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final String NON_VOTER_ROLE = "non-voter";

  record Member(
      String address,
      String role,
      long term,
      long appliedLogIndex,
      String statusUrl,
      String error) {}

  @Mixin OutputOptions output;

  @Override
  protected void runCommand() throws IOException {
    ChainFsAdmin admin = getClient().getAdmin();
    Map<String, Member> members = new TreeMap<>();
    Set<String> queriedAddresses = new HashSet<>();
    Map<String, MemberStatus> statuses = new HashMap<>();
    Queue<String> addresses = new ArrayDeque<>(getMemberAddresses());
    while (!addresses.isEmpty()) {
      String address = addresses.remove();
      if (!queriedAddresses.add(address)) {
        continue;
      }
      try {
        MemberStatus status = admin.getMemberStatus(address, TIMEOUT);
        addresses.addAll(status.getMemberAddressesList());
        addresses.addAll(status.getContactAddressesList());
        statuses.put(address, status);
      } catch (UnavailableException e) {
        members.put(
            address, new Member(address, "unreachable", 0, 0, "", ErrorReporter.describeError(e)));
      }
    }
    if (statuses.isEmpty()) {
      markFailed();
    }
    Optional<MemberStatus> leader = findLeader(statuses.values());
    for (MemberStatus status : statuses.values()) {
      members.put(
          status.getAddress(),
          new Member(
              status.getAddress(),
              getRole(status, leader),
              status.getTerm(),
              status.getAppliedLogIndex(),
              status.getStatusUrl(),
              status.getRemoved() ? "stop this server, and omit it from the URI" : ""));
    }
    omitRemovedMembers(members, statuses, leader);
    Table table = new Table("ADDRESS", "ROLE", "TERM", "APPLIED_INDEX", "STATUS_PAGE", "ERROR");
    for (Member member : members.values()) {
      table.addRow(
          member.address(),
          member.role(),
          member.term(),
          member.appliedLogIndex(),
          member.statusUrl().isEmpty() ? "-" : member.statusUrl(),
          member.error());
    }
    output.printReport(Map.of("members", members.values()), table::print);
  }

  /**
   * The URI may name a removed member, which is silent, or reports its old role if it has missed
   * the change. The keys of {@code statuses} are the queried addresses.
   */
  private static void omitRemovedMembers(
      Map<String, Member> members,
      Map<String, MemberStatus> statuses,
      Optional<MemberStatus> leader) {
    Set<String> listedAddresses = new HashSet<>();
    for (MemberStatus status : leader.isPresent() ? Set.of(leader.get()) : statuses.values()) {
      listedAddresses.addAll(status.getMemberAddressesList());
    }
    if (listedAddresses.isEmpty()) {
      return;
    }
    statuses.forEach(
        (address, status) -> {
          if (leader.isEmpty()
              || listedAddresses.contains(address)
              || status.getRemoved()
              || getRole(status, leader).equals(NON_VOTER_ROLE)) {
            listedAddresses.add(status.getAddress());
          }
        });
    members.keySet().retainAll(listedAddresses);
  }

  /** Returns the answer of the leader, unless another answer has a higher term. */
  private static Optional<MemberStatus> findLeader(Collection<MemberStatus> statuses) {
    long maxTerm = statuses.stream().mapToLong(MemberStatus::getTerm).max().orElse(0);
    return statuses.stream()
        .filter(status -> status.getLeader() && status.getTerm() == maxTerm)
        .findFirst();
  }

  /** A voter cannot know that it was removed or deposed, so only a leader confirms its role. */
  private static String getRole(MemberStatus status, Optional<MemberStatus> leader) {
    if (status.getRemoved()) {
      return "removed";
    }
    if (!status.getVoting() && !status.getLeader()) {
      return NON_VOTER_ROLE;
    }
    if (leader.isEmpty()) {
      return "unconfirmed";
    }
    return status.getAddress().equals(leader.get().getAddress()) ? "leader" : "follower";
  }
}
