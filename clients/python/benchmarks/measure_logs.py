"""Measures open-loop flushes, and their delivery to one consumer of the directory.

Usage: python measure_logs.py URL DIRECTORY [--writers 1] [--interval 0.005] [--follow]
One writer uses the blocking form, and several use asyncio. The caller deletes DIRECTORY.
"""

import argparse
import asyncio
import multiprocessing
import statistics
import struct
import time
from collections import defaultdict

import chainfs

# Each record has its index and due time. All processes of a host share the monotonic clock.
RECORD = struct.Struct(">qd284x")


def print_latencies(label, latencies):
    cuts = statistics.quantiles(latencies, n=100)
    print(f"{label} ms: p50={cuts[49] * 1e3:.2f} p99={cuts[98] * 1e3:.2f} count={len(latencies)}")


def iterate_records(options, start_time):
    for index in range(options.record_count):
        due_time = start_time + index * options.interval
        yield RECORD.pack(index, due_time), due_time, index >= options.record_count // 2


def write_one_log(options, latencies):
    with chainfs.LogWriter(options.url, f"{options.directory}/0") as writer:
        for record, due_time, measured in iterate_records(options, time.monotonic()):
            time.sleep(max(0, due_time - time.monotonic()))
            writer.write(record)
            writer.flush()
            if measured:
                latencies.append(time.monotonic() - due_time)


async def write_many_logs(options, latencies):
    async def write_records(writer, start_time):
        for record, due_time, measured in iterate_records(options, start_time):
            await asyncio.sleep(due_time - time.monotonic())
            await writer.write(record)
            await writer.flush()
            if measured:
                latencies.append(time.monotonic() - due_time)

    paths = [f"{options.directory}/{index}" for index in range(options.writers)]
    writers = await asyncio.gather(*(chainfs.aio.LogWriter(options.url, path) for path in paths))
    now, spacing = time.monotonic(), options.interval / options.writers
    await asyncio.gather(*(write_records(w, now + i * spacing) for i, w in enumerate(writers)))
    await asyncio.gather(*(writer.close() for writer in writers))


def follow_logs(options):
    buffers, next_indexes, latencies = defaultdict(bytearray), defaultdict(int), []
    remaining_count = options.writers * options.record_count
    with chainfs.follow_directory(options.url, options.directory) as stream:
        while remaining_count:
            chunk = next(stream)
            buffer = buffers[chunk.file_id]
            buffer += chunk.data
            while len(buffer) >= RECORD.size:
                index, due_time = RECORD.unpack_from(buffer)
                del buffer[: RECORD.size]
                assert index == next_indexes[chunk.file_id], f"{chunk.path} has index={index}"
                next_indexes[chunk.file_id] += 1
                remaining_count -= 1
                if index >= options.record_count // 2:
                    latencies.append(time.monotonic() - due_time)
    print_latencies("delivery", latencies)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("directory")
    parser.add_argument("--writers", type=int, default=1)
    parser.add_argument("--interval", type=float, default=0.005)
    parser.add_argument("--duration", type=float, default=20, help="half of it is the warm-up")
    parser.add_argument("--follow", action="store_true")
    options = parser.parse_args()
    options.record_count = int(options.duration / options.interval)
    consumer = multiprocessing.get_context("spawn").Process(target=follow_logs, args=(options,))
    if options.follow:
        chainfs.LogWriter(options.url, f"{options.directory}/0").close()
        consumer.start()
    latencies = []
    if options.writers == 1:
        write_one_log(options, latencies)
    else:
        asyncio.run(write_many_logs(options, latencies))
    print_latencies("flush", latencies)


if __name__ == "__main__":
    main()
