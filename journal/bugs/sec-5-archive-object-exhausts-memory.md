# SEC-5: One small object in one store killed the validators

**Found by** an independent test of the environment at 48128eb.

**How it showed.** A zstd frame of 32 KiB that decompresses to 1 GiB, or an object extended to 1 GiB, made every verifying node run out of memory.

**Cause.** The only limit was 1 GiB for each object, and the store chose every size below it. Reading the decoders showed more such sizes: a column of equal integers expanded 300 bytes to 128 MiB,
and the number of frames sized three arrays of up to 700 MiB in all.

**Fix.** A frame must declare its size, which is checked against the limit of its kind and charged to a budget before the decoder gets a buffer of that size. Frames per object, transfers per segment and integers per pack
have the limits of a valid segment. An object above 48 MiB is verified frame by frame before it is downloaded or decoded as a whole. The names that one copy lists are bounded by the chain's height.

**Second fix.** That bound allowed one name for every two blocks, or gigabytes on a chain of tens of millions. A node now keeps only as many names as the chain's age and its memory limit explain, or twice as many as
another copy lists. Beyond that it only counts them. So after years of a heavy load, a node with little memory needs two copies to list the archive. `TestLongChainDoesNotLetOneCopyListMoreNamesThanTheOthers` tests the limit.

**Rejected.** Limits derived from the verified headers. They give the number of receipts, but not the size of the certificates in a body, whose maximum is far above any memory limit.

**Cost.** An object above 48 MiB is read twice. A segment in which 128 consecutive blocks have over 128 MiB of certificates cannot be archived, where the limit was 1 GiB for 1,024 blocks.

**Test.** `TestHostileObjectCostsLittleMemoryAndIsRepaired`, and `TestFramesOfEverySizeRoundTrip` for valid frames. `TestListingsOfOneCopyAreBounded`.
