"""The workloads of docs/development/benchmarking.md, as flags of `flotilla bench`."""

from dataclasses import dataclass

NO_READERS = "--tail-readers 0 --history-readers 0 --probe-rate 0"
REFERENCE = f"{NO_READERS} --clients 1000"
WIDE_RECORDS = "--partitions 48 --zipf 0 --record-size 1024"
STOCK = f"{NO_READERS} {WIDE_RECORDS} --client stock --clients 8 --linger 5ms --batch-size 131072"
SCAN = f"{NO_READERS} {WIDE_RECORDS} --clients 100 --history-reader-rate 0"
# 2 GB per replica.
PRELOAD = f"{NO_READERS} {WIDE_RECORDS} --clients 2 --rate 200000 --warmup 0s --duration 10s"


@dataclass(frozen=True)
class Workload:
    rate: int
    flags: str
    group_count: int | None = None
    preload_flags: str | None = None
    evicts_page_cache: bool = False


# Of a repeated flag, the last value counts.
WORKLOADS = {
    "reference": Workload(200_000, REFERENCE),
    "peak": Workload(400_000, REFERENCE),
    "light": Workload(10_000, REFERENCE),
    "overload": Workload(800_000, REFERENCE),
    "batched": Workload(200_000, STOCK),
    "compressed": Workload(100_000, f"{STOCK} --compression zstd"),
    "many-topics": Workload(200_000, f"{REFERENCE} --single-partition-topics"),
    "many-groups": Workload(200_000, REFERENCE, group_count=40),
    "one-partition": Workload(100_000, f"{REFERENCE} --partitions 1"),
    "large-records": Workload(100, f"{NO_READERS} --partitions 48 --record-size 1000000"),
    "tail": Workload(100_000, f"{REFERENCE} --tail-readers 3"),
    # One group, so that one node serves all reads.
    "history": Workload(10_000, f"{SCAN} --history-readers 6", 1, PRELOAD),
    "cold-scan": Workload(10_000, f"{SCAN} --history-readers 6", 1, PRELOAD, True),
    "no-scan": Workload(10_000, SCAN, 1, PRELOAD, True),
}
