# One listing of one archive copy killed the nodes

**Found by** an independent test of the resource limits at 5ad260fc. 48128eb has it too.

**How it showed.** A store responded to a listing with one page of empty elements. Nodes with a limit of 1 GiB exited after 8 MiB of it.

**Cause.** The S3 client decodes a whole page before the archive's limits count its names.

**Fix.** A node asks for 1,000 keys per page, and its transport fails a page above 4,000 KiB or 64,000 XML tags.

**Cost.** A store that ignores `max-keys` can be unusable. **Test.** `TestOversizedPageOfAListingFails`.
