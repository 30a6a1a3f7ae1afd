import io.chainfs.client.ChainFsClient;
import io.chainfs.client.ChainFsOutputStream;
import io.chainfs.client.FileStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/**
 * Changes a few names at random, and then waits until the mirror equals the source. Start {@code
 * chainfs sync --follow --delete --rescan-interval 1h} for the directory first.
 *
 * <p>Arguments: SOURCE_URI MIRROR_URI DIRECTORY ROUND_COUNT
 */
public class MirrorChurn {
  public static void main(String[] arguments) throws Exception {
    ChainFsClient source = ChainFsClient.connect(arguments[0]);
    ChainFsClient mirror = ChainFsClient.connect(arguments[1]);
    String root = arguments[2];
    Random random = new Random();
    List<ChainFsOutputStream> logs = new ArrayList<>();
    for (int round = 0; round < Integer.parseInt(arguments[3]); round++) {
      int successCount = 0;
      for (int step = 0; step < 300; step++) {
        String path = selectPath(root, random);
        try {
          switch (random.nextInt(12)) {
            case 0, 1, 2 -> logs.add(source.openResumable(path, null));
            case 3, 4 -> source.rename(path, selectPath(root, random), true);
            case 5 -> source.delete(path, random.nextInt(3) == 0);
            case 6 -> source.truncate(path, random.nextInt(20));
            case 7 -> source.concat(path, List.of(selectPath(root, random)));
            case 8 -> logs.remove(random.nextInt(logs.size())).close();
            default -> {
              ChainFsOutputStream log = logs.remove(random.nextInt(logs.size()));
              log.write(Long.toString(random.nextLong()).getBytes());
              log.flush();
              logs.add(log);
            }
          }
          successCount++;
        } catch (IOException | IllegalArgumentException e) {
          // The operation does not fit the tree.
        }
      }
      long startMillis = System.currentTimeMillis();
      Map<String, String> expected = describeTree(source, root);
      while (!expected.equals(describeTree(mirror, root))) {
        if (System.currentTimeMillis() - startMillis > 40_000) {
          System.out.println("DIFFERENT\n" + expected + "\n" + describeTree(mirror, root));
          System.exit(1);
        }
        Thread.sleep(100);
      }
      System.out.printf(
          "%d changes, %d entries, equal after %d ms%n",
          successCount, expected.size(), System.currentTimeMillis() - startMillis);
    }
    System.exit(0);
  }

  private static String selectPath(String root, Random random) {
    String path = root;
    for (int depth = random.nextInt(3); depth >= 0; depth--) {
      path += "/" + random.nextInt(4);
    }
    return path;
  }

  private static Map<String, String> describeTree(ChainFsClient client, String path) {
    Map<String, String> entries = new TreeMap<>();
    try {
      for (FileStatus entry : client.listDirectory(path)) {
        String content = entry.directory() ? "" : client.getChecksum(entry.path()).toString();
        entries.put(entry.path(), content + (entry.open() ? " open" : " " + entry.modificationTime()));
        if (entry.directory()) {
          entries.putAll(describeTree(client, entry.path()));
        }
      }
    } catch (IOException e) {
      entries.put(path, e.toString());
    }
    return entries;
  }
}
