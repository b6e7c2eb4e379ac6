# The stacks of threads exhausted `ulimit -d`

**Found by** an independent test at 48128eb, in which a syncing gateway under `ulimit -d` of 470 MiB crashed in one of three runs. Its log was lost, and four later syncs on few cores did not repeat it.

**How it showed.** With `GOMAXPROCS=32`, 500,000 accounts and 600,000 transfers, an empty gateway at b4dac1a4 crashed within 4 s in 5 of 5 runs: once with `pthread_create failed`, and four times with `out of memory`.
At most 251 MiB were resident. With `GOMAXPROCS=3` it synced.

**Cause.** `make build` links the C library, whose threads get 8 MiB of stack each. `ulimit -d` counts all of it, so 30 threads took half of the limit. The node subtracts that once a second, but the threads
start in a burst, after the heap has grown into their room. The container's build has no cgo, and a cgroup counts only pages in use, so neither was affected.

**Fix.** A build with cgo sets the default stack of a thread to 512 KiB, in a constructor of five lines of C. The same case then synced in 5 of 5 runs, with at most 456 MiB counted and 36 threads.

**Rejected.** `CGO_ENABLED=0` in the Makefile leaves `go build` and `go install` as they were. Reserving 8 MiB for each possible thread would refuse a start that needs no such memory.

**Test.** `TestThreadsTakeLittleOfTheDataLimit`: 128 threads took 1 GiB.
