// Usage: segment-growth THREAD_COUNT BATCH_KIB sparse|zeroed
// Each thread fills new segments of 4 MiB with synced batches for 1.5 s. Prints the batches' MB/s.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
enum { SEGMENT_BYTES = 4 << 20, ZERO_STEP_BYTES = 256 << 10 };
static int batch_bytes, zeroed;
static volatile int stopped;
static long written_bytes;
static char *buffer;
static void *run_log(void *index) {
  char name[32];
  sprintf(name, "log-%ld", (long)index);
  int file = open(name, O_CREAT | O_WRONLY | O_DIRECT | O_DSYNC, 0600), zeros = open(name, O_WRONLY | O_DIRECT);
  for (long offset = 0; !stopped; offset += batch_bytes) {
    if (offset % SEGMENT_BYTES == 0) ftruncate(file, offset + SEGMENT_BYTES);
    if (zeroed && offset % ZERO_STEP_BYTES == 0) pwrite(zeros, buffer, ZERO_STEP_BYTES, offset);
    pwrite(file, buffer, batch_bytes, offset);
    __sync_fetch_and_add(&written_bytes, batch_bytes);
  }
  unlink(name);
  return 0;
}
int main(int argument_count, char **arguments) {
  int thread_count = atoi(arguments[1]);
  batch_bytes = atoi(arguments[2]) << 10;
  zeroed = !strcmp(arguments[3], "zeroed");
  buffer = memset(aligned_alloc(4096, ZERO_STEP_BYTES), 1, ZERO_STEP_BYTES);
  pthread_t threads[thread_count];
  for (long index = 0; index < thread_count; index++) pthread_create(threads + index, 0, run_log, (void *)index);
  usleep(1500000);
  printf("%.0f ", written_bytes / 1.5e6);
  stopped = 1;
  for (int index = 0; index < thread_count; index++) pthread_join(threads[index], 0);
}
