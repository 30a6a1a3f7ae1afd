// Makes the preloading processes share one FIFO device with a limited bandwidth, in addition to the
// real one. profile-logs builds this library, and sets the bandwidth in the file DEVICE_STATE.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const long OPERATION_NANOS = 90000;
static struct { _Atomic long megabytes_per_second, end_nanos; } *device;

__attribute__((constructor)) static void map_device(void) {
  device = mmap(0, sizeof *device, PROT_READ | PROT_WRITE, MAP_SHARED,
                open(getenv("DEVICE_STATE"), O_RDWR | O_CLOEXEC), 0);
}

// Returns the completion time of an operation that is queued now. A bandwidth of 0 is unlimited.
static struct timespec queue_operation(size_t byte_count) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  long rate = device->megabytes_per_second, now_nanos = now.tv_sec * 1000000000L + now.tv_nsec;
  if (rate == 0) return now;
  long previous = device->end_nanos, end;
  do end = (previous > now_nanos ? previous : now_nanos) + OPERATION_NANOS + byte_count * 1000 / rate;
  while (!atomic_compare_exchange_weak(&device->end_nanos, &previous, end));
  return (struct timespec){end / 1000000000, end % 1000000000};
}

static long wait_until(struct timespec end, long result) {
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, 0) != 0) {}
  return result;
}

ssize_t pwrite64(int fd, const void *data, size_t byte_count, off64_t offset) {
  struct timespec end = queue_operation(byte_count);
  return wait_until(end, syscall(SYS_pwrite64, fd, data, byte_count, offset));
}

int fsync(int fd) {
  struct timespec end = queue_operation(0);
  return wait_until(end, syscall(SYS_fsync, fd));
}

int fdatasync(int fd) {
  struct timespec end = queue_operation(0);
  return wait_until(end, syscall(SYS_fdatasync, fd));
}
