package io.chainfs.bench.explain;

/** Why a flush waited. Where several causes overlap, the first one counts. */
enum Cause {
  CLIENT_PAUSE,
  NODE_PAUSE,
  CHAIN_CHANGE,
  DISK,
  CREDIT,
  ROLL,
  OTHER
}
