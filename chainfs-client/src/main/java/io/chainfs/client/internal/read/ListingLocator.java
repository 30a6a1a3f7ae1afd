package io.chainfs.client.internal.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.chainfs.client.internal.read.ReadSession.FilePrefix;
import io.chainfs.protocol.ChainFsException;
import io.chainfs.protocol.message.LocateBlocksRequest;
import io.chainfs.protocol.message.LocatedBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Locates the blocks of listed files. Their lengths are known, so it needs no storage node. */
final class ListingLocator<T> {
  private static final int MAX_CONCURRENT_FILE_COUNT = 64;

  private final ReadContext context;
  private final List<FilePrefix> files;
  private final Function<LocatedBlock, T> converter;
  private final List<List<T>> results = new ArrayList<>();

  ListingLocator(ReadContext context, List<FilePrefix> files, Function<LocatedBlock, T> converter) {
    this.context = context;
    this.files = files;
    this.converter = converter;
  }

  CompletableFuture<List<List<T>>> locateRemainingFiles() {
    while (results.size() < files.size()) {
      int endIndex = Math.min(files.size(), results.size() + MAX_CONCURRENT_FILE_COUNT);
      List<CompletableFuture<List<T>>> calls =
          files.subList(results.size(), endIndex).stream().map(this::locateFile).toList();
      CompletableFuture<Void> batch =
          CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
              .thenRun(() -> calls.forEach(call -> results.add(call.join())));
      if (results.size() < endIndex) {
        return batch.thenCompose(located -> locateRemainingFiles());
      }
    }
    return completedFuture(results);
  }

  private CompletableFuture<List<T>> locateFile(FilePrefix file) {
    if (file.length() == 0) {
      return completedFuture(List.of());
    }
    return BlockMap.load(
            context,
            LocateBlocksRequest.newBuilder().setFileId(file.fileId()).setKnownPath(file.path()))
        .thenCompose(blocks -> listBlocks(blocks, file.length()))
        .exceptionallyCompose(
            error ->
                switch (ChainFsException.from(error).getCode()) {
                  case FILE_NOT_FOUND, FILE_TRUNCATED, PERMISSION_DENIED ->
                      completedFuture(List.of());
                  default -> failedFuture(error);
                });
  }

  private CompletableFuture<List<T>> listBlocks(BlockMap blocks, long length) {
    LocatedBlock lastBlock = blocks.findBlock(length - 1);
    if (lastBlock != null) {
      blocks.raiseLength(lastBlock, length - lastBlock.getFileOffset());
    }
    return new FileReader(context, blocks).listBlocks(0, length, converter);
  }
}
