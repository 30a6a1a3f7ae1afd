// The floor of a flush beside bulk I/O: 60 open-loop writers on 12 group-committing journals, without a network.
// Usage: chain-floor SECONDS JOB...; JOB is KIND:THREADS:KIB:SYNC_EVERY:MB_PER_S, see run_worker.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>
enum { JOURNAL_COUNT = 12, WRITER_COUNT = 60, MAX_WRITE_COUNT = 1 << 20 };
static const double INTERVAL_MS = 5;
static struct { double start, end; } writes[JOURNAL_COUNT][MAX_WRITE_COUNT];
static volatile int write_counts[JOURNAL_COUNT], stopped;
static int chains[WRITER_COUNT][3], thread_count, step_bytes, sync_every, rate, job_index;
static double phases[WRITER_COUNT], job_end;
static long bulk_bytes;
static char *buffer, kind;
static double get_time() { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e3 + t.tv_nsec / 1e6; }
static void sleep_until(double time) { double ms = time - get_time(); if (ms > 0) usleep(ms * 1e3); }
static double get_next_due(int writer, double after) { return ((long)((after - phases[writer]) / INTERVAL_MS) + 1) * INTERVAL_MS + phases[writer]; }
static void *run_journal(void *argument) {
  long index = (long)argument; char name[32]; sprintf(name, "log%ld", index); prctl(PR_SET_TIMERSLACK, 1);
  int file = open(name, O_CREAT | O_RDWR | O_DIRECT | O_DSYNC, 0600);
  pwrite(file, buffer, 4 << 20, 0);
  for (double start = get_time(); !stopped;) {
    double due = 1e18;
    for (int w = 0; w < WRITER_COUNT; w++) for (int m = 0; m < 3; m++)
      if (chains[w][m] == index && get_next_due(w, start) < due) due = get_next_due(w, start);
    sleep_until(due); start = get_time(); if (start < due + 1e-4) start = due + 1e-4;
    int count = write_counts[index];
    pwrite(file, buffer, 4096, count % 1024 * 4096);
    writes[index][count].start = start; writes[index][count].end = get_time(); write_counts[index]++;
  }
  unlink(name); return 0;
}
// a appends with O_DIRECT, f after fallocate, o overwrites, b appends through the page cache, r reads,
// t truncates, m copies memory. o, r and t use the files of the last append.
static void *run_worker(void *argument) {
  char name[32]; sprintf(name, "bulk%ld", (long)argument); prctl(PR_SET_TIMERSLACK, 1);
  int file = open(name, O_CREAT | O_RDWR | (kind == 'b' ? 0 : O_DIRECT), 0600);
  long size = lseek(file, 0, SEEK_END), offset = strchr("afb", kind) ? size : 0;
  if (kind == 'f') fallocate(file, 0, size, 4L << 30);
  char *memory = kind == 'm' ? memset(malloc(256 << 20), 1, 256 << 20) : 0;
  double due = get_time() + (rate ? step_bytes / 1e3 / rate * (long)argument : 0);
  for (int step = 1; get_time() < job_end; step++) {
    sleep_until(due); if (rate) due = (due > get_time() - 2 ? due : get_time() - 2) + step_bytes / 1e3 / rate * thread_count;
    if (strchr("or", kind) && offset + step_bytes > size) offset = 0;
    if (kind == 't') { if (size < step_bytes) break; ftruncate(file, size -= step_bytes); }
    else if (kind == 'm') memcpy(memory, memory + offset % (256 << 20), step_bytes);
    else if (kind == 'r') pread(file, buffer + (8 << 20), step_bytes, offset);
    else pwrite(file, buffer, step_bytes, offset);
    offset += step_bytes; __sync_fetch_and_add(&bulk_bytes, step_bytes);
    if (sync_every && step % sync_every == 0) fdatasync(file);
  }
  if (kind == 'f') ftruncate(file, offset);
  close(file); free(memory); return 0;
}
static int compare_floats(const void *a, const void *b) { return (*(float *)a > *(float *)b) - (*(float *)a < *(float *)b); }
static double find_completion(int journal, double due) {
  int low = 0, high = write_counts[journal] - 1;
  while (low < high) { int middle = (low + high) / 2; if (writes[journal][middle].start >= due) high = middle; else low = middle + 1; }
  return writes[journal][low].end;
}
int main(int argument_count, char **arguments) {
  buffer = aligned_alloc(2 << 20, 16 << 20); madvise(buffer, 16 << 20, MADV_HUGEPAGE);
  for (int i = 0; i < 16 << 20; i++) buffer[i] = rand();
  for (int w = 0; w < WRITER_COUNT; w++) { phases[w] = drand48() * INTERVAL_MS;
    chains[w][0] = w % 12; chains[w][1] = (w + 1 + w / 12) % 12; chains[w][2] = (w + 7 + w / 12) % 12; }
  pthread_t journals[JOURNAL_COUNT], workers[16]; static float latencies[1 << 20];
  for (long i = 0; i < JOURNAL_COUNT; i++) pthread_create(journals + i, 0, run_journal, (void *)i);
  sleep(1);
  for (job_index = 2; job_index < argument_count; job_index++) {
    thread_count = step_bytes = sync_every = rate = bulk_bytes = 0;
    sscanf(arguments[job_index], "%c:%d:%d:%d:%d", &kind, &thread_count, &step_bytes, &sync_every, &rate); step_bytes <<= 10;
    double start = get_time(); job_end = start + atof(arguments[1]) * 1e3; int first_count = write_counts[0];
    for (long i = 0; i < thread_count; i++) pthread_create(workers + i, 0, run_worker, (void *)i);
    for (int i = 0; i < thread_count; i++) pthread_join(workers[i], 0);
    if (!thread_count) sleep_until(job_end);
    double end = get_time(), write_rate = (write_counts[0] - first_count) / (end - start) * 1e3; usleep(100000); int count = 0;
    for (int w = 0; w < WRITER_COUNT; w++) for (double due = get_next_due(w, start); due < end; due += INTERVAL_MS) {
      double completion = 0;
      for (int m = 0; m < 3; m++) if (find_completion(chains[w][m], due) > completion) completion = find_completion(chains[w][m], due);
      latencies[count++] = completion - due;
    }
    qsort(latencies, count, sizeof(float), compare_floats);
    printf("%-16s %4.0fMB/s %4.0fw/s %.2f %.2f %.1f\n", arguments[job_index], bulk_bytes / (end - start) / 1e3, write_rate,
           latencies[count / 2], latencies[(int)(count * .99)], latencies[(int)(count * .999)]); fflush(stdout);
  }
  stopped = 1; for (int i = 0; i < JOURNAL_COUNT; i++) pthread_join(journals[i], 0);
}
