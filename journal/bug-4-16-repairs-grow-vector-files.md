# Repeated repairs grew the vector files without a bound

**Found by** an independent tester of drift repair (a model), who reproduced a known issue.

**How it showed.** After 40 partial repairs, the files took 14 times their first size.

**Cause.** A repair appends its vectors, and a disk block is freed only when none of its records is left.

**Fix.** The periodic purge compacts a file that takes more than twice the size of its records, plus 256 KiB. It appends all records again,
1,024 at a time, and frees the old blocks. A reader that meets a moved record reads its slot again. Overwriting in place would not do,
because vectors differ in size.

**Cost.** A compaction writes the shard's vectors once, and waits until twice their size is free. The file's apparent size still grows, and
a file system that cannot free blocks gets no compaction.

After 15 repairs of 30,000 passages, both files together took 2.4 times their first size.

**Test.** `VectorFileTest.compaction_bounds_the_size_and_hides_no_vector_from_readers`.
