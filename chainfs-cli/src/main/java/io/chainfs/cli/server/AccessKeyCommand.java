package io.chainfs.cli.server;

import com.google.protobuf.ByteString;
import io.chainfs.cli.client.ClientCommand;
import io.chainfs.cli.support.IoConsumer;
import io.chainfs.cli.support.OutputOptions;
import io.chainfs.protocol.ObjectMethods;
import io.chainfs.protocol.message.AccessKey;
import io.chainfs.protocol.message.AccessKeyRequest;
import io.chainfs.protocol.message.ListAccessKeysResponse;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code access-key} commands. */
@Command(
    name = "access-key",
    description = "Create, list or delete the keys of the S3 endpoint.",
    footer = "  chainfs access-key create ingest --group logs",
    subcommands = {
      AccessKeyCommand.CreateKey.class,
      AccessKeyCommand.ListKeys.class,
      AccessKeyCommand.DeleteKey.class
    })
public final class AccessKeyCommand {
  private static final String ID_CHARACTERS = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567";
  private static final String SECRET_CHARACTERS = ID_CHARACTERS + "abcdefghijklmnopqrstuvwxyz";

  record CreatedKey(String accessKeyId, String secretAccessKey, String user, List<String> groups) {}

  record ListedKey(String accessKeyId, Instant creationTime, String user, List<String> groups) {}

  @Command(
      name = "create",
      description = "Create a key that acts as USER. Its secret is printed only this once.",
      footer = "  chainfs access-key create ingest --group logs,analytics --json")
  static final class CreateKey extends ClientCommand {
    @Parameters(paramLabel = "USER", description = "The user whose permissions apply.")
    String user;

    @Option(
        names = "--group",
        split = ",",
        paramLabel = "GROUP",
        description = "The user's groups.")
    List<String> groups = new ArrayList<>();

    @Mixin OutputOptions output;

    @Override
    protected void runCommand() throws IOException {
      CreatedKey key =
          new CreatedKey(
              "CF" + generateText(ID_CHARACTERS, 18),
              generateText(SECRET_CHARACTERS, 40),
              user,
              groups);
      getClient().checkFeatureLevel(5);
      getClient()
          .getObjects()
          .createAccessKey(
              AccessKey.newBuilder()
                  .setAccessKeyId(key.accessKeyId())
                  .setSecret(ByteString.copyFromUtf8(key.secretAccessKey()))
                  .setUser(user)
                  .addAllGroups(groups)
                  .build());
      output.printReport(
          key,
          writer -> {
            writer.println("AWS_ACCESS_KEY_ID=" + key.accessKeyId());
            writer.println("AWS_SECRET_ACCESS_KEY=" + key.secretAccessKey());
          });
    }

    private static String generateText(String characters, int length) {
      StringBuilder text = new StringBuilder();
      new SecureRandom()
          .ints(length, 0, characters.length())
          .forEach(index -> text.append(characters.charAt(index)));
      return text.toString();
    }
  }

  @Command(
      name = "list",
      description = "List ID, creation time, user and groups of each key.",
      footer = "  chainfs access-key list")
  static final class ListKeys extends ClientCommand {
    @Mixin OutputOptions output;

    @Override
    protected void runCommand() throws IOException {
      getClient().checkFeatureLevel(5);
      output.printEntries("access_keys", ListKeys::formatKey, this::visitKeys);
    }

    private Map<String, Object> visitKeys(IoConsumer<ListedKey> consumer) throws IOException {
      AccessKeyRequest.Builder request = AccessKeyRequest.newBuilder();
      ListAccessKeysResponse page;
      do {
        page = getClient().getAdmin().callLeader(ObjectMethods.LIST_ACCESS_KEYS, request.build());
        for (AccessKey key : page.getKeysList()) {
          consumer.accept(
              new ListedKey(
                  key.getAccessKeyId(),
                  Instant.ofEpochMilli(key.getCreationTimeMillis()),
                  key.getUser(),
                  List.copyOf(key.getGroupsList())));
          request.setAccessKeyId(key.getAccessKeyId());
        }
      } while (page.getHasMore());
      return Map.of();
    }

    private static String formatKey(ListedKey key) {
      return "%s %s %s %s"
          .formatted(
              key.accessKeyId(),
              key.creationTime().truncatedTo(ChronoUnit.SECONDS),
              key.user(),
              String.join(",", key.groups()));
    }
  }

  @Command(
      name = "delete",
      description = "Delete a key. Gateways refuse it within 2 s.",
      footer = "  chainfs access-key delete CFJ3M5TQ2XK7B4NW6ZRD")
  static final class DeleteKey extends ClientCommand {
    @Parameters(paramLabel = "ACCESS_KEY_ID", description = "As printed by 'access-key list'.")
    String accessKeyId;

    @Override
    protected void runCommand() throws IOException {
      getClient().checkFeatureLevel(5);
      getClient().getObjects().deleteAccessKey(accessKeyId);
    }
  }
}
