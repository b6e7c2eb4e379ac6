# SEC-9: padded slices filled the memory of a stalled shard

**Found by** an independent test with faulty members at 48128eb.

**How it showed.** 1,200 buffered entries held 1 GiB.

**Cause.** Each entry's reference pointed into its message, which its sender had padded with entries below the cursor.

**Fix.** The inbox copies the entries, their references and the certificate's signers once the slice is verified.

**Left.** It is the behavior `padded_slices`. Only the benchmark measures memory, and the simulator does not.

**Cost.** One copy per credit, and one allocation if it has a reference.

**Tests.** `TestBufferedSliceDoesNotRetainItsMessage`. The reproducer fails at 48128eb and passes now.
