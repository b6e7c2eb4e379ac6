# Expected failures

Go has no expected failure, and each open bug needs a test that says whether it is still there without failing continuous integration.

| Option | Verdict |
| --- | --- |
| The finders' scripts on real processes | They need root, nginx, nftables and a harness each, and take up to 19 minutes. Not used. |
| A helper that swallows failures inside `go test` | The fixtures take a `*testing.T`, whose failure cannot be undone, and a panic on another goroutine ends the binary. Not built. |
| Tests that really fail, and a runner with one process for each | Chosen. A marker in the assertion's message tells the bug from a failed setup, and a fixed test only loses its marker. |

The first 39 tests took 55 s on three cores, with their compilation. Most use the packages' own mocks and virtual time, so they show the cause and not the finders' figures.

## What could not be shown

- **A recovery that repeats in short epochs.** All honest members of seven restarted beside each Byzantine behavior, on one seed. The longest recovery took 1.2 s with epochs of 1 s, and 1.5 s with epochs of an hour.
- **The long tests** ran once each, on three cores. `PhonesAfterStall` was present, though three cores may be cause enough. `WakeUpCrowd` and `EmptyDiskWithLargeGenesis` were not shown. `CombinedFaults` was not run.
- **A slow link,** at first. The node took 87 kB of blocks instead of the snapshot. With 3,000 blocks it takes the snapshot, is sent 431 MB at 10 Mbit/s, and has no block after 30 s. At 200 Mbit/s the test passes.
